package io.qjfs.bench.scenario;

import io.qjfs.bench.driver.Measurement;
import io.qjfs.bench.workload.LoadSample;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Scenarios that raise the load to the cluster's limit and beyond. */
final class ThroughputScenarios {
  private static final double MAXIMUM_P99_MILLIS = 10;
  private static final double MAXIMUM_LAG_MILLIS = 100;
  private static final int INCREMENTAL_REPORT_INTERVAL_MILLIS = 5;
  private static final double PROBE_SECONDS = 2;
  private static final double SETTLE_SECONDS = 0.5;
  private static final double RECOVERY_SECONDS = 15;
  private static final int BISECTION_STEP_COUNT = 5;
  private static final int MAXIMUM_HOLD_ATTEMPTS = 12;
  private static final double RATE_REDUCTION = 0.9;

  private ThroughputScenarios() {}

  static LoadSample runPipelined(ScenarioRun run) throws IOException {
    return runWithPipelining(run, ThroughputScenarios::searchThroughput);
  }

  static LoadSample runOverload(ScenarioRun run) throws IOException {
    return runWithPipelining(run, ThroughputScenarios::measureOverload);
  }

  private static LoadSample runWithPipelining(ScenarioRun run, Scenario.Body body)
      throws IOException {
    setPipelined(run, true);
    try {
      return body.runScenario(run);
    } finally {
      setPipelined(run, false);
    }
  }

  private static void setPipelined(ScenarioRun run, boolean pipelined) throws IOException {
    run.getLoad().stopLoad();
    run.getLoad().setPipelined(pipelined);
    if (run.getCluster().hasSimulator()) {
      run.getCluster()
          .getSimulator()
          .setIncrementalReportInterval(pipelined ? INCREMENTAL_REPORT_INTERVAL_MILLIS : 0);
    }
  }

  /** Bisects below the saturation rate with short probes, then lowers the rate until it holds. */
  static LoadSample searchThroughput(ScenarioRun run) throws IOException {
    double highRate = measureSaturation(run);
    double lowRate = 0;
    for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
      double rate = (lowRate + highRate) / 2;
      // One disturbed probe must not exclude every higher rate.
      if (IntStream.range(0, 2).anyMatch(_ -> probeRate(run, rate))) {
        lowRate = rate;
      } else {
        highRate = rate;
      }
    }
    double rate = lowRate > 0 ? lowRate : highRate / 2;
    for (int attempt = 0; attempt < MAXIMUM_HOLD_ATTEMPTS; attempt++, rate *= RATE_REDUCTION) {
      Optional<LoadSample> sample = holdRate(run, rate);
      if (sample.isPresent()) {
        return sample.get();
      }
    }
    run.printEvent("No rate above %.0f operations/s held".formatted(rate));
    return new LoadSample(
        run.getSeconds(), new Measurement(), new Measurement(), new Measurement());
  }

  /** Returns the highest closed-loop rate, whatever its latency. */
  private static double measureSaturation(ScenarioRun run) {
    double highestRate = 0;
    int clientCount = run.getLoad().getClientCount();
    for (int concurrency : new int[] {1024, 256, 8192}) {
      int depth = Math.max(1, concurrency / clientCount);
      run.getLoad().stopLoad();
      run.getLoad().startClosedLoop(run.getMix(), depth);
      ScenarioRun.sleepSeconds(SETTLE_SECONDS);
      LoadSample sample = run.measureLoad(Math.min(PROBE_SECONDS, run.getSeconds()));
      printSample(run, "%,d concurrent operations".formatted(depth * clientCount), sample);
      highestRate = Math.max(highestRate, sample.getOperationsPerSecond());
    }
    run.getResult().putFigure("saturationOperationsPerSecond", highestRate);
    return highestRate;
  }

  private static void startRate(ScenarioRun run, double rate) {
    run.getLoad().stopLoad();
    run.getLoad().startOpenLoop(run.getMix(), rate);
    ScenarioRun.sleepSeconds(SETTLE_SECONDS);
  }

  private static boolean probeRate(ScenarioRun run, double rate) {
    startRate(run, rate);
    LoadSample sample = run.measureLoad(Math.min(PROBE_SECONDS, run.getSeconds()));
    printSample(run, "%,.0f operations/s offered".formatted(rate), sample);
    return sample.site().getP99Millis() <= MAXIMUM_P99_MILLIS
        && sample.getOperationsPerSecond() > rate / 2;
  }

  /**
   * Returns the sample if {@code rate} holds for the scenario's duration. Latency counts from when
   * a call was due, so a growing queue fails the latency limit.
   */
  private static Optional<LoadSample> holdRate(ScenarioRun run, double rate) throws IOException {
    boolean measuresLag = run.getCluster().hasAdmin();
    String activeId = measuresLag ? run.findActive() : "";
    String standbyId = measuresLag ? run.findStandby() : "";
    startRate(run, rate);
    var meter = new ResourceMeter(run);
    LoadSample sample = run.measureLoad(0);
    double lagMillis = 0;
    while (sample.seconds() < run.getSeconds()
        && lagMillis < MAXIMUM_LAG_MILLIS
        && canMeetP99(sample, run.getSeconds())) {
      ScenarioRun.sleepSeconds(Math.min(1, run.getSeconds() - sample.seconds()));
      if (measuresLag) {
        lagMillis = Math.max(lagMillis, run.getAdmin().measureLagMillis(activeId, standbyId));
      }
      sample = sample.appendSample(run.getLoad().takeSample());
    }
    sample = sample.appendSample(run.finishLoad());
    printSample(
        run,
        "%,.0f operations/s for %.0f s, standby lag %.0f ms"
            .formatted(rate, sample.seconds(), lagMillis),
        sample);
    if (sample.seconds() < run.getSeconds()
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

  private static LoadSample measureOverload(ScenarioRun run) {
    double saturationRate = measureSaturation(run);
    LoadSample total = run.measureLoad(0);
    List<Map<String, Object>> steps = new ArrayList<>();
    run.getResult().putValue("steps", steps);
    for (double factor : new double[] {1.2, 2, 4}) {
      startRate(run, factor * saturationRate);
      LoadSample sample = run.measureLoad(run.getSeconds());
      printSample(run, "%.1f times the saturation rate offered".formatted(factor), sample);
      steps.add(
          new TreeMap<>(
              Map.of(
                  "loadFactor", factor,
                  "operationsPerSecond", Math.round(sample.getOperationsPerSecond()),
                  "rssBytes", run.getCluster().getRssBytes())));
      total = total.appendSample(sample);
    }
    return total;
  }

  private static void printSample(ScenarioRun run, String description, LoadSample sample) {
    run.printEvent(
        "%s: %,.0f operations/s, p99 %.2f ms"
            .formatted(description, sample.getOperationsPerSecond(), sample.site().getP99Millis()));
  }
}
