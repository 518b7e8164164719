package io.qjfs.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.PrivateFiles;
import io.qjfs.common.admin.Json;
import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.ProgressTimeout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Forces claims after jn1 and jn2 have lost their disks. The steps share one cluster. */
@ProgressTimeout(seconds = 600)
class ForcedClaimTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir private Path directory;
  @AutoClose private LocalCluster cluster;

  @Test
  void continuesFromTheBestCopyAndKeepsWhatItReplaces() throws IOException {
    cluster = LocalCluster.newBuilder(directory).addArguments("--storage-nodes=0").start();
    adoptTheOnlyLog();
    adoptTheOnlyCheckpoint();
    rollBackExcludedServers();
  }

  @Test
  void needsNoExcludedServerBeforeTheSecondCheckpoint() throws IOException {
    cluster = LocalCluster.newBuilder(directory).addArguments("--storage-nodes=0").start();
    cluster.killNode("jn2");
    createDirectory("in-log");
    cluster.stopAllNodes();
    cluster.wipeNode("jn2");
    List.of("jn1", "jn2", "ns1").forEach(cluster::startNode);
    forceClaim("--exclude=jn3,ns2");
    assertThat(listRoot()).contains("in-log");
  }

  private void adoptTheOnlyLog() throws IOException {
    cluster.killNode("jn1");
    createDirectory("in-log");
    loseMajority();
    List.of("jn1", "jn2", "jn3", "ns1", "ns2").forEach(cluster::startNode);
    forceClaim();
    assertThat(listRoot()).contains("in-log");
  }

  private void adoptTheOnlyCheckpoint() throws IOException {
    createDirectoryWithoutNs1("in-checkpoint");
    loseMajority();
    PrivateFiles.deleteTree(cluster.getDataDirectory("jn3").resolve("journal"));
    List.of("jn1", "jn2", "jn3", "ns1").forEach(cluster::startNode);
    forceClaim("--exclude=ns2");
    assertThat(listRoot()).contains("in-checkpoint");
    cluster.startNode("ns2");
  }

  private void rollBackExcludedServers() throws IOException {
    String lostCheckpointName = createDirectoryWithoutNs1("lost");
    loseMajority();
    List.of("jn1", "jn2", "ns1").forEach(cluster::startNode);
    forceClaim("--exclude=jn3,ns2");
    createDirectory("new");
    List.of("jn3", "ns2").forEach(cluster::startNode);
    cluster.waitUntilHealthy();
    cluster.killNodes(List.of("ns1", "jn1"));

    assertThat(listRoot()).contains("in-log", "in-checkpoint", "new").doesNotContain("lost");
    assertThat(cluster.getDataDirectory("jn3").resolve("journal"))
        .isDirectoryContaining("glob:**/before-rollback-*");
    assertThat(cluster.getDataDirectory("ns2").resolve("checkpoints"))
        .isDirectoryContaining("glob:**/before-rollback-*-" + lostCheckpointName);
  }

  /** Returns the name of a checkpoint with the directory, which ns2 and jn3 then hold. */
  private String createDirectoryWithoutNs1(String name) throws IOException {
    cluster.waitUntilHealthy();
    runAdminCommand("checkpoint", "--id=ns1").getOutputOrThrow();
    cluster.killNode("ns1");
    createDirectory(name);
    String checkpoint = runAdminCommand("checkpoint", "--id=ns2", "--json").getOutputOrThrow();
    String fileName = "checkpoint-" + Json.MAPPER.readTree(checkpoint).get("txid").asLong();
    Path copy = cluster.getDataDirectory("jn3").resolve("checkpoints", fileName);
    Polling.waitUntil("the copy " + copy, TIMEOUT, () -> Files.exists(copy));
    return fileName;
  }

  private void loseMajority() {
    cluster.stopAllNodes();
    List.of("jn1", "jn2").forEach(cluster::wipeNode);
  }

  private void forceClaim(String... options) {
    String[] arguments =
        Stream.concat(Stream.of("--id=ns1", "--accept-data-loss"), Stream.of(options))
            .toArray(String[]::new);
    Polling.waitForValue(
        "the forced claim",
        TIMEOUT,
        () -> runAdminCommand("force-claim", arguments),
        result -> result.exitCode() == 0);
    assertThat(cluster.waitForActive()).isEqualTo("ns1");
  }

  private Commands.Result runAdminCommand(String command, String... options) {
    return LocalCluster.runQjfs(
        Stream.concat(Stream.of("admin", command, "--dir=" + directory), Stream.of(options))
            .toArray(String[]::new));
  }

  private void createDirectory(String name) throws IOException {
    try (FileSystem fileSystem = cluster.openFileSystem()) {
      fileSystem.mkdirs(new org.apache.hadoop.fs.Path("/" + name));
    }
  }

  private List<String> listRoot() throws IOException {
    try (FileSystem fileSystem = cluster.openFileSystem()) {
      return Stream.of(fileSystem.listStatus(new org.apache.hadoop.fs.Path("/")))
          .map(status -> status.getPath().getName())
          .toList();
    }
  }
}
