package io.qjfs.systemtests.datanodes;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.TcpProxy;
import io.qjfs.systemtests.TestClusters;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.DataNodeFaultInjector;
import org.apache.hadoop.net.NetUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An Apache DataNode whose connection to the namespace servers changes or stalls. */
@Timeout(600)
class DataNodeConnectionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Path FILE = new Path("/file");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private java.nio.file.Path directory;

  @AutoClose private LocalCluster cluster;
  @AutoClose private DistributedFileSystem fileSystem;
  private DataNode dataNode;

  @AfterEach
  void stopDataNode() {
    if (dataNode != null) {
      dataNode.shutdown();
    }
  }

  @Test
  void obeysTheActiveAfterRefreshNamenodes() throws Exception {
    startCluster(Map.of(), "--storage-nodes=0");
    String activeId = cluster.waitForActive();
    Configuration direct = createConfiguration("127.0.0.1");
    String addressKey =
        "dfs.namenode.servicerpc-address.%s.%s".formatted(direct.get("dfs.nameservices"), activeId);
    InetSocketAddress activeAddress = NetUtils.createSocketAddr(direct.get(addressKey));
    try (var proxy = new TcpProxy(() -> activeAddress)) {
      var proxied = new Configuration(direct);
      proxied.set(addressKey, "127.0.0.1:" + proxy.getPort());
      startDataNode(proxied);
      writeFile();
      dataNode.refreshNamenodes(direct);
    }

    assertThat(fileSystem.truncate(FILE, 1)).isFalse();
    Polling.waitUntil("the truncation", TIMEOUT, () -> fileSystem.isFileClosed(FILE));
    String poolId =
        fileSystem
            .getClient()
            .getLocatedBlocks(FILE.toString(), 0)
            .get(0)
            .getBlock()
            .getBlockPoolId();
    fileSystem.delete(FILE, false);
    Polling.waitUntil(
        "the deletion",
        TIMEOUT,
        () -> dataNode.getFSDataset().getFinalizedBlocks(poolId).isEmpty());
    assertThat(cluster.waitForActive()).isEqualTo(activeId);
  }

  @Test
  void servesAtANewAddressWithoutBecomingStale() throws Exception {
    startCluster(
        Map.of("storage.stale-timeout", "1h", "storage.dead-timeout", "2h"), "--storage-nodes=0");
    startDataNode(createConfiguration("127.0.0.2"));
    writeFile();
    dataNode.shutdown();

    startDataNode(createConfiguration("127.0.0.3"));
    assertThat(fileSystem.getFileBlockLocations(FILE, 0, 1)[0].getNames())
        .singleElement()
        .asString()
        .startsWith("127.0.0.3:");
    assertFileIntact();
    writeFile();
  }

  @Test
  void staysLiveWhileOnlyLifelinesArrive() throws Exception {
    startCluster(
        Map.of("storage.stale-timeout", "2s", "storage.dead-timeout", "10s"), "--storage-nodes=0");
    startDataNode(createConfiguration("127.0.0.1"));
    writeFile();
    var release = new CompletableFuture<Void>();
    DataNodeFaultInjector original = DataNodeFaultInjector.get();
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void startOfferService() {
            release.join();
          }
        });
    try {
      Polling.waitUntil(
          "twice the dead timeout without a heartbeat",
          TIMEOUT,
          () ->
              System.currentTimeMillis() - fileSystem.getDataNodeStats()[0].getLastUpdate()
                  > 20_000);
      assertThat(fileSystem.getDataNodeStats(DatanodeReportType.DEAD)).isEmpty();
      assertFileIntact();
    } finally {
      DataNodeFaultInjector.set(original);
      release.complete(null);
    }
  }

  @Test
  void restartedServerAcknowledgesPendingReports() throws Exception {
    startCluster(Map.of(), "--data-nodes=1");
    String activeId = cluster.waitForActive();
    String standbyId = cluster.waitForStandby();
    cluster.killNode(standbyId);
    writeFile();
    // Without a peer, the server copies no registration.
    cluster.killNode(activeId);
    cluster.startNode(standbyId);

    assertFileIntact();
    assertThat(cluster.readLog("dn1"))
        .contains("DNA_REGISTER")
        .doesNotContain("must register", "NullPointerException");
  }

  private void startCluster(Map<String, String> config, String storageArgument) throws IOException {
    LocalCluster.Builder builder =
        TestClusters.newBuilder(directory.resolve("cluster"))
            .addArguments("--journal-servers=1", storageArgument)
            .setConfig("storage.heartbeat-interval", "500ms");
    config.forEach(builder::setConfig);
    cluster = builder.start();
    cluster.waitUntilHealthy();
    fileSystem = cluster.openFileSystem();
  }

  private Configuration createConfiguration(String host) throws IOException {
    return DataNodeConfigurations.createConfiguration(cluster, host, directory.resolve("replicas"));
  }

  private void startDataNode(Configuration configuration) throws IOException {
    dataNode = DataNode.createDataNode(new String[0], configuration);
    Polling.waitUntil("the DataNode's start", TIMEOUT, () -> dataNode.isDatanodeFullyStarted(true));
  }

  private void writeFile() throws IOException {
    try (FSDataOutputStream output = fileSystem.create(FILE, (short) 1)) {
      output.writeUTF(FILE.getName());
    }
  }

  private void assertFileIntact() throws IOException {
    try (var input = fileSystem.open(FILE)) {
      assertThat(input.readUTF()).isEqualTo(FILE.getName());
    }
  }
}
