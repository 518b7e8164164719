package io.qjfs.bench.scenario;

import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.SiteLoad;
import io.qjfs.harness.ClusterStatus;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Scenarios that time how long restarted servers take to become warm. */
final class RestartScenarios {
  private static final int PROBE_READ_COUNT = 2000;

  private RestartScenarios() {}

  static LoadSample runRebuildStandby(ScenarioRun run) throws IOException {
    String standbyId = run.findStandby();
    run.getCluster().recordFinalFigures(List.of(standbyId));
    run.getCluster().expectExit(List.of(standbyId));
    run.getLocal().killNode(standbyId);
    run.getLocal().wipeNode(standbyId);
    run.markFault("Starting " + standbyId + " with an empty disk");
    Map<String, CompletableFuture<Double>> phases = startPhaseTimers(run);
    var meter = new PhaseMeter(run, "return");
    run.markRestart();
    run.getLocal().startNode(standbyId);
    meter.waitUntilHealthy();
    run.getResult().putFigure("rebuildSeconds", ScenarioRun.getSecondsSince(run.getFaultNanos()));
    phases.forEach((name, seconds) -> run.getResult().putFigure(name, seconds.join()));
    return meter.getTotal().appendSample(run.finishLoad());
  }

  /** The load pauses during the outage, as blocked clients do, and resumes on the cold servers. */
  static LoadSample runColdStart(ScenarioRun run) throws IOException {
    SiteLoad load = run.getLoad();
    List<String> ids = new ArrayList<>(run.getCluster().getNodeIds(ClusterStatus.NAMESPACE_ROLE));
    ids.addAll(run.getCluster().getNodeIds(ClusterStatus.JOURNAL_ROLE));
    load.stopLoad();
    run.getCluster().recordFinalFigures(run.getCluster().getNodeIds(ClusterStatus.NAMESPACE_ROLE));
    run.getCluster().expectExit(ids);
    run.getLocal().killNodes(ids);
    run.markFault("Starting every server after SIGKILL: " + ids);
    Map<String, CompletableFuture<Double>> phases = startPhaseTimers(run);
    run.markRestart();
    run.getLocal().startAllNodes();
    load.getNamespace().setFullyReported(false);
    try {
      load.runReads(PROBE_READ_COUNT);
    } finally {
      load.getNamespace().setFullyReported(true);
    }
    run.getResult().putFigure("firstReadSeconds", ScenarioRun.getSecondsSince(run.getFaultNanos()));
    run.waitUntilWarm(_ -> {});
    run.getCluster().waitUntilHealthy();
    load.runReads(PROBE_READ_COUNT);
    run.getResult().putFigure("startSeconds", ScenarioRun.getSecondsSince(run.getFaultNanos()));
    phases.forEach((name, seconds) -> run.getResult().putFigure(name, seconds.join()));
    load.takeSample();
    load.startSiteLoad();
    ScenarioRun.sleepSeconds(run.getSeconds());
    return run.finishLoad();
  }

  /** Returns, by field name, the seconds from now until every server has finished a phase. */
  private static Map<String, CompletableFuture<Double>> startPhaseTimers(ScenarioRun run) {
    if (!run.getCluster().hasAdmin() || !run.getCluster().hasSimulator()) {
      return Map.of();
    }
    CompletableFuture<Double> loaded =
        ScenarioRun.startTimedTask(
            () ->
                Polling.waitForValue(
                    "the end of the checkpoint load",
                    TargetCluster.TIMEOUT,
                    run.getAdmin()::getStatuses,
                    statuses -> statuses.stream().allMatch(status -> status.namespace() != null)));
    CompletableFuture<Double> reported =
        ScenarioRun.startTimedTask(
            () -> {
              loaded.join();
              return run.getCluster().waitForFullReports();
            });
    return new TreeMap<>(Map.of("loadedSeconds", loaded, "reportedSeconds", reported));
  }
}
