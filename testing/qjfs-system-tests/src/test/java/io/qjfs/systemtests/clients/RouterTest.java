package io.qjfs.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.admin.Json;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.PortRange;
import io.qjfs.harness.StockClients;
import io.qjfs.systemtests.TestClusters;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.SafeModeAction;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.ha.HAServiceProtocol;
import org.apache.hadoop.ha.protocolPB.HAServiceProtocolClientSideTranslatorPB;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.ipc.CallerContext;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.net.StandardSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Two of Apache's Routers, with the files of {@code qjfs data-node-config}. */
@Timeout(900)
class RouterTest {
  private static final String CLIENT_ADDRESS = "127.0.0.5";
  private static final int THREAD_COUNT = 32;
  private static final int ROUND_COUNT = Integer.getInteger("qjfs.router.rounds", 1);
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static List<RouterProcess> routers;
  private static PortRange routerPorts;
  private static LocalCluster cluster;
  private static Configuration serviceConfiguration;

  /** Gives the clients another address than the Routers. */
  public static final class BoundSocketFactory extends StandardSocketFactory {
    @Override
    public Socket createSocket() throws IOException {
      Socket socket = super.createSocket();
      socket.bind(new InetSocketAddress(CLIENT_ADDRESS, 0));
      return socket;
    }
  }

  @BeforeAll
  static void startServers(@TempDir(cleanup = CleanupMode.ON_SUCCESS) java.nio.file.Path directory)
      throws IOException {
    routers = new ArrayList<>();
    cluster =
        TestClusters.newBuilder(directory.resolve("cluster"))
            .addArguments("--journal-servers=1")
            .setConfig(
                "security.proxy-users." + System.getProperty("user.name"),
                "{users: [alice], networks: [127.0.0.1/32]}")
            .start();
    try (FileSystem fileSystem = cluster.openFileSystem()) {
      fileSystem.setPermission(new Path("/"), new FsPermission("777"));
    }
    java.nio.file.Path siteDirectory = directory.resolve("site");
    LocalCluster.runQjfs(
            "data-node-config",
            "--config=" + cluster.getDirectory().resolve("qjfs.yaml"),
            "--output=" + siteDirectory)
        .getOutputOrThrow();
    serviceConfiguration = StockClients.loadConfiguration(siteDirectory);
    routerPorts = PortRange.reserveFreeRange();
    for (int index = 0; index < 2; index++) {
      routers.add(
          new RouterProcess(
              directory.resolve("router" + index),
              siteDirectory,
              serviceConfiguration.get("dfs.nameservices"),
              routerPorts.getBasePort() + index,
              Map.of()));
      routers.getLast().startWithBothServers();
      waitUntilServing(routers.getLast());
    }
  }

  @AfterAll
  static void stopServers() throws Exception {
    routers.forEach(RouterProcess::close);
    cluster.close();
    routerPorts.close();
  }

  private static void waitUntilServing(RouterProcess router) throws IOException {
    try (FileSystem fileSystem = openFileSystem(createConfiguration(List.of(router)))) {
      Polling.waitUntil(
          "an answer of the Router " + router.getAddress(),
          TIMEOUT,
          () -> {
            try {
              return fileSystem.exists(new Path("/"));
            } catch (IOException _) {
              // It has not registered a namespace server yet.
              return false;
            }
          });
    }
  }

  static Configuration createConfiguration(List<RouterProcess> targets) {
    var configuration = new Configuration();
    configuration.set("fs.defaultFS", "hdfs://routers");
    configuration.set("dfs.nameservices", "routers");
    configuration.set("dfs.ha.namenodes.routers", "r0,r1");
    configuration.set("dfs.namenode.rpc-address.routers.r0", targets.getFirst().getAddress());
    configuration.set("dfs.namenode.rpc-address.routers.r1", targets.getLast().getAddress());
    configuration.set(
        "dfs.client.failover.proxy.provider.routers",
        "org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider");
    configuration.setInt("dfs.client.failover.sleep.base.millis", 1);
    configuration.setInt("dfs.client.failover.sleep.max.millis", 200);
    configuration.setInt("dfs.client.failover.max.attempts", 600);
    configuration.setInt("dfs.client.retry.max.attempts", 600);
    configuration.set(
        "hadoop.rpc.socket.factory.class.default", BoundSocketFactory.class.getName());
    return configuration;
  }

  private static FileSystem openFileSystem(Configuration configuration) throws IOException {
    return StockClients.openFileSystem(configuration, "alice");
  }

  @Test
  void changeWhoseReplyIsLostIsAppliedOnce() throws IOException {
    Configuration configuration = createConfiguration(routers);
    configuration.setInt("dfs.client.test.drop.namenode.response.number", 1);
    try (FileSystem fileSystem = openFileSystem(configuration)) {
      runChanges(fileSystem, "/lost-reply");
    }
  }

  @Test
  void changeThroughARouterThatIsNoProxyUserIsAppliedOnce(@TempDir java.nio.file.Path directory)
      throws IOException {
    try (var router =
        new RouterProcess(
            directory,
            cluster.getDirectory().resolve("client"),
            serviceConfiguration.get("dfs.nameservices"),
            routerPorts.getBasePort() + 2,
            // With an empty list, the Router connects as its client's user.
            Map.of("dfs.namenode.ip-proxy-users", ","))) {
      router.start();
      waitUntilServing(router);
      Configuration configuration = createConfiguration(List.of(router));
      configuration.setInt("dfs.client.test.drop.namenode.response.number", 1);
      try (FileSystem fileSystem = StockClients.openFileSystem(configuration, "bob")) {
        runChanges(fileSystem, "/no-proxy-user");
      }
    }
  }

  /** Each change fails or returns false if it is applied twice. */
  static void runChanges(FileSystem fileSystem, String directory) throws IOException {
    var source = new Path(directory, "source");
    var destination = new Path(directory, "destination");
    fileSystem.create(source, false).close();
    assertThat(fileSystem.rename(source, destination)).as("rename of %s", source).isTrue();
    assertThat(fileSystem.delete(destination, false)).as("delete of %s", destination).isTrue();
  }

  @Test
  void changesAreAppliedOnceThroughKillsOfARouterAndOfTheActive() throws Exception {
    var cycleCount = new AtomicLong();
    var isRunning = new AtomicBoolean(true);
    try (FileSystem fileSystem = openFileSystem(createConfiguration(routers));
        ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      List<Future<Void>> clients =
          IntStream.range(0, THREAD_COUNT)
              .mapToObj(
                  index ->
                      threads.<Void>submit(
                          () -> {
                            while (isRunning.get()) {
                              runChanges(fileSystem, "/client" + index);
                              cycleCount.incrementAndGet();
                            }
                            return null;
                          }))
              .toList();
      try {
        for (int round = 0; round < ROUND_COUNT; round++) {
          // The clients are on one of the Routers, and move to the other.
          for (RouterProcess router : routers) {
            waitForProgress(cycleCount, clients);
            router.close();
            waitForProgress(cycleCount, clients);
            String activeId = cluster.waitForActive();
            cluster.killNode(activeId);
            cluster.startNode(activeId);
            router.start();
            waitUntilServing(router);
            cluster.waitUntilHealthy();
          }
        }
        waitForProgress(cycleCount, clients);
      } finally {
        isRunning.set(false);
      }
      for (Future<Void> client : clients) {
        client.get();
      }
    }
  }

  private static void waitForProgress(AtomicLong cycleCount, List<Future<Void>> clients) {
    long targetCount = cycleCount.get() + 4 * THREAD_COUNT;
    Polling.waitUntil(
        "cycleCount=" + targetCount,
        TIMEOUT,
        () -> cycleCount.get() >= targetCount || clients.stream().anyMatch(Future::isDone));
  }

  @Test
  void auditLogNamesTheClientAndItsContext() throws IOException {
    CallerContext.setCurrent(new CallerContext.Builder("job-17").build());
    try (FileSystem fileSystem = openFileSystem(createConfiguration(routers))) {
      fileSystem.mkdirs(new Path("/audited"));
    } finally {
      CallerContext.setCurrent(null);
    }
    Polling.waitUntil("an audit entry", TIMEOUT, () -> !readAuditEntries("/audited").isEmpty());
    JsonNode entry = readAuditEntries("/audited").getFirst();
    assertThat(Stream.of("user", "ip", "proxyIp").map(name -> entry.path(name).asString("")))
        .containsExactly("alice", CLIENT_ADDRESS, "127.0.0.1");
    assertThat(entry.get("context").asString()).endsWith("job-17");
  }

  private static List<JsonNode> readAuditEntries(String source) throws IOException {
    List<JsonNode> entries = new ArrayList<>();
    for (String id : List.of("ns1", "ns2")) {
      try (Stream<java.nio.file.Path> files =
          Files.list(cluster.getDataDirectory(id).resolve("audit"))) {
        for (java.nio.file.Path file : files.toList()) {
          Files.readAllLines(file).stream()
              .filter(line -> line.contains('"' + source + '"') && line.endsWith("}"))
              .forEach(line -> entries.add(Json.MAPPER.readTree(line)));
        }
      }
    }
    return entries;
  }

  @Test
  void routerReadsTheCapacityAndTheCountsFromJmx() throws IOException {
    try (DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      ContentSummary summary = fileSystem.getContentSummary(new Path("/"));
      List<Long> expected =
          List.of(
              fileSystem.getStatus().getCapacity(),
              summary.getFileAndDirectoryCount(),
              (long) fileSystem.getDataNodeStats().length);
      Polling.waitForValue(
          "the statistics " + expected + " of both servers",
          TIMEOUT,
          () ->
              routers.getFirst().readStatistics().stream()
                  .map(
                      statistics ->
                          List.of(
                              statistics.getTotalSpace(),
                              statistics.getNumOfFiles(),
                              (long) statistics.getNumOfActiveDatanodes()))
                  .toList(),
          List.of(expected, expected)::equals);
    }
  }

  @Test
  void storagePortAnswersOnlyTheQueriesOfARouter() throws IOException {
    String address =
        serviceConfiguration.get(
            "dfs.namenode.servicerpc-address.%s.%s"
                .formatted(serviceConfiguration.get("dfs.nameservices"), cluster.waitForActive()));
    var configuration = new Configuration();
    configuration.set("fs.defaultFS", "hdfs://" + address);
    try (DistributedFileSystem fileSystem =
            StockClients.openFileSystem(configuration, System.getProperty("user.name"));
        var haService =
            new HAServiceProtocolClientSideTranslatorPB(
                NetUtils.createSocketAddr(address), configuration)) {
      assertThat(fileSystem.isInSafeMode()).isFalse();
      assertThat(haService.getServiceStatus().getState())
          .isEqualTo(HAServiceProtocol.HAServiceState.ACTIVE);
      assertThatThrownBy(() -> fileSystem.setSafeMode(SafeModeAction.ENTER))
          .hasMessageContaining("The storage port does not serve");
      var request =
          new HAServiceProtocol.StateChangeRequestInfo(
              HAServiceProtocol.RequestSource.REQUEST_BY_USER);
      assertThatThrownBy(() -> haService.transitionToStandby(request))
          .hasMessageContaining("The storage port does not serve");
    }
  }
}
