package io.qjfs.bench.scenario;

import io.qjfs.bench.driver.LatencyTimeline;
import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.harness.Signal;
import java.io.IOException;
import java.util.List;

/** Scenarios in which another server becomes the active. Each ends with a warm standby. */
final class FailoverScenarios {
  /** The healthy period at the start of a latency timeline. */
  private static final double SECONDS_BEFORE_FAULT = 1;

  private FailoverScenarios() {}

  static LoadSample runSignal(ScenarioRun run, Signal signal) throws IOException {
    String activeId = run.findActive();
    ScenarioRun.sleepSeconds(SECONDS_BEFORE_FAULT);
    run.getCluster().recordFinalFigures(List.of(activeId));
    run.markFault("Sending SIG%s to the active, %s".formatted(signal, activeId));
    run.getLocal().sendSignal(activeId, signal);
    ScenarioRun.sleepSeconds(run.getSeconds());
    LoadSample takeover = waitForSuccessor(run, activeId);
    restartNode(run, activeId);
    return finishFailover(run, activeId, takeover);
  }

  static LoadSample runFreeze(ScenarioRun run) {
    String activeId = run.findActive();
    List<String> frozenIds = run.getCluster().getColocatedIds(activeId);
    ScenarioRun.sleepSeconds(SECONDS_BEFORE_FAULT);
    run.markFault("Sending SIGSTOP to the active, " + activeId);
    frozenIds.forEach(run.getLocal()::freezeNode);
    ScenarioRun.sleepSeconds(run.getSeconds());
    LoadSample takeover = waitForSuccessor(run, activeId);
    run.printEvent("Sending SIGCONT to " + activeId);
    frozenIds.forEach(run.getLocal()::resumeNode);
    if (!run.getCluster().hasAdmin()) {
      // An HDFS NameNode exits when it finds that it has been fenced.
      ScenarioRun.sleepSeconds(5);
      run.getCluster().restoreNodes();
    }
    return finishFailover(run, activeId, takeover);
  }

  static LoadSample runHandover(ScenarioRun run) throws IOException {
    String activeId = run.findActive();
    ScenarioRun.sleepSeconds(SECONDS_BEFORE_FAULT);
    run.markFault("Requesting a handover from " + activeId);
    run.getAdmin().handOver(activeId);
    ScenarioRun.sleepSeconds(run.getSeconds());
    return finishFailover(run, activeId, waitForSuccessor(run, activeId));
  }

  static LoadSample runLaggingStandby(ScenarioRun run) throws IOException {
    String activeId = run.findActive();
    String standbyId = run.findStandby();
    run.printEvent("Sending SIGSTOP to the standby, " + standbyId);
    run.getLocal().freezeNode(standbyId);
    // Both txids are read while the standby is frozen, so the edit count is a lower bound.
    long firstTxid = run.getAdmin().getNamespace(activeId).appliedTxid();
    ScenarioRun.sleepSeconds(run.getSeconds());
    run.getCluster().recordFinalFigures(List.of(activeId));
    long lastTxid = run.getAdmin().getNamespace(activeId).appliedTxid();
    run.markFault("Sending SIGKILL to %s and SIGCONT to %s".formatted(activeId, standbyId));
    run.getLocal().sendSignal(activeId, Signal.KILL);
    run.getLocal().resumeNode(standbyId);
    run.getAdmin().waitForTxid(standbyId, lastTxid);
    double replaySeconds = ScenarioRun.getSecondsSince(run.getFaultNanos());
    run.getResult().putValue("replayedEdits", lastTxid - firstTxid);
    run.getResult()
        .putFigure("replayEditsPerSecond", (double) (lastTxid - firstTxid) / replaySeconds);
    run.getResult().putFigure("stormSeconds", MaintenanceScenarios.startReportStorm(run, 1).join());
    LoadSample takeover = waitForSuccessor(run, activeId);
    restartNode(run, activeId);
    return finishFailover(run, activeId, takeover);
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

  private static void restartNode(ScenarioRun run, String id) {
    run.getLocal().waitForExit(id);
    run.printEvent("Starting " + id + " again");
    run.getLocal().startNode(id);
  }

  private static LoadSample finishFailover(
      ScenarioRun run, String formerActiveId, LoadSample takeover) {
    long rejoinNanos = System.nanoTime();
    run.printEvent("Waiting for " + formerActiveId + " to catch up and warm up");
    run.getCluster().waitUntilHealthy();
    run.findStandby();
    run.printEvent(formerActiveId + " is a warm standby");
    LoadSample rejoin = run.finishLoad();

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
