package io.qjfs.systemtests.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.TestClusters;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The warm-up and the address space holder fail with a warning only, so this reads the logs. */
class WarmUpTest {
  @Test
  void standbyWarmsUpWithoutTraceAndReceivesNoHandoverBeforeItIsReady(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster =
        TestClusters.newBuilder(directory)
            .addArguments("--journal-servers=1", "--generate-scale", "0.0005")
            .start()) {
      String activeId = cluster.waitForActive();
      String standbyId = cluster.waitForStandby();
      Polling.waitUntil(
          "the warm-up has ended",
          Duration.ofMinutes(2),
          () -> cluster.readLog(standbyId).contains("Ended the warm-up"));
      assertThat(cluster.readLog(standbyId))
          .containsPattern("callCount=\\d{4}")
          .doesNotContain("ERROR", "warm-up-", "VoterState");

      Matcher holder =
          Pattern.compile("address space holders: pids=\\[(\\d+)")
              .matcher(cluster.readLog(activeId));
      assertThat(holder.find()).isTrue();
      Path holderExecutable = Path.of("/proc", holder.group(1), "exe");
      assertThat(holderExecutable).exists();
      cluster.killNode(activeId);
      Polling.waitUntil(
          "the holder has released the memory",
          Duration.ofSeconds(30),
          () -> !Files.exists(holderExecutable));

      FileSystem fileSystem = cluster.openFileSystem();
      assertThat(fileSystem.exists(new org.apache.hadoop.fs.Path("/warm-up"))).isFalse();
      assertThat(cluster.readLog(standbyId)).doesNotContain("Active[epoch=9]");
      Polling.waitUntil(
          "the client phases are logged",
          Duration.ofSeconds(30),
          () -> cluster.readLog(standbyId).contains("reconnectionMicros="));

      cluster.killNode("storage");
      // Until a node's heartbeat is overdue, a starting server copies its locations from the
      // active.
      Polling.sleepFor(Duration.ofSeconds(8));
      cluster.startNode(activeId);
      String configFile = cluster.getDirectory().resolve("qjfs.yaml").toString();
      Polling.waitUntil(
          "a handover is refused for lack of block reports",
          Duration.ofMinutes(2),
          () -> {
            Commands.Result result =
                LocalCluster.runQjfs("admin", "failover", "--config", configFile);
            assertThat(result.exitCode()).isNotZero();
            return result.toString().contains("waiting for block reports");
          });
    }
  }
}
