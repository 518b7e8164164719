package io.qjfs.bench.scenario;

import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.SiteLoad;
import io.qjfs.common.PrivateFiles;
import io.qjfs.harness.ClusterStatus;
import io.qjfs.harness.Commands;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Scenarios that time how long restarted servers take to become warm. */
final class RestartScenarios {
  private static final int PROBE_READ_COUNT = 2000;

  private RestartScenarios() {}

  static LoadSample runRebuildStandby(ScenarioRun run) throws IOException {
    return restartStandby(run, run.getLocal()::wipeNode, "an empty disk");
  }

  static LoadSample runRebootStandby(ScenarioRun run) throws IOException {
    return restartStandby(
        run, id -> dropPageCache(run.getLocal().getDataDirectory(id)), "its disk");
  }

  private static LoadSample restartStandby(
      ScenarioRun run, Consumer<String> diskFault, String description) throws IOException {
    String standbyId = run.findStandby();
    run.getCluster().recordFinalFigures(List.of(standbyId));
    run.getCluster().expectExit(List.of(standbyId));
    run.getLocal().killNode(standbyId);
    diskFault.accept(standbyId);
    run.markFault("Starting " + standbyId + " with " + description);
    Map<String, CompletableFuture<Double>> phases = startPhaseTimers(run);
    var meter = new PhaseMeter(run, "return");
    run.markRestart();
    run.getLocal().startNode(standbyId);
    meter.waitUntilHealthy();
    run.getResult().putFigure("rebuildSeconds", ScenarioRun.getSecondsSince(run.getFaultNanos()));
    phases.forEach((name, seconds) -> run.getResult().putFigure(name, seconds.join()));
    return meter.getTotal().appendSample(run.finishLoad());
  }

  /** Like a cold start, but the journal servers and the retained memory remain. */
  static LoadSample runRestartAll(ScenarioRun run) throws IOException {
    SiteLoad load = run.getLoad();
    List<String> ids = run.getCluster().getServerIds();
    load.stopLoad();
    ids.forEach(id -> run.applyAction(ServerFaults.Action.KILL, id));
    run.resetFaultTime();
    ids.parallelStream().forEach(id -> run.applyAction(ServerFaults.Action.START, id));
    run.findActive();
    load.runReads(PROBE_READ_COUNT);
    run.getResult().putFigure("firstReadSeconds", ScenarioRun.getSecondsSince(run.getFaultNanos()));
    run.waitUntilWarm(_ -> {});
    load.takeSample();
    load.startSiteLoad();
    ScenarioRun.sleepSeconds(run.getSeconds());
    return run.finishLoad();
  }

  /** The load pauses during the outage, as blocked clients do, and resumes on the cold servers. */
  static LoadSample runColdStart(ScenarioRun run) throws IOException {
    SiteLoad load = run.getLoad();
    List<String> ids = new ArrayList<>(run.getCluster().getNodeIds(ClusterStatus.NAMESPACE_ROLE));
    ids.addAll(run.getCluster().getNodeIds(ClusterStatus.JOURNAL_ROLE));
    String standbyId = run.findStandby();
    load.stopLoad();
    run.getCluster().recordFinalFigures(run.getCluster().getNodeIds(ClusterStatus.NAMESPACE_ROLE));
    run.getCluster().expectExit(ids);
    run.getLocal().killNodes(ids);
    if (run.getCluster().hasAdmin()) {
      linkImage(run, standbyId);
    }
    dropPageCache(run.getLocal().getDirectory());
    run.markFault("Starting every server after SIGKILL: " + ids);
    Map<String, CompletableFuture<Double>> phases = startPhaseTimers(run);
    run.markRestart();
    // The command returns only when every server has all reports.
    CompletableFuture<Void> start = CompletableFuture.runAsync(run.getLocal()::startAllNodes);
    run.getLocal().waitForActive();
    load.getNamespace().setFullyReported(false);
    try {
      load.runReads(PROBE_READ_COUNT);
    } finally {
      load.getNamespace().setFullyReported(true);
    }
    run.getResult().putFigure("firstReadSeconds", ScenarioRun.getSecondsSince(run.getFaultNanos()));
    run.waitUntilWarm(_ -> {});
    start.join();
    run.getCluster().waitUntilHealthy();
    load.runReads(PROBE_READ_COUNT);
    run.getResult().putFigure("startSeconds", ScenarioRun.getSecondsSince(run.getFaultNanos()));
    phases.forEach((name, seconds) -> run.getResult().putFigure(name, seconds.join()));
    load.takeSample();
    load.startSiteLoad();
    ScenarioRun.sleepSeconds(run.getSeconds());
    return run.finishLoad();
  }

  /** Gives every server the image of {@code sourceId}, because one disk cannot hold them all. */
  private static void linkImage(ScenarioRun run, String sourceId) throws IOException {
    for (String id : run.getCluster().getServerIds()) {
      Path directory = run.getLocal().getDataDirectory(id).resolve("image");
      if (!id.equals(sourceId)) {
        PrivateFiles.deleteTree(directory);
        Commands.runCommand(
                List.of(
                    "cp",
                    "--archive",
                    "--link",
                    run.getLocal().getDataDirectory(sourceId).resolve("image").toString(),
                    directory.toString()),
                Map.of())
            .getOutputOrThrow();
        Files.deleteIfExists(directory.resolve("unverified-loads"));
      }
    }
  }

  private static void dropPageCache(Path directory) {
    // A file of a running node may vanish meanwhile.
    Commands.Result _ =
        Commands.runCommand(
            List.of(
                "find",
                directory.toString(),
                "-type",
                "f",
                "-size",
                "+1M",
                "-exec",
                "dd",
                "if={}",
                "iflag=nocache",
                "count=0",
                "status=none",
                ";"),
            Map.of());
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
