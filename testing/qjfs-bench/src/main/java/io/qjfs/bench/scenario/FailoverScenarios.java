package io.qjfs.bench.scenario;

import io.qjfs.bench.driver.LatencyTimeline;
import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.scenario.ServerFaults.Action;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.util.List;

/** Scenarios in which another server becomes the active. Each ends with a warm standby. */
final class FailoverScenarios {
  /** The healthy period at the start of a latency timeline. */
  private static final double SECONDS_BEFORE_FAULT = 1;

  private FailoverScenarios() {}

  /** Applies {@code fault} to the active, and {@code repair} after the main phase. */
  static LoadSample runRestart(ScenarioRun run, Action fault, Action repair) throws IOException {
    String activeId = run.findActive();
    Runnable injection = prepareFault(run, fault, activeId);
    run.getCluster().recordFinalFigures(List.of(activeId));
    injection.run();
    ScenarioRun.sleepSeconds(run.getSeconds());
    LoadSample takeover;
    try {
      takeover = waitForSuccessor(run, activeId);
    } finally {
      run.applyAction(repair, activeId);
    }
    return finishFailover(run, takeover);
  }

  static LoadSample runMachineLoss(ScenarioRun run) throws IOException {
    if (run.getCluster().isLocal()) {
      run.getResult().putValue("packetsDropped", run.getCluster().dropsPackets());
    }
    return runRestart(run, Action.SILENCE, Action.REBOOT);
  }

  static LoadSample runFreeze(ScenarioRun run) {
    String activeId = run.findActive();
    prepareFault(run, Action.FREEZE, activeId).run();
    ScenarioRun.sleepSeconds(run.getSeconds());
    LoadSample takeover;
    try {
      takeover = waitForSuccessor(run, activeId);
    } finally {
      run.applyAction(Action.RESUME, activeId);
    }
    if (!run.getCluster().hasAdmin()) {
      // An HDFS NameNode exits when it finds that it has been fenced.
      ScenarioRun.sleepSeconds(5);
      run.getCluster().restoreNodes();
    }
    return finishFailover(run, takeover);
  }

  /** The cluster may restore normal service with or without a handover. */
  static LoadSample runGrayFailure(ScenarioRun run, Action fault) {
    String activeId = run.findActive();
    long endNanos;
    try {
      prepareFault(run, fault, activeId).run();
      ScenarioRun.sleepSeconds(run.getSeconds());
      endNanos = System.nanoTime();
    } finally {
      run.applyAction(Action.HEAL, activeId);
    }
    LoadSample total = finishFailover(run, run.getLoad().takeSample());
    run.getResult().putFigure("faultSeconds", (endNanos - run.getFaultNanos()) / 1e9);
    for (var entry : total.getTimelinesByField("normalServiceMs").entrySet()) {
      double millis =
          entry.getValue().getNormalServiceMillis(run.getFaultNanos(), due -> due - endNanos < 0);
      run.getResult().putFigure(entry.getKey(), millis);
    }
    return total;
  }

  /** Returns, after the healthy period, the step that injects the fault. */
  private static Runnable prepareFault(ScenarioRun run, Action fault, String activeId) {
    Runnable action = run.getCluster().getFaults().prepareAction(fault, activeId);
    ScenarioRun.sleepSeconds(SECONDS_BEFORE_FAULT);
    return () -> {
      run.markFault("Applying '%s' to the active, %s".formatted(fault, activeId));
      action.run();
      run.getResult()
          .putFigure("injectionMs", 1e3 * ScenarioRun.getSecondsSince(run.getFaultNanos()));
    };
  }

  static LoadSample runHandover(ScenarioRun run) throws IOException {
    String activeId = run.findActive();
    ScenarioRun.sleepSeconds(SECONDS_BEFORE_FAULT);
    run.markFault("Requesting a handover from " + activeId);
    run.getAdmin().handOver(activeId);
    ScenarioRun.sleepSeconds(run.getSeconds());
    return finishFailover(run, waitForSuccessor(run, activeId));
  }

  static LoadSample runLaggingStandby(ScenarioRun run) throws IOException {
    String activeId = run.findActive();
    String standbyId = run.findStandby();
    run.applyAction(Action.FREEZE, standbyId);
    // Both txids are read while the standby is frozen, so the edit count is a lower bound.
    long firstTxid = run.getAdmin().getNamespace(activeId).appliedTxid();
    ScenarioRun.sleepSeconds(run.getSeconds());
    run.getCluster().recordFinalFigures(List.of(activeId));
    long lastTxid = run.getAdmin().getNamespace(activeId).appliedTxid();
    run.resetFaultTime();
    run.applyAction(Action.KILL, activeId);
    run.applyAction(Action.RESUME, standbyId);
    // More frequent status requests would compete with the replay.
    Polling.waitForValue(
        "the replay on " + standbyId,
        TargetCluster.TIMEOUT,
        () -> run.getAdmin().getNamespace(standbyId).appliedTxid(),
        txid -> txid >= lastTxid);
    double replaySeconds = ScenarioRun.getSecondsSince(run.getFaultNanos());
    run.getResult().putValue("replayedEdits", lastTxid - firstTxid);
    run.getResult()
        .putFigure("replayEditsPerSecond", (double) (lastTxid - firstTxid) / replaySeconds);
    run.getResult().putFigure("stormSeconds", MaintenanceScenarios.startReportStorm(run, 1).join());
    LoadSample takeover = waitForSuccessor(run, activeId);
    run.applyAction(Action.START, activeId);
    return finishFailover(run, takeover);
  }

  /** Returns the calls that finished until another server was seen as the active. */
  private static LoadSample waitForSuccessor(ScenarioRun run, String formerActiveId) {
    String activeId = run.findSuccessor(formerActiveId);
    LoadSample sample = run.getLoad().takeSample();
    run.printEvent(
        "%s is the active. The slowest of %,d calls took %.0f ms"
            .formatted(activeId, sample.site().getCallCount(), sample.site().getMaximumMillis()));
    return sample;
  }

  private static LoadSample finishFailover(ScenarioRun run, LoadSample takeover) {
    long rejoinNanos = System.nanoTime();
    run.printEvent("Waiting for a standby to catch up and warm up");
    LoadSample rejoin = StartPhases.waitUntilHealthy(run, run.getLastActiveId());
    run.printEvent(run.findStandby() + " is a warm standby");
    rejoin = rejoin.appendSample(run.finishLoad());

    LoadSample total = takeover.appendSample(rejoin);
    ScenarioResult result = run.getResult();
    result.putFigure("stallMs", total.site().getMaximumMillis());
    LatencyTimeline timeline = total.site().getTimeline();
    result.putFigure("takeoverStallMs", timeline.getMaximumMillis(due -> due - rejoinNanos < 0));
    result.putFigure("rejoinStallMs", timeline.getMaximumMillis(due -> due - rejoinNanos >= 0));
    result.putFigure("rejoinSeconds", rejoin.seconds());
    return total;
  }
}
