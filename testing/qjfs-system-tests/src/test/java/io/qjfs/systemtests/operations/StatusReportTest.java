package io.qjfs.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.admin.Json;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.fs.SafeModeAction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The report during faults that leave some servers healthy. */
@Timeout(600)
class StatusReportTest {
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(10);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void namesEachRestrictionOfService() throws IOException {
    try (LocalCluster cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--data-nodes=1")
            .setConfig("journal.lease-timeout", "2s")
            .setConfig("storage.heartbeat-interval", "1s")
            .setConfig("storage.stale-timeout", "10s")
            .start()) {
      assertThat(waitForReport("Failover is possible now"))
          .containsPattern("Digests +agree")
          .doesNotContain("Safe mode", "stops service");
      try (var fileSystem = cluster.openFileSystem()) {
        fileSystem.setSafeMode(SafeModeAction.ENTER, true);
      }
      waitForReport("Warning: Safe mode is on");

      cluster.killNodes(List.of(cluster.waitForStandby(), "jn1", "dn1"));
      assertThat(waitForReport("Storage nodes without a recent heartbeat: 1"))
          .contains("0 live, 1 silent", "The loss of another journal server stops service")
          .containsPattern("Digests +not compared");

      cluster.killNode("jn2");
      waitForReport("Clients are blocked");
      Polling.sleepFor(OUTAGE_DURATION);
      cluster.startNode("jn2");
      cluster.waitForActive();
      assertThat(
              Json.MAPPER
                  .readTree(getReport("--json"))
                  .at("/failovers/0/phases/detectionMicros")
                  .asLong())
          .as("detectionMicros after the outage")
          .isGreaterThan(OUTAGE_DURATION.toNanos() / 2000);
    }
  }

  private String waitForReport(String text) {
    return Polling.waitForValue(
        text, Duration.ofMinutes(2), () -> getReport("--wait=0"), report -> report.contains(text));
  }

  private String getReport(String option) {
    return LocalCluster.runQjfs("admin", "status", "--dir=" + directory, option).output();
  }
}
