package io.qjfs.systemtests.datanodes;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.TestClusters;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.FsVolumeImpl;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Writes and reads on Apache DataNodes that are stale, full or in different zones. Node i has the
 * address 127.0.1.i, the zone {@code i % 2} and the rack {@code i % 4}. The client is in rack 0.
 */
@Timeout(600)
class PlacementTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int MIB = 1 << 20;
  private static final long DEFAULT_RESERVE_BYTES = 1L << 30;
  private static final String HOST_PREFIX = "127.0.1.";
  private static final String RESERVE_KEY =
      "dfs.datanode.round-robin-volume-choosing-policy.additional-available-space";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private java.nio.file.Path directory;

  private LocalCluster cluster;
  private DistributedFileSystem fileSystem;
  private final List<DataNode> dataNodes = new ArrayList<>();

  /** Otherwise the second DataNode of a JVM fails to register its metrics. */
  @BeforeAll
  static void allowSeveralDataNodes() {
    DefaultMetricsSystem.setMiniClusterMode(true);
  }

  private void startCluster(String staleTimeout) throws IOException {
    String topology =
        IntStream.range(0, 8)
            .mapToObj(
                index -> "%s%d: /zone%d/rack%d".formatted(HOST_PREFIX, index, index % 2, index % 4))
            .collect(Collectors.joining(", ", "{127.0.0.1: /zone0/rack0, ", "}"));
    cluster =
        TestClusters.newBuilder(directory.resolve("cluster"))
            .addArguments("--journal-servers=1", "--storage-nodes=0")
            .setConfig("storage.heartbeat-interval", "500ms")
            .setConfig("storage.stale-timeout", staleTimeout)
            .setConfig("storage.topology", topology)
            .start();
    cluster.waitUntilHealthy();
    fileSystem = cluster.openFileSystem();
  }

  @AfterEach
  void stopCluster() throws IOException {
    try (LocalCluster _ = cluster;
        DistributedFileSystem _ = fileSystem) {
      dataNodes.parallelStream().forEach(DataNode::shutdown);
    }
  }

  private void startDataNodes(int nodeCount, Map<String, String> settings) throws IOException {
    for (int i = 0; i < nodeCount; i++) {
      int index = dataNodes.size();
      Configuration configuration =
          DataNodeConfigurations.createConfiguration(
              cluster, HOST_PREFIX + index, directory.resolve("dn" + index));
      settings.forEach(configuration::set);
      dataNodes.add(DataNode.createDataNode(new String[0], configuration));
    }
    waitForNodes("a heartbeat of each node", dataNodes.size(), node -> node.getRemaining() > 0);
  }

  private void waitForNodes(String description, int nodeCount, Predicate<DatanodeInfo> filter) {
    Polling.waitUntil(
        description,
        TIMEOUT,
        () ->
            Stream.of(fileSystem.getDataNodeStats(DatanodeReportType.LIVE)).filter(filter).count()
                == nodeCount);
  }

  private FSDataOutputStream createFile(int index, int replication) throws IOException {
    FSDataOutputStream output =
        fileSystem.create(new Path("/file" + index), true, 4096, (short) replication, MIB);
    output.write(index);
    output.hflush();
    return output;
  }

  /** Returns the indexes of the nodes in the order in which the client reads. */
  private List<Integer> getHolders(int fileIndex) throws IOException {
    BlockLocation block = fileSystem.getFileBlockLocations(new Path("/file" + fileIndex), 0, 1)[0];
    return Stream.of(block.getHosts())
        .map(host -> Integer.parseInt(host.substring(HOST_PREFIX.length())))
        .toList();
  }

  /**
   * Zones apply only some time after a start. A random order would not pass 30 consecutive reads.
   */
  private void waitForFirstHolder(int fileIndex, List<Integer> expectedIndexes) {
    Polling.waitUntil(
        "reads that start at one of " + expectedIndexes,
        TIMEOUT,
        () -> {
          int readCount = 0;
          while (readCount < 30 && expectedIndexes.contains(getHolders(fileIndex).getFirst())) {
            readCount++;
          }
          return readCount == 30;
        });
  }

  @Test
  void staleNodesThatServeDataCompleteThePipelines() throws IOException {
    startCluster("3s");
    startDataNodes(1, Map.of());
    startDataNodes(
        4,
        Map.of("dfs.heartbeat.interval", "1h", "dfs.datanode.lifeline.interval.seconds", "10000"));
    waitForNodes(
        "four stale nodes", 4, node -> System.currentTimeMillis() - node.getLastUpdate() > 5000);

    for (int index = 0; index < 10; index++) {
      createFile(index, 3).close();
      assertThat(getHolders(index)).hasSize(3).contains(0);
    }
  }

  /** Without a reserve, each of the four full nodes has room for one block. */
  @ParameterizedTest
  @ValueSource(longs = {0, DEFAULT_RESERVE_BYTES})
  void concurrentWritersSucceedBesideFullNodes(long reserveBytes) throws IOException {
    startCluster("1m");
    startDataNodes(8, Map.of(RESERVE_KEY, Long.toString(reserveBytes)));
    for (int index = 0; index < 8; index++) {
      try (var volumes = dataNodes.get(index).getFSDataset().getFsVolumeReferences()) {
        ((FsVolumeImpl) volumes.get(0))
            .setCapacityForTesting(index < 4 ? MIB * 3 / 2 : reserveBytes + 500 * MIB);
      }
    }
    waitForNodes("four full nodes", 4, node -> node.getRemaining() < 2 * MIB);
    waitForNodes("the new capacities", 8, node -> node.getRemaining() <= reserveBytes + 500 * MIB);

    List<FSDataOutputStream> outputs = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      outputs.add(createFile(index, 3));
    }

    for (int index = 0; index < outputs.size(); index++) {
      outputs.get(index).close();
      assertThat(getHolders(index)).hasSize(3);
    }
  }

  @Test
  void blocksSpanZonesAndReadsStartNearby() throws Exception {
    startCluster("1m");
    startDataNodes(6, Map.of());
    for (int index = 0; index < 20; index++) {
      createFile(index, 4).close();
    }
    cluster.killNode(cluster.waitForActive());
    for (int index = 0; index < 20; index++) {
      fileSystem.setReplication(new Path("/file" + index), (short) 2);
    }

    for (int index = 0; index < 20; index++) {
      int fileIndex = index;
      assertThat(
              Polling.waitForValue(
                  "two replicas",
                  TIMEOUT,
                  () -> getHolders(fileIndex),
                  holders -> holders.size() == 2))
          .extracting(holder -> holder % 2)
          .containsExactly(0, 1);
    }
    for (int index = 0; index < 20; index++) {
      createFile(index, 3).close();
      waitForFirstHolder(index, List.of(0, 4));
    }
  }

  @Test
  void followsFavoredNodes() throws IOException {
    startCluster("1m");
    startDataNodes(4, Map.of());
    InetSocketAddress[] favored =
        Stream.of(2, 3)
            .map(
                index ->
                    InetSocketAddress.createUnresolved(
                        HOST_PREFIX + index, dataNodes.get(index).getXferPort()))
            .toArray(InetSocketAddress[]::new);

    for (int index = 0; index < 10; index++) {
      try (var output =
          fileSystem
              .createFile(new Path("/file" + index))
              .replication((short) 2)
              .favoredNodes(favored)
              .build()) {
        output.write(index);
      }
      assertThat(getHolders(index)).containsExactlyInAnyOrder(2, 3);
      waitForFirstHolder(index, List.of(2));
    }
  }
}
