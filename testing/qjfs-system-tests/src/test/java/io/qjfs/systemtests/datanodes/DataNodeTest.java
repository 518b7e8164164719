package io.qjfs.systemtests.datanodes;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Stores real bytes on four Apache DataNodes while namespace servers and DataNodes fail. */
@Timeout(300)
class DataNodeTest {
  private static final List<String> DATA_NODES = List.of("dn1", "dn2", "dn3", "dn4");
  private static final Duration TIMEOUT = Duration.ofSeconds(120);
  private static final int BLOCK_SIZE = 1 << 20;
  private static LocalCluster cluster;
  private static DistributedFileSystem fileSystem;

  @BeforeAll
  static void startCluster(@TempDir java.nio.file.Path directory) throws IOException {
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1", "--data-nodes", "4")
            .setConfig("storage.heartbeat-interval", "250ms")
            .setConfig("storage.dead-timeout", "6s")
            .setConfig("storage.transfer-timeout", "10s")
            .start();
    fileSystem = cluster.openFileSystem();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (LocalCluster _ = cluster) {
      fileSystem.close();
    }
  }

  @BeforeEach
  void restoreCluster() {
    cluster.startAllNodes();
    cluster.waitUntilHealthy();
    Polling.waitUntil(
        "four live DataNodes",
        TIMEOUT,
        () -> fileSystem.getDataNodeStats(DatanodeReportType.LIVE).length == DATA_NODES.size());
  }

  @Test
  void keepsChecksumOfPutThatSpansKillOfActive() throws Exception {
    byte[] data = createData(48 * BLOCK_SIZE + 17);
    Process put =
        new ProcessBuilder(
                LocalCluster.findQjfsScript().toString(),
                "dfs",
                "--dir",
                cluster.getDirectory().toString(),
                "-D",
                "dfs.blocksize=" + BLOCK_SIZE,
                "-put",
                "-",
                "/put")
            .redirectErrorStream(true)
            .redirectOutput(cluster.getDirectory().resolve("put.log").toFile())
            .start();
    try (OutputStream input = put.getOutputStream()) {
      int half = data.length / 2;
      input.write(data, 0, half);
      cluster.killNode(cluster.waitForActive());
      input.write(data, half, data.length - half);
    }
    assertThat(put.waitFor())
        .as(Files.readString(cluster.getDirectory().resolve("put.log")))
        .isZero();

    assertContent(new Path("/put"), data);
    assertThat(fileSystem.getFileChecksum(new Path("/put")))
        .isEqualTo(fileSystem.getFileChecksum(writeFile("/put-reference", data)));
  }

  @Test
  void continuesAppendTruncateAndLeaseRecoveryAfterFailover() throws Exception {
    byte[] data = createData(2 * BLOCK_SIZE + 5000);
    Path appended = writeFile("/appended", Arrays.copyOf(data, 1000));
    Path truncated = writeFile("/truncated", data);
    Path abandoned = new Path("/abandoned");
    try (DistributedFileSystem writer = cluster.openFileSystem()) {
      FSDataOutputStream abandonedStream = createFile(writer, abandoned);
      abandonedStream.write(data);
      abandonedStream.hflush();
      writer.getClient().closeAllFilesBeingWritten(true);
    }
    try (FSDataOutputStream stream = fileSystem.append(appended)) {
      stream.write(data, 1000, 3000);
      stream.hflush();
      String active = cluster.waitForActive();
      // Frozen nodes cannot receive the recovery command, so the next active must issue it.
      DATA_NODES.forEach(cluster::freezeNode);
      try {
        assertThat(fileSystem.truncate(truncated, BLOCK_SIZE + 123)).isFalse();
        cluster.killNode(active);
      } finally {
        DATA_NODES.forEach(cluster::resumeNode);
      }
      assertContent(appended, Arrays.copyOf(data, 4000));
      stream.write(data, 4000, data.length - 4000);
    }
    assertThat(fileSystem.recoverLease(abandoned)).isFalse();
    Polling.waitUntil("lease recovery", TIMEOUT, () -> fileSystem.isFileClosed(abandoned));
    Polling.waitUntil("truncation", TIMEOUT, () -> fileSystem.isFileClosed(truncated));

    assertContent(appended, data);
    assertContent(abandoned, data);
    assertContent(truncated, Arrays.copyOf(data, BLOCK_SIZE + 123));
    assertThat(fileSystem.getFileStatus(abandoned).getLen()).isEqualTo(data.length);
  }

  @Test
  void recoversPipelineAndReplicasOfLostDataNode() throws Exception {
    byte[] data = createData(8 * BLOCK_SIZE + 9000);
    Path path = new Path("/pipeline");
    String lostNode;
    try (FSDataOutputStream stream = createFile(fileSystem, path)) {
      stream.write(data, 0, data.length - 4000);
      stream.hflush();
      lostNode = getNodeId(getBlocks(path).getLast().getLocations()[0]);
      cluster.killNodes(List.of(lostNode, cluster.waitForActive()));
      stream.write(data, data.length - 4000, 4000);
    }
    List<String> remainingNodes = DATA_NODES.stream().filter(id -> !id.equals(lostNode)).toList();
    List<LocatedBlock> blocks = getBlocks(path);
    waitForReplicaCount(blocks, remainingNodes, 3);
    assertContent(path, data);

    // The node returns with excess replicas and one with an outdated generation stamp.
    restoreCluster();
    waitForReplicaCount(blocks, DATA_NODES, 3);
    assertContent(path, data);
  }

  @Test
  void replacesCorruptReplicaAndDeletesUnneededOnes() throws Exception {
    byte[] data = createData(5000);
    Path path = writeFile("/corrupt", data);
    LocatedBlock block = getBlocks(path).getFirst();
    DatanodeInfo location = block.getLocations()[0];
    Files.write(
        findReplicaFiles(block, List.of(getNodeId(location))).getFirst(), new byte[data.length]);
    fileSystem
        .getClient()
        .reportBadBlocks(
            new LocatedBlock[] {new LocatedBlock(block.getBlock(), new DatanodeInfo[] {location})});

    Polling.waitUntil(
        "three intact replicas",
        TIMEOUT,
        () -> {
          List<java.nio.file.Path> files = findReplicaFiles(block, DATA_NODES);
          for (java.nio.file.Path file : files) {
            if (!Arrays.equals(Files.readAllBytes(file), data)) {
              return false;
            }
          }
          return files.size() == 3;
        });
    fileSystem.setReplication(path, (short) 1);
    waitForReplicaCount(List.of(block), DATA_NODES, 1);
    assertContent(path, data);
    fileSystem.delete(path, false);
    waitForReplicaCount(List.of(block), DATA_NODES, 0);
  }

  @Test
  void replacesOnlyTheDamagedReplicaThatAnOrdinaryUserReports() throws Exception {
    byte[] data = createData(300_000);
    Path path = writeFile("/reported", data);
    fileSystem.setPermission(path, new FsPermission((short) 0600));
    fileSystem.setReplication(path, (short) DATA_NODES.size());
    LocatedBlock block = waitForLocations(path, DATA_NODES.size());
    java.nio.file.Path damagedFile =
        findReplicaFiles(block, List.of(getNodeId(block.getLocations()[DATA_NODES.size() - 1])))
            .getFirst();
    Map<java.nio.file.Path, FileTime> intactFileTimes = new HashMap<>();
    for (java.nio.file.Path file : findReplicaFiles(block, DATA_NODES)) {
      intactFileTimes.put(file, Files.getLastModifiedTime(file));
    }
    intactFileTimes.remove(damagedFile);
    byte[] damagedData = data.clone();
    damagedData[data.length - 1] ^= 1;
    Files.write(damagedFile, damagedData);

    try (DistributedFileSystem reporter = cluster.openFileSystem("bob")) {
      reporter.getClient().reportBadBlocks(new LocatedBlock[] {block});
    }

    // The server verifies the locations in their order, so the damaged one is the last.
    Polling.waitUntil(
        "the new copy",
        TIMEOUT,
        () -> Files.exists(damagedFile) && Arrays.equals(Files.readAllBytes(damagedFile), data));
    for (var entry : intactFileTimes.entrySet()) {
      assertThat(Files.getLastModifiedTime(entry.getKey())).isEqualTo(entry.getValue());
    }
    waitForLocations(path, DATA_NODES.size());
    fileSystem.delete(path, false);
  }

  @Test
  void keepsCorruptReplicaExcludedAcrossFailoverAndRestart() throws Exception {
    Path path = new Path("/only-replica");
    try (FSDataOutputStream stream = fileSystem.create(path, (short) 1)) {
      stream.write(createData(5000));
    }
    fileSystem.getClient().reportBadBlocks(getBlocks(path).toArray(LocatedBlock[]::new));
    assertThat(fileSystem.getMissingBlocksCount()).isNotZero();

    for (List<String> servers : List.of(List.of(cluster.waitForActive()), List.of("ns1", "ns2"))) {
      cluster.killNodes(servers);
      restoreCluster();
      assertThat(getBlocks(path).getFirst().isCorrupt()).isTrue();
      assertThat(fileSystem.getMissingBlocksCount()).isNotZero();
    }

    fileSystem.delete(path, false);
    Polling.waitUntil("no missing block", TIMEOUT, () -> fileSystem.getMissingBlocksCount() == 0);
  }

  @Test
  void usesArchiveStorageOnlyForCopies(@TempDir java.nio.file.Path directory) throws Exception {
    byte[] data = createData(5000);
    Path path = new Path("/archived");
    int replication = DATA_NODES.size() + 1;
    DataNode archiveNode =
        startDataNode("[ARCHIVE]%1$s/archive,[SSD]%1$s/ssd".formatted(directory));
    try {
      Polling.waitUntil("a heartbeat", TIMEOUT, () -> archiveNode.isDatanodeFullyStarted(true));
      Configuration configuration = cluster.loadClientConfiguration();
      configuration.setInt("dfs.client.block.write.retries", 0);
      try (FileSystem writer = FileSystem.newInstance(configuration);
          FSDataOutputStream stream = writer.create(path, (short) replication)) {
        stream.write(data);
        stream.hflush();
        assertThat(getBlocks(path).getFirst().getLocations()).hasSameSizeAs(DATA_NODES);
      }
      waitForLocations(path, replication);
      assertContent(path, data);
      fileSystem.delete(path, false);
    } finally {
      archiveNode.shutdown();
    }
  }

  private static DataNode startDataNode(String dataDirectories) throws IOException {
    Configuration configuration = cluster.loadClientConfiguration();
    for (var server :
        ClusterConfig.load(cluster.getDirectory().resolve("qjfs.yaml")).namespaceServers()) {
      configuration.set(
          "dfs.namenode.servicerpc-address.%s.%s"
              .formatted(configuration.get("dfs.nameservices"), server.id()),
          "127.0.0.1:" + server.storagePort());
    }
    configuration.set("dfs.datanode.data.dir", dataDirectories);
    configuration.set("dfs.datanode.hostname", "127.0.0.1");
    for (String key : List.of("address", "ipc.address", "http.address")) {
      configuration.set("dfs.datanode." + key, "127.0.0.1:0");
    }
    return DataNode.createDataNode(new String[0], configuration);
  }

  private static LocatedBlock waitForLocations(Path path, int expectedCount) {
    return Polling.waitForValue(
        expectedCount + " locations of " + path,
        TIMEOUT,
        () -> getBlocks(path).getFirst(),
        block -> !block.isCorrupt() && block.getLocations().length == expectedCount);
  }

  private static byte[] createData(int length) {
    byte[] data = new byte[length];
    new Random(length).nextBytes(data);
    return data;
  }

  private static FSDataOutputStream createFile(DistributedFileSystem client, Path path)
      throws IOException {
    return client.create(path, false, 4096, (short) 3, BLOCK_SIZE);
  }

  private static Path writeFile(String name, byte[] data) throws IOException {
    Path path = new Path(name);
    try (FSDataOutputStream stream = createFile(fileSystem, path)) {
      stream.write(data);
    }
    return path;
  }

  private static void assertContent(Path path, byte[] expected) throws IOException {
    try (FSDataInputStream stream = fileSystem.open(path)) {
      assertThat(Arrays.mismatch(stream.readAllBytes(), expected))
          .as("first differing offset of %s", path)
          .isEqualTo(-1);
    }
  }

  private static List<LocatedBlock> getBlocks(Path path) throws IOException {
    return fileSystem
        .getClient()
        .getLocatedBlocks(path.toString(), 0, Long.MAX_VALUE)
        .getLocatedBlocks();
  }

  private static String getNodeId(DatanodeInfo location) {
    return cluster.getStatus().nodes().stream()
        .filter(node -> node.address().equals(location.getXferAddr()))
        .findFirst()
        .orElseThrow()
        .id();
  }

  private static void waitForReplicaCount(
      List<LocatedBlock> blocks, List<String> nodeIds, int expectedCount) {
    for (LocatedBlock block : blocks) {
      Polling.waitForValue(
          expectedCount + " files of " + block.getBlock(),
          TIMEOUT,
          () -> findReplicaFiles(block, nodeIds),
          files -> files.size() == expectedCount);
    }
  }

  private static List<java.nio.file.Path> findReplicaFiles(LocatedBlock block, List<String> nodeIds)
      throws IOException {
    List<java.nio.file.Path> files = new ArrayList<>();
    for (String id : nodeIds) {
      try (var paths = Files.walk(cluster.getDataDirectory(id))) {
        paths.filter(path -> path.endsWith(block.getBlock().getBlockName())).forEach(files::add);
      }
    }
    return files;
  }
}
