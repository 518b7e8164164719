package io.qjfs.systemtests.operations;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.admin.Json;
import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class BackupTest {
  @TempDir private Path directory;
  @AutoClose private LocalCluster cluster;

  @Test
  void refusesASourceThatLacksAcknowledgedChanges() throws IOException {
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--storage-nodes=0", "--journal-servers=1")
            .start();
    cluster.killNode("ns2");
    try (FileSystem fileSystem = cluster.openFileSystem()) {
      fileSystem.mkdirs(new org.apache.hadoop.fs.Path("/acknowledged"));
    }
    long currentTxid = getTxid(runBackup("--id=ns1"));
    cluster.killNode("jn1");
    cluster.startNode("ns2");
    Commands.Result stale =
        Polling.waitForValue(
            "a stale backup",
            Duration.ofMinutes(2),
            () -> runBackup("--id=ns2", "--accept-stale"),
            result -> result.exitCode() == 0);
    assertThat(getTxid(stale)).isLessThan(currentTxid);

    assertThatThrownBy(() -> runBackup("--id=ns2").getOutputOrThrow())
        .hasMessageContaining("may lack acknowledged changes");
  }

  /** From such an active's side of a partition, a successor's changes are invisible. */
  @Test
  void refusesAnActiveThatNoJournalMajorityConfirms() {
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--storage-nodes=0", "--journal-servers=1", "--namespace-servers=1")
            .setConfig("journal.lease-timeout", "15s")
            .start();
    cluster.killNode("jn1");

    assertThatThrownBy(() -> runBackup("--id=ns1").getOutputOrThrow())
        .hasMessageContaining("may lack acknowledged changes");
  }

  @Test
  void waitsForAnotherBackupAndKeepsItsUnfinishedFile() throws Exception {
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--storage-nodes=0", "--journal-servers=1", "--namespace-servers=1")
            .start();
    Path saved =
        Path.of(Json.MAPPER.readTree(runBackup().getOutputOrThrow()).get("file").asString());
    Path unfinished = Files.createFile(saved.resolveSibling("checkpoint-1.2.tmp"));
    Process backup;
    try (FileChannel channel = FileChannel.open(saved.resolveSibling(".lock"), CREATE, WRITE);
        FileLock _ = channel.lock()) {
      backup =
          new ProcessBuilder(
                  LocalCluster.findQjfsScript().toString(),
                  "backup",
                  "--dir=" + directory,
                  "--output=" + directory.resolve("backup"))
              .start();
      boolean isWaiting =
          backup.errorReader().lines().anyMatch(line -> line.contains("another backup"));

      assertThat(unfinished).exists();
      assertThat(isWaiting).isTrue();
    }
    assertThat(backup.waitFor()).isZero();
    assertThat(unfinished).doesNotExist();
  }

  private static long getTxid(Commands.Result backup) {
    return Json.MAPPER.readTree(backup.getOutputOrThrow()).at("/checkpoint/txid").asLong();
  }

  private Commands.Result runBackup(String... options) {
    return LocalCluster.runQjfs(
        Stream.concat(
                Stream.of(
                    "backup",
                    "--json",
                    "--dir=" + directory,
                    "--output=" + directory.resolve("backup")),
                Stream.of(options))
            .toArray(String[]::new));
  }
}
