package io.qjfs.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.qjfs.faulttests.faults.ClusterProbe;
import io.qjfs.faulttests.faults.FaultCluster;
import io.qjfs.faulttests.workload.Workload;
import io.qjfs.harness.DiskFaults;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs a class's tests on one cluster, each under a recorded workload. After each test the faults
 * are removed, and the cluster must become healthy by itself and pass every check.
 */
abstract class SharedClusterFixture {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  static final Duration OBSERVATION_PERIOD = Duration.ofMillis(1500);

  static FaultCluster cluster;
  static ClusterProbe probe;

  Workload workload;
  String active;
  String standby;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {

    cluster =
        Workloads.startCluster(
            directory, new FaultCluster.Topology(3, 2, true, FaultCluster.FREQUENT_CHECKPOINTS));
    probe = cluster.getProbe();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startWorkload() throws IOException {
    workload = Workloads.startWorkload(cluster, Duration.ZERO);
    ClusterProbe.Roles roles = cluster.waitUntilHealthy();
    active = roles.activeId();
    standby = roles.standbyIds().getFirst();
  }

  @AfterEach
  void checkRecovery() throws IOException {
    try (Workload current = workload) {
      Workloads.assertRecovery(cluster, current);
    }
  }

  static void setDiskFaults(List<String> ids, Duration syncDelay, int syncError, int writeError) {
    assumeTrue(cluster.hasDiskFaults(), "Disk faults need a C compiler");
    ids.forEach(id -> cluster.setDiskFaults(id, syncDelay, syncError, writeError));
  }

  static void delaySyncs(List<String> ids, Duration delay) {
    setDiskFaults(ids, delay, DiskFaults.NO_ERROR, DiskFaults.NO_ERROR);
  }

  static Path getDataDirectory(String id) {
    return cluster.getProcesses().getDataDirectory(id);
  }

  /** Returns a number from a server's status, once the server reports it. */
  static long readStatusField(String id, String pointer) {
    return Polling.waitForValue(
        id + pointer, TIMEOUT, () -> probe.getStatus(id).requiredAt(pointer).asLong(), _ -> true);
  }

  void assertNoChangeIsAcknowledged(long sinceNanos) {
    Polling.sleepFor(OBSERVATION_PERIOD);
    assertThat(workload.hasAcknowledgedChangeSince(sinceNanos))
        .as("a change was acknowledged")
        .isFalse();
  }

  /** For a condition that needs edits. The timeout runs from the last of 20,000 more changes. */
  void waitUnderLoad(String description, Callable<Boolean> condition) {
    long maxCount = workload.getReport().acknowledgedChanges() + 20_000;
    Polling.waitForCount(
        description,
        TIMEOUT,
        () ->
            condition.call()
                ? Long.MAX_VALUE
                : Math.min(workload.getReport().acknowledgedChanges(), maxCount),
        Long.MAX_VALUE);
  }
}
