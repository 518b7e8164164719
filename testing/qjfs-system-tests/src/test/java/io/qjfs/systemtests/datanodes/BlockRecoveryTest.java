package io.qjfs.systemtests.datanodes;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Lease recovery and truncation while Apache DataNodes are silent, absent or have lost bytes. */
@Timeout(300)
class BlockRecoveryTest {
  private static final List<String> DATA_NODES = List.of("dn1", "dn2", "dn3");
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int CLOSED_LENGTH = 1000;
  private static final int JOURNALED_LENGTH = 2000;
  private static final byte[] DATA = new byte[10_000];

  @TempDir private static java.nio.file.Path directory;
  @AutoClose private static LocalCluster cluster;
  @AutoClose private DistributedFileSystem fileSystem;

  @BeforeAll
  static void startCluster() {
    new Random(1).nextBytes(DATA);
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1", "--data-nodes=3")
            .setConfig("storage.heartbeat-interval", "250ms")
            .start();
  }

  @BeforeEach
  void restoreCluster() throws IOException {
    cluster.startAllNodes();
    cluster.waitUntilHealthy();
    fileSystem = cluster.openFileSystem();
    Polling.waitUntil(
        "three live DataNodes",
        TIMEOUT,
        () -> fileSystem.getDataNodeStats(DatanodeReportType.LIVE).length == DATA_NODES.size());
  }

  @Test
  void keepsSyncedBytesIfDamagedHolderReturnsFirst() throws IOException {
    List<Path> paths = List.of(abandonFile("/deleted"), abandonFile("/shortened"));
    java.nio.file.Path deletedReplica = findReplicaFile("dn1", paths.get(0));
    java.nio.file.Path shortenedReplica = findReplicaFile("dn1", paths.get(1));
    cluster.killNodes(DATA_NODES);
    Files.delete(deletedReplica);
    try (FileChannel channel = FileChannel.open(shortenedReplica, StandardOpenOption.WRITE)) {
      channel.truncate(4096);
    }
    cluster.startNode("dn1");
    cluster.waitForState("dn1", "up");

    for (Path path : paths) {
      assertThat(fileSystem.recoverLease(path)).isFalse();
    }
    for (Path path : paths) {
      waitUntilBlocked(path);
    }
    cluster.killNode(cluster.waitForActive());
    cluster.startAllNodes();

    for (Path path : paths) {
      assertClosesWithLength(path, DATA.length);
    }
  }

  @Test
  void copiesRecoveredBlockToNodeThatLostItsOpenReplica() throws IOException {
    Path path = abandonFile("/lost-open-replica");
    java.nio.file.Path replicaFile = findReplicaFile("dn1", path);
    cluster.killNode("dn1");
    Files.delete(replicaFile);
    cluster.startNode("dn1");
    cluster.waitForState("dn1", "up");

    fileSystem.recoverLease(path);

    assertClosesWithLength(path, DATA.length);
    Polling.waitUntil(
        "three replicas", TIMEOUT, () -> getLastBlock(path).getLocations().length == 3);
  }

  @Test
  void finishesWhileHoldersAreFrozen() throws IOException {
    List<Path> abandoned = new ArrayList<>();
    List<Path> truncated = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      abandoned.add(abandonFile("/frozen/abandoned" + index));
      truncated.add(writeFile("/frozen/truncated" + index, DATA.length));
    }

    List<String> frozenNodes = List.of("dn2", "dn3");
    frozenNodes.forEach(cluster::freezeNode);
    try {
      for (int index = 0; index < abandoned.size(); index++) {
        assertThat(fileSystem.recoverLease(abandoned.get(index))).isFalse();
        assertThat(fileSystem.truncate(truncated.get(index), CLOSED_LENGTH)).isFalse();
      }
      for (int index = 0; index < abandoned.size(); index++) {
        assertClosesWithLength(abandoned.get(index), DATA.length);
        assertClosesWithLength(truncated.get(index), CLOSED_LENGTH);
      }
    } finally {
      frozenNodes.forEach(cluster::resumeNode);
    }

    for (Path path : truncated) {
      Polling.waitUntil(
          "three replicas", TIMEOUT, () -> getLastBlock(path).getLocations().length == 3);
      for (String id : DATA_NODES) {
        assertThat(findReplicaFile(id, path)).hasSize(CLOSED_LENGTH);
      }
    }
  }

  @Test
  void dropsUnwrittenBlockOfReplacedNodeAfterRestart() throws IOException {
    String name = "/unwritten";
    DFSClient client = fileSystem.getClient();
    fileSystem.create(new Path(name), (short) 1);
    client.closeAllFilesBeingWritten(true);
    long fileId = HdfsConstants.GRANDFATHER_INODE_ID;
    String address =
        client
            .getNamenode()
            .addBlock(name, client.getClientName(), null, null, fileId, null, null)
            .getLocations()[0]
            .getXferAddr();
    String targetId =
        cluster.getStatus().nodes().stream()
            .filter(node -> node.address().equals(address))
            .findFirst()
            .orElseThrow()
            .id();
    cluster.killNodes(List.of(targetId, "ns1", "ns2"));
    cluster.wipeNode(targetId);
    cluster.startAllNodes();

    assertThat(fileSystem.recoverLease(new Path(name))).isFalse();
    waitUntilBlocked(new Path(name));
    runForceRecovery("--accept-data-loss", name).getOutputOrThrow();

    assertClosesWithLength(new Path(name), 0);
  }

  @Test
  void operatorEndsRecoveryThatWaitsForLostNode() throws IOException {
    Path path = abandonFile("/forced/file");
    Path otherPath = abandonFile("/forced-not");
    cluster.killNodes(DATA_NODES);
    cluster.startNode("dn1");
    cluster.waitForState("dn1", "up");
    assertThat(fileSystem.recoverLease(path)).isFalse();
    assertThat(fileSystem.recoverLease(otherPath)).isFalse();
    waitUntilBlocked(path);
    waitUntilBlocked(otherPath);

    runForceRecovery("--accept-data-loss", "/forced").getOutputOrThrow();

    assertClosesWithLength(path, DATA.length);
    waitUntilBlocked(otherPath);
  }

  private Path writeFile(String name, int length) throws IOException {
    try (FSDataOutputStream stream = fileSystem.create(new Path(name))) {
      stream.write(DATA, 0, length);
    }
    return new Path(name);
  }

  /** Appends to a closed file and syncs twice. Only the first sync journals its length. */
  private Path abandonFile(String name) throws IOException {
    Path path = writeFile(name, CLOSED_LENGTH);
    try (DistributedFileSystem writer = cluster.openFileSystem()) {
      FSDataOutputStream stream = writer.append(path);
      stream.write(DATA, CLOSED_LENGTH, JOURNALED_LENGTH - CLOSED_LENGTH);
      stream.hsync();
      stream.write(DATA, JOURNALED_LENGTH, DATA.length - JOURNALED_LENGTH);
      stream.hsync();
      writer.getClient().closeAllFilesBeingWritten(true);
    }
    return path;
  }

  private void waitUntilBlocked(Path path) throws IOException {
    Polling.waitUntil(
        "a blocked recovery of " + path,
        TIMEOUT,
        () -> fileSystem.isFileClosed(path) || runForceRecovery("/").output().contains(path + ":"));
    assertThat(fileSystem.isFileClosed(path)).as("%s is closed", path).isFalse();
  }

  private static Commands.Result runForceRecovery(String... arguments) {
    List<String> command =
        new ArrayList<>(List.of("admin", "force-recovery", "--dir=" + directory));
    command.addAll(List.of(arguments));
    return LocalCluster.runQjfs(command.toArray(String[]::new));
  }

  private void assertClosesWithLength(Path path, int length) throws IOException {
    Polling.waitUntil("the recovery of " + path, TIMEOUT, () -> fileSystem.isFileClosed(path));
    assertThat(fileSystem.getFileStatus(path).getLen()).isEqualTo(length);
    try (var stream = fileSystem.open(path)) {
      assertThat(stream.readAllBytes()).isEqualTo(Arrays.copyOf(DATA, length));
    }
  }

  private LocatedBlock getLastBlock(Path path) throws IOException {
    return fileSystem.getClient().getLocatedBlocks(path.toString(), 0).getLastLocatedBlock();
  }

  private java.nio.file.Path findReplicaFile(String id, Path path) throws IOException {
    String blockName = getLastBlock(path).getBlock().getBlockName();
    try (var files = Files.walk(cluster.getDataDirectory(id))) {
      return files.filter(file -> file.endsWith(blockName)).findAny().orElseThrow();
    }
  }
}
