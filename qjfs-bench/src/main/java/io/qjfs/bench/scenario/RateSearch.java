package io.qjfs.bench.scenario;

import static io.qjfs.bench.scenario.ThroughputScenarios.printSample;
import static io.qjfs.bench.scenario.ThroughputScenarios.startRate;

import io.qjfs.bench.driver.Measurement;
import io.qjfs.bench.workload.LoadSample;
import java.io.IOException;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleConsumer;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;

/** Finds the highest open-loop rate that holds within the limits of latency and standby lag. */
final class RateSearch {
  private static final double MAXIMUM_P99_MILLIS = 10;
  private static final double MAXIMUM_LAG_MILLIS = 100;
  private static final double PROBE_SECONDS = 0.7;
  private static final double RECOVERY_SECONDS = 15;

  /** The open loop sends larger batches than the closed loop, so it can exceed its rate. */
  private static final double FIRST_PROBE_FACTOR = 1.1;

  private static final double PROBE_STEP = 0.85;
  private static final int MAXIMUM_PROBE_STEPS = 10;
  private static final int BISECTION_STEP_COUNT = 2;

  /** The rates of successive hold attempts, relative to the highest probe that passed. */
  private static final List<Double> HOLD_FACTORS =
      List.of(0.95, 0.89, 0.82, 0.74, 0.65, 0.55, 0.45, 0.35, 0.25, 0.15);

  private RateSearch() {}

  /** Estimates the limit with short probes, then lowers the rate until it holds. */
  static LoadSample findHighestRate(ScenarioRun run) throws IOException {
    double saturationRate = ThroughputScenarios.findSaturation(run).operationsPerSecond();
    if (saturationRate == 0) {
      throw new IllegalStateException("No operation succeeded in the closed loop");
    }
    var servedRates = new DoubleSummaryStatistics();
    servedRates.accept(saturationRate);
    double probedRate =
        estimateLimit(
            FIRST_PROBE_FACTOR * saturationRate, rate -> probeRate(run, rate, servedRates));
    run.getResult().putFigure("saturationOperationsPerSecond", servedRates.getMax());
    run.getResult().putFigure("probedOperationsPerSecond", probedRate);
    for (double factor : HOLD_FACTORS) {
      Optional<LoadSample> sample = holdRate(run, factor * probedRate);
      if (sample.isPresent()) {
        return sample.get();
      }
    }
    run.printEvent("No rate held");
    return new LoadSample(
        run.getSeconds(), new Measurement(), new Measurement(), new Measurement());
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

  private static boolean probeRate(ScenarioRun run, double rate, DoubleConsumer servedRates) {
    startRate(run, rate);
    LoadSample sample = run.measureLoad(Math.min(PROBE_SECONDS, run.getSeconds()));
    printSample(run, "%,.0f operations/s offered".formatted(rate), sample);
    servedRates.accept(sample.getOperationsPerSecond());
    return sample.site().getP99Millis() <= MAXIMUM_P99_MILLIS
        && sample.getOperationsPerSecond() > rate / 2;
  }

  /**
   * Returns the sample if {@code rate} holds for the scenario's duration. Latency counts from when
   * a call was due, so a growing queue fails the latency limit.
   */
  private static Optional<LoadSample> holdRate(ScenarioRun run, double rate) throws IOException {
    boolean measuresLag = run.getCluster().hasAdmin();
    run.getLoad().stopLoad();
    String activeId = measuresLag ? run.findActive() : "";
    String standbyId = measuresLag ? run.findStandby() : "";
    if (measuresLag) {
      // The lag that an earlier, higher rate has left must not count against this one.
      run.getAdmin().measureLagMillis(activeId, standbyId);
    }
    startRate(run, rate);
    var meter = new ResourceMeter(run);
    LoadSample sample = run.measureLoad(0);
    List<Long> p99MillisBySecond = new ArrayList<>();
    double lagMillis = 0;
    while (sample.seconds() < run.getSeconds()
        && lagMillis < MAXIMUM_LAG_MILLIS
        && canMeetP99(sample, run.getSeconds())) {
      ScenarioRun.sleepSeconds(Math.min(1, run.getSeconds() - sample.seconds()));
      if (measuresLag) {
        lagMillis = Math.max(lagMillis, run.getAdmin().measureLagMillis(activeId, standbyId));
      }
      LoadSample period = run.getLoad().takeSample();
      p99MillisBySecond.add(Math.round(period.site().getP99Millis()));
      sample = sample.appendSample(period);
    }
    boolean finished = sample.seconds() >= run.getSeconds();
    sample = sample.appendSample(run.finishLoad());
    run.printEvent("p99 of each second, ms: " + p99MillisBySecond);
    printSample(
        run,
        "%,.0f operations/s for %.0f s, standby lag %.0f ms"
            .formatted(rate, sample.seconds(), lagMillis),
        sample);
    if (!finished
        || lagMillis >= MAXIMUM_LAG_MILLIS
        || sample.site().getP99Millis() > MAXIMUM_P99_MILLIS) {
      return Optional.empty();
    }
    meter.putFigures(sample, run.getResult());
    if (measuresLag) {
      run.getResult().putFigure("maximumStandbyLagMs", lagMillis);
    }
    return Optional.of(sample);
  }

  /** Returns false once the slow calls exceed 1% even if none follows for RECOVERY_SECONDS. */
  private static boolean canMeetP99(LoadSample sample, double totalSeconds) {
    double percentile =
        100 - Math.min(totalSeconds, sample.seconds() + RECOVERY_SECONDS) / sample.seconds();
    return percentile <= 0
        || sample.site().getLatencies(_ -> true).getValueAtPercentile(percentile)
            <= MAXIMUM_P99_MILLIS * 1e3;
  }
}
