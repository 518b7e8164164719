package io.qjfs.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.qjfs.bench.scenario.Scenario;
import io.qjfs.harness.TopologyOptions;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteModel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskBudgetTest {
  private static final SiteModel FULL_SITE = new SiteModel(1, 1, SiteAge.AGED);
  private static final long GIGABYTE = 1_000_000_000;
  private static final Path DIRECTORY = Path.of("/cluster");

  @Test
  void mainJobFitsIn70GigabytesIfNoCheckpointIsWrittenEarly() throws IOException {
    DiskBudget budget = estimateBudget(Scenario.FAILOVER_KILL, 15_000_000);

    assertThat(budget.selectOverrides(70 * GIGABYTE, DIRECTORY))
        .containsExactly("checkpoint.retained-edits=20000000");
    assertThat(budget.selectOverrides(200 * GIGABYTE, DIRECTORY)).isEmpty();
    assertThatIOException()
        .isThrownBy(() -> budget.selectOverrides(40 * GIGABYTE, DIRECTORY))
        .withMessageContaining("/cluster has 40.0 GB free");
  }

  @Test
  void newCheckpointNeedsRoomForEveryCopy() {
    assertThat(
            List.of(
                estimateBudget(Scenario.HEAVY_OPERATIONS, 0),
                estimateBudget(Scenario.STEADY, 20_000_000)))
        .allSatisfy(budget -> assertThat(budget.getRequiredBytes()).isGreaterThan(100 * GIGABYTE));
  }

  private static DiskBudget estimateBudget(Scenario scenario, long editCount) {
    return DiskBudget.estimateBudget(
        FULL_SITE, new TopologyOptions(), List.of(scenario), editCount);
  }
}
