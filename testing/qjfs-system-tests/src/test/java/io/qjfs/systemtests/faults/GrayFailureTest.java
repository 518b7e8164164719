package io.qjfs.systemtests.faults;

import static io.qjfs.harness.ClusterNetwork.CLIENTS;
import static io.qjfs.harness.ClusterNetwork.STORAGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Servers that run and hold their journal connections, but cannot serve well. */
class GrayFailureTest extends SharedClusterFixture {
  @Test
  void serverWithoutStorageNodesIsNotReadyAndHandsOverWhenTheOtherIsBack() {
    cluster.getNetwork().partitionNode(standby, List.of(STORAGE));
    cluster.getProcesses().waitForState(standby, "catching-up");
    Commands.Result status =
        LocalCluster.runQjfs("admin", "status", "--dir=" + cluster.getProcesses().getDirectory());
    assertThat(status.output())
        .contains("Failover would be slow now", "storage nodes report to it");

    cluster.killNodes(List.of(active));
    cluster.getProcesses().waitForState(standby, "active");
    cluster.startNode(active);
    cluster.getProcesses().waitForState(active, "active");
  }

  @Test
  void standbyServesTheClientsThatAreCutFromTheActive() throws IOException {
    long epoch = readStatusField(active, "/namespace/journal/epoch");
    // Unlike the workload, this client bypasses the proxies.
    try (FileSystem directClient = cluster.getProcesses().openFileSystem()) {
      directClient.getFileStatus(new Path("/"));
      cluster.getNetwork().partitionNode(active, List.of(CLIENTS));
      long expectedCount = workload.getReport().acknowledgedChanges() + 2000;
      Polling.waitForCount(
          "forwarded changes",
          TIMEOUT,
          () -> {
            directClient.getFileStatus(new Path("/"));
            return workload.getReport().acknowledgedChanges();
          },
          expectedCount);
      assertThat(readStatusField(active, "/namespace/journal/epoch")).isEqualTo(epoch);
    }
    // No client reaches the active any more.
    cluster.getProcesses().waitForState(standby, "active");
  }

  @Test
  void activeWithDelayedPacketsHandsOver() {
    cluster.getNetwork().delayTraffic(active, Duration.ofMillis(150));
    cluster.getProcesses().waitForState(standby, "active");
    assertThat(cluster.getProcesses().readLog(active)).contains("cause=JOURNAL_ROUND_TRIP");
  }

  @Test
  void restartedStandbyIsReadyOnlyAfterItsReplay() {
    cluster.killNodes(List.of(standby));
    Polling.sleepFor(OBSERVATION_PERIOD);
    long committedTxid = readStatusField(active, "/namespace/appliedTxid");
    cluster.startNode(standby);
    JsonNode firstReadyStatus =
        Polling.waitForValue(
            "a ready standby",
            TIMEOUT,
            () -> probe.getStatus(standby),
            status -> status.path("state").asString().equalsIgnoreCase("standby"));
    assertThat(firstReadyStatus.requiredAt("/namespace/appliedTxid").asLong())
        .isGreaterThanOrEqualTo(committedTxid);
  }
}
