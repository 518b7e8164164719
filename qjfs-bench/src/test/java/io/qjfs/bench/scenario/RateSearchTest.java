package io.qjfs.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  @Test
  void findsLimitsAboveAndBelowTheFirstRate() {
    for (double limit : new double[] {250, 610, 999, 1000, 1700}) {
      assertThat(RateSearch.estimateLimit(1000, rate -> rate <= limit))
          .isBetween(0.95 * limit, limit);
    }
  }

  @Test
  void oneSpuriousFailureCostsAtMostOneStep() {
    for (int failingIndex = 0; failingIndex < 6; failingIndex++) {
      var remainingCount = new AtomicInteger(failingIndex);
      assertThat(
              RateSearch.estimateLimit(
                  1000, rate -> remainingCount.getAndDecrement() != 0 && rate <= 800))
          .isBetween(0.85 * 800, 800.0);
    }
  }
}
