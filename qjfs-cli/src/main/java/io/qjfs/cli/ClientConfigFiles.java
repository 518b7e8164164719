package io.qjfs.cli;

import io.netty.util.NetUtil;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.KerberosConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The Hadoop configuration with which an unmodified client uses a cluster. */
public final class ClientConfigFiles {
  private ClientConfigFiles() {}

  /** Writes {@code core-site.xml} and {@code hdfs-site.xml}. */
  public static void writeFiles(ClusterConfig config, Path outputDirectory) throws IOException {
    Files.createDirectories(outputDirectory);
    Files.writeString(
        outputDirectory.resolve("core-site.xml"), formatXml(getCoreProperties(config)));
    Files.writeString(
        outputDirectory.resolve("hdfs-site.xml"), formatXml(getHdfsProperties(config)));
  }

  static Map<String, String> getCoreProperties(ClusterConfig config) {
    Map<String, String> properties = new LinkedHashMap<>();
    properties.put("fs.defaultFS", "hdfs://" + config.nameservice());
    properties.put(
        "hadoop.security.authentication",
        config.security().authentication().name().toLowerCase(Locale.ROOT));
    // Without pings, the HDFS client uses the ping interval as its RPC timeout. A short
    // rpc-timeout.ms would also shorten close(), lease renewal and YARN's calls (docs/clients.md).
    properties.put("ipc.client.rpc-timeout.ms", "0");
    properties.put("ipc.client.ping", "false");
    properties.put("ipc.ping.interval", "1000");
    properties.put("ipc.client.connect.timeout", "1000");
    config
        .security()
        .kerberos()
        .ifPresent(kerberos -> addKerberosProperties(config, kerberos, properties));
    return properties;
  }

  private static void addKerberosProperties(
      ClusterConfig config, KerberosConfig kerberos, Map<String, String> properties) {
    properties.put("hadoop.rpc.protection", kerberos.protection().name().toLowerCase(Locale.ROOT));
    properties.put("hadoop.security.auth_to_local", String.join(" ", kerberos.principalRules()));
    properties.put("dfs.namenode.kerberos.principal", kerberos.principal());
    // Lists the exact principals, so that clients need no reverse DNS lookup to expand _HOST.
    properties.put(
        "dfs.namenode.kerberos.principal.pattern",
        config.namespaceServers().stream()
            .map(kerberos::getPrincipal)
            .collect(Collectors.joining(",", "{", "}")));
  }

  static Map<String, String> getHdfsProperties(ClusterConfig config) {
    String nameservice = config.nameservice();
    Map<String, String> properties = new LinkedHashMap<>();
    properties.put("dfs.nameservices", nameservice);
    properties.put(
        "dfs.ha.namenodes." + nameservice,
        config.namespaceServers().stream().map(ServerConfig::id).collect(Collectors.joining(",")));
    for (NamespaceServerConfig server : config.namespaceServers()) {
      properties.put(
          "dfs.namenode.rpc-address." + nameservice + "." + server.id(),
          NetUtil.toSocketAddressString(server.host(), server.clientPort()));
    }
    properties.put(
        "dfs.client.failover.proxy.provider." + nameservice,
        "org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider");
    // Half of the new clients try the standby first, which warms its code and its group cache.
    properties.put("dfs.client.failover.random.order." + nameservice, "true");
    // Short sleeps and many attempts: a call survives about two minutes without an active.
    properties.put("dfs.client.failover.sleep.base.millis", "1");
    properties.put("dfs.client.failover.sleep.max.millis", "100");
    properties.put("dfs.client.failover.max.attempts", "1200");
    properties.put("dfs.client.retry.max.attempts", "1200");
    return properties;
  }

  /** Returns {@code properties} in the format of Hadoop's configuration files. */
  public static String formatXml(Map<String, String> properties) {
    StringBuilder xml =
        new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<configuration>\n");
    properties.forEach(
        (name, value) ->
            xml.append(
                "  <property><name>%s</name><value>%s</value></property>\n"
                    .formatted(name, value.replace("&", "&amp;").replace("<", "&lt;"))));
    return xml.append("</configuration>\n").toString();
  }
}
