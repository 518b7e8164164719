package io.qjfs.systemtests.datanodes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.admin.Json;
import io.qjfs.faulttests.workload.TreeImage;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicy;
import org.apache.hadoop.io.erasurecode.ECSchema;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rolls the namespace back while an Apache DataNode keeps the replicas of the lost edits. */
@Timeout(400)
class RollbackTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Path OPEN_PATH = new Path("/open");
  private static final List<String> SERVER_IDS = List.of("ns1", "jn1");

  /** One DataNode suffices for its data block. */
  private static final ErasureCodingPolicy POLICY =
      new ErasureCodingPolicy(new ECSchema("rs", 1, 1), 1024);

  @TempDir private java.nio.file.Path directory;
  @AutoClose private LocalCluster cluster;

  private record FileIds(long inodeId, long blockId) {}

  @BeforeEach
  void startCluster() {
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1", "--namespace-servers=1", "--data-nodes=1")
            .setConfig("storage.heartbeat-interval", "250ms")
            .start();
  }

  @Test
  void forcedClaimRepeatsNoIdAndRecoversAFileWithALostAppend() throws IOException {
    appendAfterBackup();
    FileIds lost = writeFile("/lost");
    cluster.killNodes(SERVER_IDS);
    cluster.wipeNode("jn1");
    SERVER_IDS.forEach(cluster::startNode);
    forceClaim();

    FileIds next = writeFile("/next");
    assertThat(next.blockId()).isGreaterThan(lost.blockId());
    assertThat(next.inodeId()).isGreaterThan(lost.inodeId());
    recoverOpenFile();
  }

  @Test
  void forcedClaimMakesAStateThatIsInNoLogDurable() throws IOException {
    writeFile("/applied");
    cluster.killNode("jn1");
    cluster.wipeNode("jn1");
    cluster.startNode("jn1");
    forceClaim();
    cluster.waitForActive();
    cluster.killNode("ns1");
    cluster.startNode("ns1");
    cluster.waitForActive();
    assertThat(readFile(new Path("/applied"))).isEqualTo("/applied");
  }

  @Test
  void restoringOneBackupTwiceRepeatsNoIdAndDeletesLaterReplicas() throws IOException {
    writeFile("/saved");
    try (DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      fileSystem.addErasureCodingPolicies(new ErasureCodingPolicy[] {POLICY});
      fileSystem.enableErasureCodingPolicy(POLICY.getName());
      fileSystem.mkdirs(new Path("/striped"));
      fileSystem.setErasureCodingPolicy(new Path("/striped"), POLICY.getName());
    }
    writeFile("/striped/saved");
    String backupFile = appendAfterBackup();
    List<FileIds> allocated = new ArrayList<>(List.of(writeFile("/lost0")));
    List<Long> groupIds = new ArrayList<>(List.of(writeFile("/striped/lost0").blockId()));
    for (int restoreCount = 1; restoreCount <= 2; restoreCount++) {
      cluster.killNodes(List.of("ns1", "jn1", "dn1"));
      java.nio.file.Path lostReplica = findReplica(allocated.getLast().blockId());
      java.nio.file.Path lostInternalBlock = findReplica(groupIds.getLast());
      restoreBackup(backupFile);

      // A replica is deleted only once a higher block ID has been allocated.
      Polling.waitUntil(
          "the deletion of " + lostReplica,
          TIMEOUT,
          () ->
              writeFile("/probe").blockId() > allocated.getLast().blockId()
                  && Files.notExists(lostReplica)
                  && Files.notExists(lostInternalBlock));
      String path = "/lost" + restoreCount;
      allocated.add(writeFile(path));
      assertThat(readFile(new Path(path))).isEqualTo(path);
      assertThat(readFile(new Path("/saved"))).isEqualTo("/saved");
      groupIds.add(writeFile("/striped" + path).blockId());
      assertThat(readFile(new Path("/striped/saved"))).isEqualTo("/striped/saved");
      recoverOpenFile();
    }
    assertThat(groupIds).allMatch(id -> id < 0).isSorted().doesNotHaveDuplicates();
    assertThat(allocated).extracting(FileIds::blockId).isSorted().doesNotHaveDuplicates();
    assertThat(allocated).extracting(FileIds::inodeId).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void restoreRemovesLostAppendsAndRefusesRewrittenReplicas() throws IOException {
    List<String> appendedPaths = List.of("/closed-append", "/open-append");
    var rewrittenPath = new Path("/rewritten");
    for (String path : appendedPaths) {
      writeFile(path);
    }
    writeFile(rewrittenPath.toString());
    String backupFile = createBackup();
    try (DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      fileSystem.truncate(rewrittenPath, 1);
      Polling.waitUntil("the truncation", TIMEOUT, () -> fileSystem.isFileClosed(rewrittenPath));
      appendAndSync(fileSystem, rewrittenPath).close();
      appendAndSync(fileSystem, new Path("/closed-append")).close();
      appendAndSync(fileSystem, new Path("/open-append"));
      fileSystem.getClient().closeAllFilesBeingWritten(true);
    }

    restoreBackup(backupFile);

    try (DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      Polling.waitUntil("the repair", TIMEOUT, () -> fileSystem.getMissingBlocksCount() == 1);
      for (String path : appendedPaths) {
        Polling.waitUntil("the truncation", TIMEOUT, () -> fileSystem.isFileClosed(new Path(path)));
        long blockId =
            fileSystem.getClient().getLocatedBlocks(path, 0).get(0).getBlock().getBlockId();
        assertThat(findReplica(blockId)).hasContent(path);
        assertThat(readFile(new Path(path))).isEqualTo(path);
      }
      assertThat(fileSystem.getFileBlockLocations(rewrittenPath, 0, 1)[0].getHosts()).isEmpty();
    }
  }

  @Test
  void restoreKeepsSnapshotsWhateverHappensToTheirFiles() throws IOException {
    List<String> paths = List.of("/deleted-before", "/deleted-after", "/appended", "/truncated");
    for (String path : paths) {
      writeFile(path);
    }
    String backupFile;
    TreeImage expected;
    try (DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      expected = TreeImage.readTree(fileSystem.getClient().getNamenode(), "");
      fileSystem.allowSnapshot(new Path("/"));
      fileSystem.createSnapshot(new Path("/"), "saved");
      fileSystem.delete(new Path("/deleted-before"), false);
      backupFile = createBackup();
      fileSystem.delete(new Path("/deleted-after"), false);
      appendAndSync(fileSystem, new Path("/appended")).close();
      var truncatedPath = new Path("/truncated");
      fileSystem.truncate(truncatedPath, 1);
      Polling.waitUntil("the truncation", TIMEOUT, () -> fileSystem.isFileClosed(truncatedPath));
    }

    restoreBackup(backupFile);

    try (DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      for (String path : paths) {
        assertThat(readFile(new Path("/.snapshot/saved" + path))).isEqualTo(path);
      }
      assertThat(TreeImage.readTree(fileSystem.getClient().getNamenode(), "/.snapshot/saved"))
          .isEqualTo(expected);
      assertThat(readFile(new Path("/truncated"))).isEqualTo("/truncated");
    }
  }

  private static FSDataOutputStream appendAndSync(DistributedFileSystem fileSystem, Path path)
      throws IOException {
    FSDataOutputStream output = fileSystem.append(path);
    output.write(" written after the backup".getBytes(UTF_8));
    output.hsync();
    return output;
  }

  /**
   * Returns a backup in which the file is open. Its replica then gets more bytes and higher stamps.
   */
  private String appendAfterBackup() throws IOException {
    String backup;
    try (DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      try (FSDataOutputStream output = fileSystem.create(OPEN_PATH, (short) 1)) {
        output.write("saved".getBytes(UTF_8));
        output.hsync();
        backup = createBackup();
      }
      for (String suffix : List.of(" first", " second")) {
        try (FSDataOutputStream output = fileSystem.append(OPEN_PATH)) {
          output.write(suffix.getBytes(UTF_8));
        }
      }
    }
    return backup;
  }

  private void restoreBackup(String backupFile) {
    cluster.stopAllNodes();
    SERVER_IDS.forEach(cluster::wipeNode);
    LocalCluster.runQjfs("restore", "--dir=" + directory, "--id=ns1", "--id=jn1", backupFile)
        .getOutputOrThrow();
    cluster.startAllNodes();
  }

  private String createBackup() {
    String backup =
        LocalCluster.runQjfs(
                "backup", "--dir=" + directory, "--json", "--output=" + directory.resolve("backup"))
            .getOutputOrThrow();
    return Json.MAPPER.readTree(backup).get("file").asString();
  }

  private void recoverOpenFile() throws IOException {
    try (DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      assertThat(fileSystem.recoverLease(OPEN_PATH)).isFalse();
      Polling.waitUntil("the lease recovery", TIMEOUT, () -> fileSystem.isFileClosed(OPEN_PATH));
    }
    assertThat(readFile(OPEN_PATH)).isEqualTo("saved first second");
    assertThat(cluster.readLog("dn1")).doesNotContain(">= recoveryId");
  }

  private void forceClaim() {
    Polling.waitForValue(
        "the forced claim",
        TIMEOUT,
        () ->
            LocalCluster.runQjfs(
                "admin", "force-claim", "--dir=" + directory, "--id=ns1", "--accept-data-loss"),
        result -> result.exitCode() == 0);
  }

  private java.nio.file.Path findReplica(long blockId) throws IOException {
    try (var paths = Files.walk(cluster.getDataDirectory("dn1"))) {
      return paths.filter(path -> path.endsWith("blk_" + blockId)).findAny().orElseThrow();
    }
  }

  private String readFile(Path path) throws IOException {
    try (DistributedFileSystem fileSystem = cluster.openFileSystem();
        var input = fileSystem.open(path)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  /** Writes a file that contains its own path. */
  private FileIds writeFile(String path) throws IOException {
    try (DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      Polling.waitUntil(
          "a heartbeat of the DataNode", TIMEOUT, () -> fileSystem.getStatus().getRemaining() > 0);
      try (var output = fileSystem.create(new Path(path), (short) 1)) {
        output.write(path.getBytes(UTF_8));
      }
      return new FileIds(
          fileSystem.getClient().getFileInfo(path).getFileId(),
          fileSystem.getClient().getLocatedBlocks(path, 0).get(0).getBlock().getBlockId());
    }
  }
}
