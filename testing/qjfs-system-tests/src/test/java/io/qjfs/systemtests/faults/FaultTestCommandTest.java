package io.qjfs.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.faulttests.workload.WorkloadReport;
import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class FaultTestCommandTest {
  @ParameterizedTest(name = "usesSnapshots={0}")
  @ValueSource(booleans = {false, true})
  void keepsEveryPromiseUnderRandomFaults(
      boolean usesSnapshots, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    String output =
        Commands.runCommand(
                List.of(
                    LocalCluster.findQjfsScript().toString(),
                    "fault-test",
                    "--seed=1",
                    "--seconds=15",
                    "--snapshots=" + usesSnapshots,
                    "--json",
                    "--dir=" + directory),
                // Without the options of pom.xml, every class is compiled as in production.
                Map.of(
                    "QJFS_OPTS",
                    "-Xms64m -XX:ActiveProcessorCount="
                        + Runtime.getRuntime().availableProcessors()))
            .getOutputOrThrow();

    WorkloadReport report = JsonMapper.shared().readValue(output, WorkloadReport.class);
    assertThat(report.violations()).isEmpty();
    assertThat(report.standbyReads()).isPositive();
    assertThat(report.checkedSnapshots() > 0).isEqualTo(usesSnapshots);
    assertThat(report.checkedCalls()).isPositive().isEqualTo(report.recordedCalls());
  }
}
