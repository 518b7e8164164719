package io.qjfs.systemtests.operations;

import static io.qjfs.systemtests.operations.StockClientLoad.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.ProgressTimeout;
import io.qjfs.systemtests.TestClusters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbook from three journal servers to five, and to three others, under load. */
@ProgressTimeout(seconds = 600)
class JournalMembersTest {
  @TempDir private Path directory;
  private LocalCluster cluster;
  private Path configFile;

  @Test
  void growsAndShrinksThroughKillsOfTheActive() throws Exception {
    try (LocalCluster started =
            LocalCluster.newBuilder(directory.resolve("cluster"))
                .setConfig("journal.segment-bytes", 1 << 20)
                .setConfig("checkpoint.retained-edits", 0)
                .start();
        var load = new StockClientLoad(started.openFileSystem())) {
      cluster = started;
      configFile = cluster.getDirectory().resolve("qjfs.yaml");
      cluster.waitUntilHealthy();
      assertThat(runQjfs("admin journal remove jn1").errorOutput()).contains("survive no failure");
      TestClusters.listJournalServers(configFile, 1, 5);
      runQjfs("certificates generate").getOutputOrThrow();
      cluster.startNode("jn4");
      cluster.startNode("jn5");
      runQjfs("admin checkpoint").getOutputOrThrow();
      Polling.waitUntil("a reload", TIMEOUT, () -> runQjfs("admin reload").exitCode() == 0);
      cluster.waitForState("jn4", "no-member");
      Polling.waitUntil(
          "a new pause monitor",
          TIMEOUT,
          () -> cluster.readLog("ns1").contains("the journal servers have changed"));
      assertThat(runQjfs("admin status").output()).contains("jn4 is no member of the journal");

      assertThat(changeThroughKill("add jn4", "to=[jn1, jn2, jn3, jn4]"))
          .contains("jn1, jn2, jn3, jn4. Tolerated failures: 1");
      assertThat(runQjfs("admin journal add jn5").getOutputOrThrow()).contains("failures: 2");
      runQjfs("admin status --wait 120").getOutputOrThrow();
      cluster.killNodes(List.of("jn1", "jn2"));
      load.waitForProgress();

      cluster.startNode("jn2");
      changeThroughKill("remove jn1", "to=[jn2, jn3, jn4, jn5]");
      checkMemberCannotLeaveTheFile();
      runQjfs("admin journal remove jn2").getOutputOrThrow();
      cluster.waitForState("jn2", "no-member");
      cluster.killNode("jn2");
      TestClusters.listJournalServers(configFile, 3, 5);
      runQjfs("admin reload").getOutputOrThrow();
      runQjfs("admin status --wait 120").getOutputOrThrow();

      // Only the added servers remain, and the standby starts from an empty disk.
      String standbyId = cluster.waitForStandby();
      cluster.killNodes(List.of("jn3", standbyId));
      cluster.wipeNode(standbyId);
      cluster.startNode(standbyId);
      cluster.waitForStandby();
      cluster.killNode(cluster.waitForActive());
      load.stopAndVerify();
      runQjfs("backup --output " + directory.resolve("backup")).getOutputOrThrow();
    }
  }

  /** Kills the active once it has logged {@code logText}, and returns the command's output. */
  private String changeThroughKill(String arguments, String logText) {
    cluster.waitForStandby();
    String activeId = cluster.waitForActive();
    var command = CompletableFuture.supplyAsync(() -> runQjfs("admin journal " + arguments));
    Polling.waitUntil(
        logText, TIMEOUT, () -> command.isDone() || cluster.readLog(activeId).contains(logText));
    cluster.killJvm(activeId);
    String output = command.join().getOutputOrThrow();
    cluster.startNode(activeId);
    cluster.waitForStandby();
    return output;
  }

  private void checkMemberCannotLeaveTheFile() throws IOException {
    TestClusters.listJournalServers(configFile, 3, 5);
    assertThat(runQjfs("admin reload --id ns1").output()).contains("lacks the member jn2");
    TestClusters.listJournalServers(configFile, 1, 5);
  }

  private Commands.Result runQjfs(String arguments) {
    return LocalCluster.runQjfs(
        Stream.concat(
                Stream.of(arguments.split(" ", -1)),
                Stream.of("--dir", cluster.getDirectory().toString()))
            .toArray(String[]::new));
  }
}
