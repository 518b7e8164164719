package io.qjfs.systemtests.datanodes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.BlockIds;
import io.qjfs.common.admin.Json;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rolls the namespace back while an Apache DataNode keeps the replicas of the lost edits. */
@Timeout(300)
class RollbackTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir private java.nio.file.Path directory;
  @AutoClose private LocalCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1", "--namespace-servers=1", "--data-nodes=1")
            .setConfig("storage.heartbeat-interval", "250ms")
            .start();
  }

  @Test
  void forcedClaimDoesNotReuseBlockIds() throws IOException {
    long lostBlockId = writeFile("/lost");
    cluster.killNodes(List.of("ns1", "jn1"));
    cluster.wipeNode("jn1");
    List.of("ns1", "jn1").forEach(cluster::startNode);
    Polling.waitUntil(
        "the forced claim",
        TIMEOUT,
        () ->
            LocalCluster.runQjfs(
                        "admin",
                        "force-claim",
                        "--dir=" + directory,
                        "--id=ns1",
                        "--accept-data-loss")
                    .exitCode()
                == 0);
    try (DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      Polling.waitUntil(
          "a heartbeat of the DataNode", TIMEOUT, () -> fileSystem.getStatus().getRemaining() > 0);
    }

    assertThat(writeFile("/next")).isGreaterThan(lostBlockId);
  }

  @Test
  void restoreDoesNotReuseBlockIdsAndDeletesReplicasFromAfterTheBackup() throws IOException {
    writeFile("/saved");
    String backup =
        LocalCluster.runQjfs(
                "backup", "--dir=" + directory, "--json", "--output=" + directory.resolve("backup"))
            .getOutputOrThrow();
    long lostBlockId = writeFile("/lost");
    cluster.stopAllNodes();
    java.nio.file.Path lostReplica;
    try (var paths = Files.walk(cluster.getDataDirectory("dn1"))) {
      lostReplica =
          paths.filter(path -> path.endsWith("blk_" + lostBlockId)).findAny().orElseThrow();
    }

    List.of("ns1", "jn1").forEach(cluster::wipeNode);
    String backupFile = Json.MAPPER.readTree(backup).get("file").asString();
    LocalCluster.runQjfs("restore", "--dir=" + directory, "--id=ns1", "--id=jn1", backupFile)
        .getOutputOrThrow();
    long clockBlockId = BlockIds.skipLostIds(BlockIds.markRestored(0), System.currentTimeMillis());
    cluster.startAllNodes();

    assertThat(writeFile("/next")).isGreaterThan(lostBlockId).isGreaterThan(clockBlockId);
    try (DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      for (String path : List.of("/saved", "/next")) {
        try (var input = fileSystem.open(new Path(path))) {
          assertThat(input.readAllBytes()).asString(UTF_8).isEqualTo(path);
        }
      }
    }
    Polling.waitUntil(
        "the deletion of " + lostReplica, TIMEOUT, () -> Files.notExists(lostReplica));
  }

  /** Writes a file that contains its own path, and returns its block ID. */
  private long writeFile(String path) throws IOException {
    try (DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      try (var output = fileSystem.create(new Path(path), (short) 1)) {
        output.write(path.getBytes(UTF_8));
      }
      return fileSystem.getClient().getLocatedBlocks(path, 0).get(0).getBlock().getBlockId();
    }
  }
}
