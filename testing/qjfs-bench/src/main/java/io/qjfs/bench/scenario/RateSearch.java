package io.qjfs.bench.scenario;

import java.io.IOException;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;

/** Chooses the rates to try, so that the highest one that holds is found in bounded time. */
final class RateSearch {
  /** Attempts start for this multiple of the hold duration. */
  private static final double START_PERIOD_FACTOR = 1.5;

  private static final double PROBE_STEP = 0.85;
  private static final int MAXIMUM_PROBE_STEPS = 10;
  private static final int BISECTION_STEP_COUNT = 2;

  /** An attempt's rate, relative to the highest probe or to an attempt that failed at once. */
  private static final double ATTEMPT_STEP = 0.92;

  /** The step while even half the rate fails, which shows a disturbance instead of a limit. */
  private static final double DISTURBED_ATTEMPT_STEP = 0.99;

  private static final double MINIMUM_GAIN = 1.03;

  /** The fraction of the hold duration after which a failure causes a coarse step. */
  private static final double LATE_FAILURE_FRACTION = 0.1;

  /** Attempts that bisect the coarse step above the held rate. */
  private static final int MAXIMUM_REFINEMENT_COUNT = 3;

  private static final double ACCEPTED_RANGE_FACTOR = 1.1;

  /** The system under test. Rates are in operations per second. */
  interface Trials {
    /** Returns whether {@code rate} meets the latency limit for about a second. */
    boolean probeRate(double rate);

    /**
     * Returns whether {@code rate} meets all limits for the hold duration. Until {@link
     * #getTimeSeconds} reaches {@code abortDeadlineSeconds}, it may also fail because that has
     * become unlikely.
     */
    boolean holdRate(double rate, double abortDeadlineSeconds) throws IOException;

    double getTimeSeconds();
  }

  private RateSearch() {}

  /**
   * Returns the highest rate that held, or 0. It takes at most 2.5 times {@code holdSeconds}, plus
   * one more attempt if no rate has held by then, plus the refinements after a late failure.
   */
  static double findHighestRate(Trials trials, double probedRate, double holdSeconds)
      throws IOException {
    double deadlineSeconds = trials.getTimeSeconds() + START_PERIOD_FACTOR * holdSeconds;
    double heldRate = 0;
    NavigableSet<Double> lateFailureRates = new TreeSet<>();
    double rate = ATTEMPT_STEP * probedRate;
    while (trials.getTimeSeconds() < deadlineSeconds && rate > MINIMUM_GAIN * heldRate) {
      double startSeconds = trials.getTimeSeconds();
      if (trials.holdRate(rate, deadlineSeconds)) {
        heldRate = rate;
        rate =
            findHigherRate(
                trials, rate, Math.min(deadlineSeconds, trials.getTimeSeconds() + holdSeconds / 4));
      } else {
        // A late failure leaves time for fewer attempts, so it lowers the rate by up to half more.
        double heldFraction = Math.min(1, (trials.getTimeSeconds() - startSeconds) / holdSeconds);
        boolean isDisturbed = !trials.probeRate(rate / 2);
        if (!isDisturbed && heldFraction > LATE_FAILURE_FRACTION) {
          lateFailureRates.add(rate);
        }
        rate *= Math.pow(0.5, heldFraction) * (isDisturbed ? DISTURBED_ATTEMPT_STEP : ATTEMPT_STEP);
      }
    }
    if (heldRate == 0 && trials.holdRate(rate / 2, deadlineSeconds)) {
      heldRate = rate / 2;
    }
    Double failedRate = lateFailureRates.higher(heldRate);
    return heldRate == 0 || failedRate == null
        ? heldRate
        : refineRate(trials, heldRate, failedRate);
  }

  private static double refineRate(Trials trials, double heldRate, double failedRate)
      throws IOException {
    double lowRate = heldRate;
    double highRate = failedRate;
    for (int count = 0;
        count < MAXIMUM_REFINEMENT_COUNT && highRate > ACCEPTED_RANGE_FACTOR * lowRate;
        count++) {
      double rate = Math.sqrt(lowRate * highRate);
      if (trials.holdRate(rate, 0)) {
        lowRate = rate;
      } else {
        highRate = rate;
      }
    }
    return lowRate;
  }

  /**
   * Returns the rate of the next attempt, or 0 if no probe above {@code heldRate} passes in time.
   * The first probes may have been disturbed, or have run on code that was not compiled.
   */
  private static double findHigherRate(Trials trials, double heldRate, double deadlineSeconds) {
    double rate = heldRate / PROBE_STEP;
    while (trials.getTimeSeconds() < deadlineSeconds) {
      if (trials.probeRate(rate)) {
        return ATTEMPT_STEP * estimateLimit(rate, next -> next <= rate || trials.probeRate(next));
      }
    }
    return 0;
  }

  /**
   * Returns the highest rate that passes {@code probe}, within 5%. It steps from {@code firstRate}
   * and bisects only the last step, so a probe that fails by chance costs at most one step.
   */
  static double estimateLimit(double firstRate, DoublePredicate probe) {
    boolean ascending = probe.test(firstRate);
    double factor = ascending ? 1 / PROBE_STEP : PROBE_STEP;
    int stepCount =
        IntStream.range(1, MAXIMUM_PROBE_STEPS)
            .filter(step -> probe.test(firstRate * Math.pow(factor, step)) != ascending)
            .findFirst()
            .orElse(MAXIMUM_PROBE_STEPS);
    double lowRate = firstRate * Math.pow(factor, ascending ? stepCount - 1 : stepCount);
    double highRate = lowRate / PROBE_STEP;
    for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
      double rate = (lowRate + highRate) / 2;
      if (probe.test(rate)) {
        lowRate = rate;
      } else {
        highRate = rate;
      }
    }
    return lowRate;
  }
}
