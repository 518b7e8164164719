package io.qjfs.faulttests.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class WorkloadReportTest {
  @Test
  void blockWithoutALocationFailsTheRun() {
    assertThat(createReport(0).hasPassed()).isTrue();
    assertThat(createReport(1).hasPassed()).isFalse();
  }

  private static WorkloadReport createReport(long missingLocations) {
    return new WorkloadReport(10, 10, 5, 0, 0, 0, 0, 0, 0, missingLocations, 0, 1, 0, List.of());
  }
}
