package io.qjfs.bench.scenario;

import io.qjfs.bench.scenario.ServerFaults.Action;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.util.List;

/** Scenarios in which another server becomes the active. Each ends with a warm standby. */
final class FailoverScenarios {
  private FailoverScenarios() {}

  /** Applies {@code fault} to the active, and {@code repair} after the main phase. */
  static LoadSample runRestart(ScenarioRun run, Action fault, Action repair) throws IOException {
    String activeId = run.findActive();
    Runnable injection = prepareFault(run, fault, activeId);
    return replaceActive(
        run, FailoverMeter.measureHealthyPeriod(run, activeId), injection, repair, activeId);
  }

  /** Kills the new active at the moment at which the first one is warm again. */
  static LoadSample runDoubleFailure(ScenarioRun run) throws IOException {
    String successorId = restartActive(run);
    run.waitUntilWarm(_ -> {});
    return killSuccessor(run, successorId);
  }

  /** Kills the new active one second after the first one was started again. */
  static LoadSample runEarlyDoubleFailure(ScenarioRun run) throws IOException {
    String successorId = restartActive(run);
    ScenarioRun.sleepSeconds(1);
    // As after a cold start, a server may answer before every node has reported.
    run.getLoad().getNamespace().setFullyReported(false);
    try {
      return killSuccessor(run, successorId);
    } finally {
      run.getLoad().getNamespace().setFullyReported(true);
    }
  }

  /** Kills and starts the active, and returns its successor. */
  private static String restartActive(ScenarioRun run) throws IOException {
    String activeId = run.findActive();
    run.getCluster().recordFinalFigures(List.of(activeId));
    run.applyAction(Action.KILL, activeId);
    try {
      return run.findSuccessor(activeId);
    } finally {
      run.applyAction(Action.START, activeId);
    }
  }

  private static LoadSample killSuccessor(ScenarioRun run, String id) throws IOException {
    run.getResult().putFigure("firstStallMs", run.getLoad().takeSample().site().getMaximumMillis());
    return replaceActive(
        run, new FailoverMeter(run, id), prepareFault(run, Action.KILL, id), Action.START, id);
  }

  private static LoadSample replaceActive(
      ScenarioRun run, FailoverMeter failover, Runnable injection, Action repair, String activeId)
      throws IOException {
    run.getCluster().recordFinalFigures(List.of(activeId));
    failover.injectFault(injection);
    try {
      failover.waitForSuccessor();
    } finally {
      run.applyAction(repair, activeId);
    }
    return failover.finishFailover();
  }

  static LoadSample runMachineLoss(ScenarioRun run) throws IOException {
    if (run.getCluster().isLocal()) {
      run.getResult().putValue("packetsDropped", run.getCluster().dropsPackets());
    }
    return runRestart(run, Action.SILENCE, Action.REBOOT);
  }

  static LoadSample runFreeze(ScenarioRun run) {
    String activeId = run.findActive();
    Runnable injection = prepareFault(run, Action.FREEZE, activeId);
    var failover = FailoverMeter.measureHealthyPeriod(run, activeId);
    failover.injectFault(injection);
    try {
      failover.waitForSuccessor();
    } finally {
      run.applyAction(Action.RESUME, activeId);
    }
    if (!run.getCluster().hasAdmin()) {
      // An HDFS NameNode exits when it finds that it has been fenced.
      ScenarioRun.sleepSeconds(5);
      run.getCluster().restoreNodes();
    }
    return failover.finishFailover();
  }

  /** The cluster may restore normal service with or without a handover. */
  static LoadSample runGrayFailure(ScenarioRun run, Action fault) {
    String activeId = run.findActive();
    FailoverMeter failover;
    long endNanos;
    try {
      Runnable injection = prepareFault(run, fault, activeId);
      failover = FailoverMeter.measureHealthyPeriod(run, activeId);
      failover.injectFault(injection);
      endNanos = System.nanoTime();
      failover.endFaultPhase();
    } finally {
      run.applyAction(Action.HEAL, activeId);
    }
    LoadSample total = failover.finishFailover();
    run.getResult().putFigure("faultSeconds", (endNanos - run.getFaultNanos()) / 1e9);
    for (var entry : total.getTimelinesByField("normalServiceMs").entrySet()) {
      double millis =
          entry.getValue().getNormalServiceMillis(run.getFaultNanos(), due -> due - endNanos < 0);
      run.getResult().putFigure(entry.getKey(), millis);
    }
    return total;
  }

  /** Returns the step that injects the fault. */
  private static Runnable prepareFault(ScenarioRun run, Action fault, String activeId) {
    Runnable action = run.getCluster().getFaults().prepareAction(fault, activeId);
    return () -> {
      run.markFault("Applying '%s' to the active, %s".formatted(fault, activeId));
      action.run();
      run.getResult()
          .putFigure("injectionMs", 1e3 * ScenarioRun.getSecondsSince(run.getFaultNanos()));
    };
  }

  static LoadSample runHandover(ScenarioRun run) throws IOException {
    String activeId = run.findActive();
    var failover = FailoverMeter.measureHealthyPeriod(run, activeId);
    failover.startTakeover();
    run.markFault("Requesting a handover from " + activeId);
    run.getAdmin().handOver(activeId);
    failover.measureFault(run.getSeconds());
    failover.waitForSuccessor();
    return failover.finishFailover();
  }

  static LoadSample runLaggingStandby(ScenarioRun run) throws IOException {
    String activeId = run.findActive();
    String standbyId = run.findStandby();
    run.applyAction(Action.FREEZE, standbyId);
    // Both txids are read while the standby is frozen, so the edit count is a lower bound.
    long firstTxid = run.getAdmin().getNamespace(activeId).appliedTxid();
    ScenarioRun.sleepSeconds(run.getSeconds());
    var failover = FailoverMeter.measureHealthyPeriod(run, activeId);
    run.getCluster().recordFinalFigures(List.of(activeId));
    failover.startTakeover();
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
    failover.measureFault(0);
    run.getResult().putFigure("stormSeconds", MaintenanceScenarios.startReportStorm(run, 1).join());
    failover.waitForSuccessor();
    run.applyAction(Action.START, activeId);
    return failover.finishFailover();
  }
}
