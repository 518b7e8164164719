package io.qjfs.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  private static final int HOLD_SECONDS = 60;
  private static final double PROBE_LIMIT = 1000;

  /** A system on a simulated clock, in which every rate fails during one disturbance. */
  private static final class SimulatedTrials implements RateSearch.Trials {
    double holdLimit = 800;
    int secondsUntilFailure = 2;
    int disturbanceStartSeconds;
    int disturbanceSeconds;
    int timeSeconds;
    double lastHeldRate;
    int refinementCount;
    double unrefinedRate;

    double runSearch() throws IOException {
      double probedRate = RateSearch.estimateLimit(PROBE_LIMIT, this::probeRate);
      double rate = RateSearch.findHighestRate(this, probedRate, HOLD_SECONDS);
      assertThat(rate).isEqualTo(lastHeldRate);
      return rate;
    }

    @Override
    public boolean probeRate(double rate) {
      int offsetSeconds = timeSeconds++ - disturbanceStartSeconds;
      return rate <= PROBE_LIMIT && (offsetSeconds < 0 || offsetSeconds >= disturbanceSeconds);
    }

    @Override
    public boolean holdRate(double rate, double abortDeadlineSeconds) {
      boolean hasHeld = runAttempt(rate);
      // Only a refinement has no abort deadline.
      if (abortDeadlineSeconds == 0) {
        refinementCount++;
      } else {
        unrefinedRate = lastHeldRate;
      }
      return hasHeld;
    }

    private boolean runAttempt(double rate) {
      for (int second = 1; second <= HOLD_SECONDS; second++) {
        if (!probeRate(rate) || (rate > holdLimit && second == secondsUntilFailure)) {
          return false;
        }
      }
      lastHeldRate = rate;
      return true;
    }

    @Override
    public double getTimeSeconds() {
      return timeSeconds;
    }
  }

  @Test
  void holdsARateCloseToTheLimit() throws IOException {
    var trials = new SimulatedTrials();
    assertThat(trials.runSearch()).isBetween(0.9 * trials.holdLimit, trials.holdLimit);
  }

  @Test
  void holdsARateWheneverADisturbanceStarts() throws IOException {
    for (int startSeconds = 0; startSeconds < 3 * HOLD_SECONDS; startSeconds++) {
      var trials = new SimulatedTrials();
      trials.disturbanceStartSeconds = startSeconds;
      trials.disturbanceSeconds = 15;
      assertThat(trials.runSearch())
          .as("startSeconds=%d", startSeconds)
          .isGreaterThan(trials.holdLimit / 3);
      assertThat(trials.unrefinedRate).isGreaterThan(trials.holdLimit / 3);
      assertThat(trials.timeSeconds).isLessThan(3 * HOLD_SECONDS);
      assertThat(trials.refinementCount).isLessThanOrEqualTo(3);
    }
  }

  @Test
  void findsTheLimitWithinATenthAfterALateFailure() throws IOException {
    for (int limit = 450; limit < 900; limit += 25) {
      var trials = new SimulatedTrials();
      trials.holdLimit = limit;
      trials.secondsUntilFailure = HOLD_SECONDS;
      assertThat(trials.runSearch()).isBetween(0.9 * limit, (double) limit);
      // Two attempts, three refinements and the probes.
      assertThat(trials.getTimeSeconds()).isLessThan(5.5 * HOLD_SECONDS);
    }
  }

  @Test
  void holdsALowRateAfterLateFailures() throws IOException {
    var trials = new SimulatedTrials();
    trials.holdLimit = 150;
    trials.secondsUntilFailure = HOLD_SECONDS;
    assertThat(trials.runSearch()).isPositive();
  }

  @Test
  void endsInBoundedTimeIfNoRateHolds() throws IOException {
    for (int seconds = 1; seconds <= HOLD_SECONDS; seconds++) {
      var trials = new SimulatedTrials();
      trials.holdLimit = 0;
      trials.secondsUntilFailure = seconds;
      assertThat(trials.runSearch()).isZero();
      assertThat(trials.getTimeSeconds()).isLessThan(3.5 * HOLD_SECONDS + 10);
    }
  }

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
