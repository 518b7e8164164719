package io.qjfs.bench.scenario;

import static io.qjfs.bench.report.ScenarioResult.roundFigure;
import static io.qjfs.bench.scenario.ThroughputScenarios.printSample;
import static io.qjfs.bench.scenario.ThroughputScenarios.startRate;

import io.qjfs.bench.driver.Measurement;
import io.qjfs.bench.workload.LoadSample;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Offers the rates of a {@link RateSearch}, and checks the limits of latency and standby lag. */
final class RateTrials implements RateSearch.Trials {
  private static final double MAXIMUM_P99_MILLIS = 10;
  private static final double MAXIMUM_LAG_MILLIS = 100;
  private static final double PROBE_SECONDS = 0.7;

  /** Probes start below saturation, because an overload leaves work that slows the next probe. */
  private static final double FIRST_PROBE_FACTOR = 0.5;

  private final ScenarioRun run;
  private final long startNanos = System.nanoTime();
  private final List<Map<String, Object>> failedAttempts = new ArrayList<>();
  private double highestServedRate;
  private double highestProbedRate;
  private LoadSample heldSample;

  private RateTrials(ScenarioRun run, double saturationRate) {
    this.run = run;
    highestServedRate = saturationRate;
    heldSample = new LoadSample(run.getSeconds(), new Measurement());
  }

  /** Returns the calls of the highest rate that held, or no calls if none held. */
  static LoadSample runSearch(ScenarioRun run) throws IOException {
    double saturationRate = ThroughputScenarios.findSaturation(run).operationsPerSecond();
    if (saturationRate == 0) {
      throw new IllegalStateException("No operation succeeded in the closed loop");
    }
    var trials = new RateTrials(run, saturationRate);
    trials.drainBacklog();
    double probedRate =
        RateSearch.estimateLimit(FIRST_PROBE_FACTOR * saturationRate, trials::probeRate);
    if (RateSearch.findHighestRate(trials, probedRate, run.getSeconds()) == 0) {
      run.printEvent("No rate held");
    }
    run.getResult().putFigure("saturationOperationsPerSecond", trials.highestServedRate);
    run.getResult().putFigure("probedOperationsPerSecond", trials.highestProbedRate);
    run.getResult().putValue("failedAttempts", trials.failedAttempts);
    return trials.heldSample;
  }

  @Override
  public double getTimeSeconds() {
    return ScenarioRun.getSecondsSince(startNanos);
  }

  @Override
  public boolean probeRate(double rate) {
    startRate(run, rate);
    LoadSample sample = run.measureLoad(Math.min(PROBE_SECONDS, run.getSeconds()));
    printSample(run, "%,.0f operations/s offered".formatted(rate), sample);
    highestServedRate = Math.max(highestServedRate, sample.getOperationsPerSecond());
    if (sample.site().getP99Millis() > MAXIMUM_P99_MILLIS
        || sample.getOperationsPerSecond() <= rate / 2) {
      return false;
    }
    highestProbedRate = Math.max(highestProbedRate, rate);
    return true;
  }

  /** Latency counts from when a call was due, so a growing queue fails the latency limit. */
  @Override
  public boolean holdRate(double rate, double abortDeadlineSeconds) throws IOException {
    boolean measuresLag = run.getCluster().hasAdmin();
    drainBacklog();
    String activeId = measuresLag ? run.findActive() : "";
    String standbyId = measuresLag ? run.findStandby() : "";
    startRate(run, rate);
    var meter = new ResourceMeter(run);
    LoadSample sample = run.measureLoad(0);
    List<Long> p99MillisBySecond = new ArrayList<>();
    double lagMillis = 0;
    while (sample.seconds() < run.getSeconds()
        && lagMillis < MAXIMUM_LAG_MILLIS
        && canMeetP99(sample, getTimeSeconds() < abortDeadlineSeconds)) {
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
    boolean held =
        finished
            && lagMillis < MAXIMUM_LAG_MILLIS
            && sample.site().getP99Millis() <= MAXIMUM_P99_MILLIS;
    run.printEvent("p99 of each second, ms: " + p99MillisBySecond);
    printSample(
        run,
        "%,.0f operations/s %s %.0f s, standby lag %.0f ms"
            .formatted(rate, held ? "held for" : "failed after", sample.seconds(), lagMillis),
        sample);
    if (held) {
      heldSample = sample;
      meter.putFigures(sample, run.getResult());
      if (measuresLag) {
        run.getResult().putFigure("maximumStandbyLagMs", lagMillis);
      }
    } else {
      recordFailedAttempt(rate, sample, lagMillis);
    }
    return held;
  }

  /**
   * The calls and the lag that an earlier, higher rate has left must not count against the next.
   */
  private void drainBacklog() throws IOException {
    run.getLoad().stopLoad();
    if (run.getCluster().hasAdmin()) {
      run.getAdmin().measureLagMillis(run.findActive(), run.findStandby());
    }
  }

  /**
   * Returns false once the slow calls exceed 1% even if no other follows: until the end of the hold
   * or, with {@code abortsEarly}, for a sixth of its duration.
   */
  private boolean canMeetP99(LoadSample sample, boolean abortsEarly) {
    double endSeconds =
        abortsEarly
            ? Math.min(run.getSeconds(), sample.seconds() + run.getSeconds() / 6)
            : run.getSeconds();
    double percentile = 100 - endSeconds / sample.seconds();
    return percentile <= 0
        || sample.site().getLatencies(_ -> true).getValueAtPercentile(percentile)
            <= MAXIMUM_P99_MILLIS * 1e3;
  }

  private void recordFailedAttempt(double rate, LoadSample sample, double lagMillis) {
    Map<String, Object> attempt = new LinkedHashMap<>();
    attempt.put("operationsPerSecond", Math.round(rate));
    attempt.put("seconds", roundFigure(sample.seconds()));
    attempt.put("readP99Ms", roundFigure(sample.site().getReadMillis(99)));
    attempt.put("changeP99Ms", roundFigure(sample.site().getChangeMillis(99)));
    attempt.put("driverDelayP99Ms", roundFigure(sample.site().getStartDelayMillis(99)));
    attempt.put("maximumStandbyLagMs", roundFigure(lagMillis));
    failedAttempts.add(attempt);
  }
}
