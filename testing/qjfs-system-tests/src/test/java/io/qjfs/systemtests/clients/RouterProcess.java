package io.qjfs.systemtests.clients;

import io.qjfs.harness.Polling;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.security.token.delegation.DelegationTokenIdentifier;
import org.apache.hadoop.hdfs.server.federation.router.DFSRouter;
import org.apache.hadoop.hdfs.server.federation.store.driver.StateStoreSerializer;
import org.apache.hadoop.hdfs.server.federation.store.driver.impl.StateStoreFileImpl;
import org.apache.hadoop.hdfs.server.federation.store.records.MembershipState;
import org.apache.hadoop.hdfs.server.federation.store.records.MembershipStats;
import org.apache.hadoop.security.token.delegation.AbstractDelegationTokenSecretManager;
import org.jspecify.annotations.Nullable;

/** Apache's Router in a process of its own, in front of one nameservice. */
final class RouterProcess implements AutoCloseable {
  private final Path directory;
  private final Path serverRecordDirectory;
  private final int port;
  private @Nullable Process process;

  /** Replaces the Router's default, which needs ZooKeeper. */
  public static final class LocalSecretManager
      extends AbstractDelegationTokenSecretManager<DelegationTokenIdentifier> {
    private static final long HOUR_MILLIS = 3_600_000;

    public LocalSecretManager(Configuration configuration) throws IOException {
      super(HOUR_MILLIS, HOUR_MILLIS, HOUR_MILLIS, HOUR_MILLIS);
      startThreads();
    }

    @Override
    public DelegationTokenIdentifier createIdentifier() {
      return new DelegationTokenIdentifier();
    }
  }

  /** {@code siteDirectory} has the cluster's core-site.xml and hdfs-site.xml. */
  RouterProcess(
      Path directory,
      Path siteDirectory,
      String nameservice,
      int port,
      Map<String, String> extraSettings)
      throws IOException {
    this.directory = Files.createDirectories(directory);
    this.serverRecordDirectory =
        Files.createDirectories(directory.resolve("store/MembershipState"));
    this.port = port;
    for (String name : new String[] {"core-site.xml", "hdfs-site.xml"}) {
      Files.copy(siteDirectory.resolve(name), directory.resolve(name));
    }
    var settings = new Configuration(false);
    Map.ofEntries(
            Map.entry("rpc-address", getAddress()),
            Map.entry("rpc-bind-host", "127.0.0.1"),
            Map.entry("handler.count", "32"),
            Map.entry("default.nameserviceId", nameservice),
            Map.entry("monitor.namenode", nameservice + ".ns1," + nameservice + ".ns2"),
            Map.entry("monitor.localnamenode.enable", "false"),
            Map.entry("heartbeat.interval", "500"),
            Map.entry("cache.ttl", "500ms"),
            Map.entry("store.driver.class", StateStoreFileImpl.class.getName()),
            Map.entry("store.driver.file.directory", directory.resolve("store").toString()),
            Map.entry("secret.manager.class", LocalSecretManager.class.getName()),
            Map.entry("safemode.enable", "false"),
            Map.entry("admin.enable", "false"),
            Map.entry("http.enable", "false"),
            Map.entry("metrics.enable", "false"))
        .forEach((key, value) -> settings.set("dfs.federation.router." + key, value));
    extraSettings.forEach(settings::set);
    try (OutputStream output = Files.newOutputStream(directory.resolve("hdfs-rbf-site.xml"))) {
      settings.writeXml(output);
    }
  }

  String getAddress() {
    return "127.0.0.1:" + port;
  }

  /** Returns what the Router has stored from the namespace servers' {@code /jmx}. */
  List<MembershipStats> readStatistics() throws IOException {
    List<MembershipStats> statistics = new ArrayList<>();
    for (Path file : listServerRecords()) {
      statistics.add(
          StateStoreSerializer.getSerializer()
              .deserialize(Files.readString(file), MembershipState.class)
              .getStats());
    }
    return statistics;
  }

  private List<Path> listServerRecords() throws IOException {
    try (Stream<Path> files = Files.list(serverRecordDirectory)) {
      // A record is written under a temporary name, and then renamed.
      return files.filter(path -> !path.toString().endsWith(".tmp")).toList();
    }
  }

  /**
   * Starts a Router that knows both namespace servers. One that has only cached the active fails
   * calls when that dies. The cache cannot be observed, but a new process fills it from the store.
   */
  void startWithBothServers() throws IOException {
    start();
    Polling.waitUntil(
        "the records of both servers in " + serverRecordDirectory,
        Duration.ofMinutes(2),
        () -> listServerRecords().size() == 2);
    close();
    start();
  }

  void start() throws IOException {
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Djava.security.krb5.conf=" + System.getProperty("java.security.krb5.conf", ""),
                "-cp",
                directory + File.pathSeparator + System.getProperty("java.class.path"),
                DFSRouter.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("router.log").toFile()))
            .start();
    Polling.waitUntil("a Router on port " + port, Duration.ofMinutes(2), this::isListening);
  }

  private boolean isListening() throws IOException {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (ConnectException _) {
      return false;
    }
  }

  /** Sends SIGKILL, and waits for the exit. */
  @Override
  public void close() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }
}
