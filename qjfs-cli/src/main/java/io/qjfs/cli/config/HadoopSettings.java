package io.qjfs.cli.config;

import io.netty.util.NetUtil;
import io.qjfs.blocks.token.BlockTokens;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.KerberosConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.config.ServerConfig;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The settings with which unmodified Hadoop clients and DataNodes use a cluster. See
 * journal/client-failover.md for the timeouts.
 */
public final class HadoopSettings {
  /** Twice the interval at which a server keeps the connection of a held call alive. */
  static final int FAST_FAILOVER_TIMEOUT_MILLIS = 400;

  /** Leaves 200 ms of a second for the move, and outlasts two retransmissions of TCP. */
  private static final int FAILOVER_PROXY_TIMEOUT_MILLIS = 800;

  /** After a partition, TCP can wait for half of the timeout before it retransmits. */
  private static final int DATA_NODE_TIMEOUT_HEARTBEATS = 5;

  private static final long DATA_NODE_PING_MILLIS = 5000;

  /** Followed by the value of {@code dfs.nameservices} for which the short timeout applies. */
  static final String PING_KEY_PREFIX = "qjfs.ping-with.";

  private static final String RETRIES_KEY = "ipc.client.connect.max.retries.on.timeouts";

  private HadoopSettings() {}

  /** A call through a failover proxy leaves a server after 0.8 s of silence. */
  public static HadoopSiteFiles createClientFiles(ClusterConfig config) {
    HadoopSiteFiles files = createCommonClientFiles(config);
    putFailoverProxyTimeout(files, config.nameservice());
    // A call outlasts two minutes of refusals. 600 timeouts stay below the retry table's hour.
    putRetryPolicy(files, 200, 600);
    return files;
  }

  /**
   * Hadoop has one RPC timeout for all protocols, but evaluates it in each proxy's copy of the
   * configuration. Only an HDFS failover proxy replaces the connection retries in its copy by -1,
   * which acts like 0. The default value of {@code ${env.NAME-DEFAULT}} begins at the first hyphen,
   * so that minus sign selects another key than any non-negative count does.
   */
  private static void putFailoverProxyTimeout(HadoopSiteFiles files, String nameservice) {
    files.hdfs().put("dfs.client.failover.connection.retries.on.timeouts", "-1");
    // Hadoop's default, for a program that does not load core-default.xml.
    files.core().put(RETRIES_KEY, "45");
    String timeout = Integer.toString(FAILOVER_PROXY_TIMEOUT_MILLIS);
    // Without pings, the ping interval is the timeout. If dfs.nameservices names another cluster,
    // whose calls may take longer, the variable is unbound, and Hadoop enables pings by default.
    putSelection(files, "ipc.client.rpc-timeout.ms", "rpc-timeout", "120000", "0");
    putSelection(files, "ipc.ping.interval", "ping-interval", "60000", timeout);
    putSelection(files, "ipc.client.ping", "ping", "true", "${qjfs.ping-with.${dfs.nameservices}}");
    files.core().put(PING_KEY_PREFIX + nameservice, "false");
    putSelection(files, "ipc.client.connect.timeout", "connect-timeout", "20000", timeout);
    // All users of a socket factory share the first one's connection timeout. Without a SOCKS
    // server, the second factory connects directly.
    putSelection(
        files,
        "hadoop.rpc.socket.factory.class.default",
        "socket-factory",
        "org.apache.hadoop.net.StandardSocketFactory",
        "org.apache.hadoop.net.SocksSocketFactory");
    // For a proxy user, Hadoop 3.3.1 looks the selector up as a plain key. These counts are the
    // defaults of Hadoop's proxies.
    for (int count : new int[] {-1, 0, 1, 3, 45}) {
      files.core().put("env.QJFS_UNSET" + count + "-ms", count < 0 ? "1-ms" : "ms");
    }
  }

  /** Makes {@code key} expand to {@code proxyValue} only in an HDFS failover proxy. */
  private static void putSelection(
      HadoopSiteFiles files, String key, String name, String defaultValue, String proxyValue) {
    files.core().put(key, "${qjfs." + name + ".${env.QJFS_UNSET${" + RETRIES_KEY + "}-ms}}");
    files.core().put("qjfs." + name + ".ms", defaultValue);
    files.core().put("qjfs." + name + ".1-ms", proxyValue);
  }

  /** For clients that use no other HDFS cluster, because the timeout applies to every HDFS call. */
  public static HadoopSiteFiles createFastFailoverFiles(ClusterConfig config) {
    return createFastFailoverFiles(config, FAST_FAILOVER_TIMEOUT_MILLIS);
  }

  public static HadoopSiteFiles createFastFailoverFiles(ClusterConfig config, int timeoutMillis) {
    if (timeoutMillis < FAST_FAILOVER_TIMEOUT_MILLIS) {
      throw new IllegalArgumentException(
          "--fast-failover must be at least %d ms, but is %d ms"
              .formatted(FAST_FAILOVER_TIMEOUT_MILLIS, timeoutMillis));
    }
    HadoopSiteFiles files = createCommonClientFiles(config);
    // Without pings, the HDFS client uses the ping interval as its RPC timeout. A short
    // rpc-timeout.ms would also shorten close(), lease renewal and YARN's calls.
    files.core().put("ipc.client.rpc-timeout.ms", "0");
    files.core().put("ipc.client.ping", "false");
    files.core().put("ipc.ping.interval", Integer.toString(timeoutMillis));
    files.core().put("ipc.client.connect.timeout", Integer.toString(timeoutMillis));
    // Short sleeps and many attempts: a call survives about two minutes without an active.
    putRetryPolicy(files, 100, 1200);
    return files;
  }

  /** Makes clients read from the standbys, with Hadoop's own provider. */
  public static void enableStandbyReads(ClusterConfig config, HadoopSiteFiles files) {
    files
        .hdfs()
        .put(
            "dfs.client.failover.proxy.provider." + config.nameservice(),
            "org.apache.hadoop.hdfs.server.namenode.ha.ObserverReadProxyProvider");
    // By default, a client that has found no ready standby uses the active for ten minutes.
    files.hdfs().put("dfs.client.failover.observer.probe.retry.period", "10s");
    // Takes effect if the client replaces the provider by that of qjfs.
    files.hdfs().put("qjfs.client.standby-reads", "true");
  }

  private static HadoopSiteFiles createCommonClientFiles(ClusterConfig config) {
    HadoopSiteFiles files = createCommonFiles(config);
    // Half of the new clients try the standby first, which warms its code and its group cache.
    files.hdfs().put("dfs.client.failover.random.order." + config.nameservice(), "true");
    // haadmin -failover requires a fencing method. Epochs do the fencing here.
    files.hdfs().put("dfs.ha.fencing.methods." + config.nameservice(), "shell(true)");
    return files;
  }

  private static void putRetryPolicy(HadoopSiteFiles files, int maxSleepMillis, int maxAttempts) {
    files.hdfs().put("dfs.client.failover.sleep.base.millis", "1");
    files.hdfs().put("dfs.client.failover.sleep.max.millis", Integer.toString(maxSleepMillis));
    files.hdfs().put("dfs.client.failover.max.attempts", Integer.toString(maxAttempts));
    files.hdfs().put("dfs.client.retry.max.attempts", Integer.toString(maxAttempts));
  }

  public static HadoopSiteFiles createDataNodeFiles(ClusterConfig config) {
    HadoopSiteFiles files = createCommonFiles(config);
    long heartbeatMillis = config.storage().heartbeatInterval().toMillis();
    long timeoutMillis =
        Math.max(DATA_NODE_TIMEOUT_HEARTBEATS * heartbeatMillis, 2 * DATA_NODE_PING_MILLIS);
    // A rebooted machine answers a ping with a reset. The timeout covers one that stays silent.
    files.core().put("ipc.client.ping", "true");
    files.core().put("ipc.ping.interval", Long.toString(DATA_NODE_PING_MILLIS));
    files.core().put("ipc.client.connect.timeout", Long.toString(DATA_NODE_PING_MILLIS));
    files.core().put("ipc.client.rpc-timeout.ms", Long.toString(timeoutMillis));
    putAddresses(
        files.hdfs(),
        "dfs.namenode.servicerpc-address",
        config,
        NamespaceServerConfig::storagePort);
    putAddresses(
        files.hdfs(),
        "dfs.namenode.lifeline.rpc-address",
        config,
        NamespaceServerConfig::storagePort);
    files.hdfs().put("dfs.heartbeat.interval", heartbeatMillis + "ms");
    // Otherwise a power failure can shorten a finalized replica, whose length readers trust.
    files.hdfs().put("dfs.datanode.synconclose", "true");
    config
        .security()
        .findStorageKerberos()
        .ifPresentOrElse(
            kerberos -> putSecureDataNodeSettings(files, kerberos),
            () -> files.core().put("hadoop.security.authentication", "simple"));
    return files;
  }

  private static void putSecureDataNodeSettings(HadoopSiteFiles files, KerberosConfig kerberos) {
    // A node cannot log in unless some rule maps its own principal.
    String serviceAndRealm = kerberos.getDataNodePrincipal().replaceFirst("/.*@", "@");
    files
        .core()
        .merge(
            "hadoop.security.auth_to_local",
            " RULE:[2:$1@$0](" + Pattern.quote(serviceAndRealm) + ")s/@.*//",
            String::concat);
    // Otherwise any Kerberos user could shorten a replica through a block recovery call.
    files.core().put("hadoop.security.authorization", "true");
    files
        .core()
        .put("hadoop.security.secret-manager.key-generator.algorithm", BlockTokens.MAC_ALGORITHM);
    files.hdfs().put("dfs.datanode.keytab.file", kerberos.dataNodeKeytab().toString());
    files.hdfs().put("dfs.block.access.token.enable", "true");
    // Lets the node start without HTTPS. qjfs sends no client to its HTTP port, and the data port
    // demands SASL regardless of this key.
    files.hdfs().put("ignore.secure.ports.for.testing", "true");
    files.hdfs().put("dfs.datanode.http.address", "127.0.0.1:9864");
  }

  private static HadoopSiteFiles createCommonFiles(ClusterConfig config) {
    String nameservice = config.nameservice();
    var files = new HadoopSiteFiles(new LinkedHashMap<>(), new LinkedHashMap<>());
    files.core().put("fs.defaultFS", "hdfs://" + nameservice);
    files
        .core()
        .put("hadoop.security.authentication", formatValue(config.security().authentication()));
    files.hdfs().put("dfs.nameservices", nameservice);
    files
        .hdfs()
        .put(
            "dfs.ha.namenodes." + nameservice,
            config.namespaceServers().stream()
                .map(ServerConfig::id)
                .collect(Collectors.joining(",")));
    putAddresses(
        files.hdfs(),
        "dfs.namenode.rpc-address",
        config,
        server -> server.serviceAddress().orElse(server.host()),
        NamespaceServerConfig::clientPort);
    files
        .hdfs()
        .put(
            "dfs.client.failover.proxy.provider." + nameservice,
            "org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider");
    if (!config.security().proxyUsers().isEmpty()) {
      // Without Kerberos, only this key makes Apache's Router connect as a proxy user.
      files
          .hdfs()
          .put(
              "dfs.namenode.ip-proxy-users",
              String.join(",", new TreeSet<>(config.security().proxyUsers().keySet())));
    }
    config
        .security()
        .kerberos()
        .ifPresent(kerberos -> putKerberosSettings(files.core(), config, kerberos));
    config
        .security()
        .findStorageKerberos()
        .ifPresent(kerberos -> putDataTransferSettings(files.hdfs(), kerberos));
    // For fsck, and for the statistics of a Router.
    putAddresses(
        files.hdfs(), "dfs.namenode.http-address", config, NamespaceServerConfig::httpPort);
    return files;
  }

  private static void putAddresses(
      Map<String, String> properties,
      String keyPrefix,
      ClusterConfig config,
      ToIntFunction<NamespaceServerConfig> port) {
    putAddresses(properties, keyPrefix, config, NamespaceServerConfig::host, port);
  }

  private static void putAddresses(
      Map<String, String> properties,
      String keyPrefix,
      ClusterConfig config,
      Function<NamespaceServerConfig, String> host,
      ToIntFunction<NamespaceServerConfig> port) {
    for (NamespaceServerConfig server : config.namespaceServers()) {
      properties.put(
          String.join(".", keyPrefix, config.nameservice(), server.id()),
          NetUtil.toSocketAddressString(host.apply(server), port.applyAsInt(server)));
    }
  }

  private static void putKerberosSettings(
      Map<String, String> properties, ClusterConfig config, KerberosConfig kerberos) {
    properties.put("hadoop.rpc.protection", formatValue(kerberos.protection()));
    properties.put("hadoop.security.auth_to_local", String.join(" ", kerberos.principalRules()));
    properties.put("dfs.namenode.kerberos.principal", kerberos.principal());
    // Lists the exact principals, so that clients need no reverse DNS lookup to expand _HOST.
    properties.put(
        "dfs.namenode.kerberos.principal.pattern",
        config.namespaceServers().stream()
            .map(kerberos::getPrincipal)
            .collect(Collectors.joining(",", "{", "}")));
  }

  private static void putDataTransferSettings(
      Map<String, String> properties, KerberosConfig kerberos) {
    properties.put("dfs.datanode.kerberos.principal", kerberos.getDataNodePrincipal());
    properties.put(
        "dfs.datanode.kerberos.principal.pattern",
        kerberos.getDataNodePrincipal().replace("/_HOST@", "/*@"));
    properties.put("dfs.data.transfer.protection", formatValue(kerberos.protection()));
    properties.put("dfs.encrypt.data.transfer", Boolean.toString(kerberos.encryptDataTransfer()));
    // Encrypted transfers would otherwise use Triple DES.
    properties.put("dfs.encrypt.data.transfer.cipher.suites", "AES/CTR/NoPadding");
  }

  private static String formatValue(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
