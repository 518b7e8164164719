package io.qjfs.bench.scenario;

import io.qjfs.bench.driver.Connections;
import io.qjfs.bench.driver.LatencyTimeline;
import io.qjfs.bench.driver.Measurement;
import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.scenario.ServerFaults.Action;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.SiteLoad;
import io.qjfs.harness.Polling;
import io.qjfs.storagesim.site.SiteModel;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scenarios in which heavy users offer more than the cluster can serve, beside light users. */
final class OverloadScenarios {
  private static final int LOAD_FACTOR = 4;
  private static final double PROBE_FACTOR = 1.5;
  private static final double MIN_PROBE_GAIN = 1.05;

  /** With more clients, even one call of each can be an overload. */
  private static final int MAX_SATURATION_CLIENT_COUNT = 1000;

  /** The stock clients have the first owners, and the light users the last. */
  private static final int FIRST_HEAVY_OWNER = 100;

  private static final int HEAVY_OWNER_COUNT = 5000;
  private static final int LIGHT_USER_COUNT = 256;

  // A light user's rate, as a fraction of the saturation rate divided among the heavy users.
  private static final double MIN_LIGHT_FRACTION = 0.05;
  private static final double MAX_LIGHT_FRACTION = 0.2;

  private static final double PREFERRED_LIGHT_OPERATIONS_PER_SECOND = 500;
  private static final double CONNECTION_SECONDS = 3;
  private static final double RECOVERY_SECONDS = 2;
  private static final Duration PAUSE = Duration.ofSeconds(4);

  private OverloadScenarios() {}

  static LoadSample runPipelined(ScenarioRun run, @Nullable Action fault) throws IOException {
    return ThroughputScenarios.runWithPipelining(run, _ -> runOverload(run, true, fault));
  }

  static LoadSample runUnpipelined(ScenarioRun run, @Nullable Action fault) throws IOException {
    try {
      return runOverload(run, false, fault);
    } finally {
      run.getLoad().setPipelined(false);
    }
  }

  /** Returns the calls of the light users, from one second after {@code fault} if there is one. */
  private static LoadSample runOverload(ScenarioRun run, boolean pipelined, @Nullable Action fault)
      throws IOException {
    SiteLoad load = run.getLoad();
    ScenarioResult result = run.getResult();
    String activeId = fault != null ? run.findActive() : "";
    String standbyId = fault != null ? run.findStandby() : "";
    Connections heavyClients = createHeavyClients(load.getClientCount(), pipelined);
    load.stopLoad();
    load.setClients(
        createHeavyClients(Math.min(heavyClients.count(), MAX_SATURATION_CLIENT_COUNT), pipelined));
    LoadSample closedLoop = ThroughputScenarios.measureSaturation(run);
    double callsPerOperation = getCallsPerSecond(closedLoop) / closedLoop.getOperationsPerSecond();
    double saturationRate =
        raiseSaturationRate(run, closedLoop.getOperationsPerSecond(), callsPerOperation);
    result.putFigure("saturationOperationsPerSecond", saturationRate);

    load.setClients(heavyClients);
    load.startOpenLoop(run.getMix(), saturationRate / 4);
    startLightUsers(run, saturationRate / Math.min(HEAVY_OWNER_COUNT, heavyClients.count()));
    run.markFault("Offering %d times the saturation rate".formatted(LOAD_FACTOR));
    load.startOpenLoop(run.getMix(), LOAD_FACTOR * saturationRate);
    if (fault != null) {
      ScenarioRun.sleepSeconds(run.getSeconds() / 4);
      if (fault == Action.KILL) {
        run.getCluster().recordFinalFigures(List.of(activeId));
      }
      run.resetFaultTime();
      run.applyAction(fault, activeId);
      run.getCluster().confineSuccessor(standbyId);
      ScenarioRun.sleepSeconds(1);
      result.putFigure("lightStallMs", load.takeTaskMeasurement().getMaximumMillis());
    }
    try {
      var priorityCalls = new PriorityCallMeter(run);
      LoadSample heavy = run.measureLoad(0);
      var lightCalls = new Measurement();
      var settledCalls = new Measurement();
      while (heavy.seconds() < run.getSeconds()) {
        LoadSample period = run.measureLoad(Math.min(1, run.getSeconds()));
        Measurement periodCalls = load.takeTaskMeasurement();
        run.printEvent(
            "Heavy users: %,.0f calls/s, %,d retries, %,d timeouts; light users: p99 %.1f ms"
                .formatted(
                    getCallsPerSecond(period),
                    period.site().getRetryCount(),
                    period.site().getTimeoutCount(),
                    periodCalls.getP99Millis()));
        heavy = heavy.appendSample(period);
        if (heavy.seconds() > run.getSeconds() / 2) {
          settledCalls.addMeasurement(periodCalls);
        }
        lightCalls.addMeasurement(periodCalls);
      }
      var light = new LoadSample(heavy.seconds(), lightCalls);
      ThroughputScenarios.printSample(run, "Heavy users", heavy);
      ThroughputScenarios.printSample(run, "Light users", light);
      LoadScenarios.printCallTypes(run, light);
      double servedRate = getCallsPerSecond(heavy) + getCallsPerSecond(light);
      double servedFraction = servedRate / callsPerOperation / saturationRate;
      result.putFigure("servedFraction", servedFraction);
      // A machine can become faster after the measurement of its saturation rate.
      result.putFigure("loadFactor", LOAD_FACTOR / Math.max(1, servedFraction));
      result.putFigure("lightP99Ms", light.site().getP99Millis());
      result.putFigure("settledLightP99Ms", settledCalls.getP99Millis());
      result.putValue("heavyRetries", heavy.site().getRetryCount());
      result.putValue("heavyTimeouts", heavy.site().getTimeoutCount());
      priorityCalls.putFigures(heavy);
      result.putFigure("recoveryMs", measureRecovery(run, saturationRate / 2));
      result.putFigure("drainFraction", measureDrain(run) / callsPerOperation / saturationRate);
      return light;
    } finally {
      if (fault != null) {
        run.applyAction(fault == Action.KILL ? Action.START : Action.RESUME, activeId);
      }
    }
  }

  /**
   * Offers more than {@code closedLoopRate} until the served rate stops rising, and returns the
   * highest. A closed loop is too low an estimate: its batches are smaller, and its code may not be
   * compiled yet.
   */
  private static double raiseSaturationRate(
      ScenarioRun run, double closedLoopRate, double callsPerOperation) {
    double rate = closedLoopRate;
    double previousRate;
    do {
      previousRate = rate;
      ThroughputScenarios.startRate(run, PROBE_FACTOR * rate);
      double servedRate =
          getCallsPerSecond(run.measureLoad(run.getSeconds() / 3)) / callsPerOperation;
      run.printEvent(
          "Served %,.0f of %,.0f operations/s".formatted(servedRate, PROBE_FACTOR * rate));
      rate = Math.max(rate, servedRate);
    } while (rate > MIN_PROBE_GAIN * previousRate);
    run.getLoad().stopLoad();
    return rate;
  }

  /** Operations would undercount: each call of a file's write joins its client's backlog anew. */
  private static double getCallsPerSecond(LoadSample sample) {
    return (double) sample.site().getCallCount() / sample.seconds();
  }

  static Connections createHeavyClients(int count, boolean pipelined) {
    return new Connections(
        count,
        index -> SiteModel.getOwnerName(FIRST_HEAVY_OWNER + index % HEAVY_OWNER_COUNT),
        pipelined,
        0);
  }

  private static void startLightUsers(ScenarioRun run, double ratePerHeavyUser) {
    run.getLoad()
        .startTaskLoad(
            new Connections(
                LIGHT_USER_COUNT,
                index -> SiteModel.getOwnerName(FIRST_HEAVY_OWNER + HEAVY_OWNER_COUNT + index),
                false,
                0),
            run.getMix(),
            Math.clamp(
                PREFERRED_LIGHT_OPERATIONS_PER_SECOND,
                LIGHT_USER_COUNT * MIN_LIGHT_FRACTION * ratePerHeavyUser,
                LIGHT_USER_COUNT * MAX_LIGHT_FRACTION * ratePerHeavyUser));
    ScenarioRun.sleepSeconds(CONNECTION_SECONDS);
    run.getLoad().takeTaskMeasurement();
    ScenarioRun.sleepSeconds(run.getSeconds() / 4);
    run.getResult()
        .putFigure("quarterLoadLightP99Ms", run.getLoad().takeTaskMeasurement().getP99Millis());
  }

  /**
   * The heavy clients close their connections with calls pending, and new clients of their users
   * offer {@code rate}. Returns the longest wait from then on, in milliseconds, of those calls and
   * of the light users' pending ones.
   */
  private static double measureRecovery(ScenarioRun run, double rate) {
    SiteLoad load = run.getLoad();
    long startNanos = System.nanoTime();
    long resendNanos = startNanos + PAUSE.toNanos();
    load.pauseClients(PAUSE);
    load.startTaskLoad(
        createHeavyClients(SiteLoad.PIPELINED_CONNECTION_COUNT, true), run.getMix(), rate);
    ScenarioRun.sleepSeconds(RECOVERY_SECONDS);
    LatencyTimeline calls = load.stopTaskLoad().getTimeline();
    Polling.sleepFor(Duration.ofNanos(Math.max(0, resendNanos - System.nanoTime())));
    return Math.max(
        calls.getMaximumMillis(due -> due - startNanos >= 0),
        calls.getNormalServiceMillis(startNanos, due -> due - startNanos < 0));
  }

  /** Returns the calls per second while the heavy clients resend and finish their backlog. */
  private static double measureDrain(ScenarioRun run) {
    run.printEvent("The heavy clients resend their pending calls");
    run.getLoad().takeSample();
    LoadSample sample = run.finishLoad();
    run.printEvent(
        "They have finished %,d calls with %,d timeouts"
            .formatted(sample.site().getCallCount(), sample.site().getTimeoutCount()));
    return getCallsPerSecond(sample);
  }
}
