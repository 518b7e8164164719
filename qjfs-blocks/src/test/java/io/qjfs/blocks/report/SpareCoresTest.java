package io.qjfs.blocks.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpareCoresTest {
  private final SpareCores spareCores = new SpareCores(32);

  /** Returns the estimate after 10 s in which every {@code interval}th wake-up is late. */
  private double recordWakeUps(int interval) {
    double cores = 0;
    for (int number = 1; number < 1000; number++) {
      cores = spareCores.recordWakeUp(number % interval == 0 ? 5_000_000 : 100_000);
    }
    return cores;
  }

  @Test
  void followsTheIdleCoresOnlyWhileFewWakeUpsAreLate() {
    spareCores.setIdleCores(12);
    assertThat(recordWakeUps(100)).isEqualTo(12);
    assertThat(recordWakeUps(10)).isLessThan(1);
    assertThat(recordWakeUps(1000)).isEqualTo(12);
    spareCores.setIdleCores(3);
    assertThat(recordWakeUps(1000)).isEqualTo(3);
  }
}
