package io.qjfs.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.faulttests.faults.FaultCluster;
import io.qjfs.faulttests.workload.Workload;
import io.qjfs.faulttests.workload.WorkloadOptions;
import io.qjfs.faulttests.workload.WorkloadReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** Starts and checks the recorded workload of the named fault tests. */
public final class Workloads {
  /** Two groups of four, each with one stock client. */
  static final int CLIENT_COUNT = 8;

  /**
   * Restores the optimizing compiler, which pom.xml disables, for the classes that share memory
   * without locks: its reorderings expose races.
   */
  public static final Map<String, String> OPTIMIZING_ENVIRONMENT =
      Map.of(
          "QJFS_NAMESPACE_SERVER_OPTS",
          System.getenv().getOrDefault("QJFS_NAMESPACE_SERVER_OPTS", "")
              + " -XX:TieredStopAtLevel=4 -XX:+UnlockDiagnosticVMOptions"
              + " -XX:CompilerDirectivesFile="
              + Path.of("src/test/resources/compiler-directives.json").toAbsolutePath());

  private Workloads() {}

  static FaultCluster startCluster(Path directory, FaultCluster.Topology topology)
      throws IOException {
    return new FaultCluster(directory, topology, OPTIMIZING_ENVIRONMENT);
  }

  static Workload startWorkload(FaultCluster cluster, Duration callDelay) throws IOException {
    Path historyDirectory = cluster.getProcesses().getDirectory().resolve("history");
    var workload =
        new Workload(
            cluster.getEndpoints(),
            new WorkloadOptions(1, 2, 2, callDelay, true, historyDirectory, false));
    workload.waitForChanges(200);
    return workload;
  }

  static void assertRecovery(FaultCluster cluster, Workload workload) throws IOException {
    cluster.removeFaults();
    cluster.waitUntilHealthy();
    workload.waitForChanges(50);
    WorkloadReport report = cluster.finishAndCheck(workload);
    assertThat(report.violations()).isEmpty();
    assertThat(report.failedCalls()).as("failedCalls").isZero();
    assertThat(report.missingLocations()).as("missingLocations").isZero();
    assertThat(report.expiredRepeats()).as("expiredRepeats").isZero();
    assertThat(report.repeatedChanges()).as("repeatedChanges").isPositive();
    assertThat(report.checkedCalls()).as("checkedCalls").isEqualTo(report.recordedCalls());
  }
}
