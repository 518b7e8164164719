package io.qjfs.bench.scenario;

import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.SiteLoad;
import io.qjfs.harness.ClusterStatus;
import io.qjfs.harness.Polling;
import io.qjfs.harness.Signal;
import io.qjfs.storagesim.SimulatorControl;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/** Scenarios in which large background work must not disturb the site load. */
final class MaintenanceScenarios {
  private static final org.apache.hadoop.fs.Path ROOT = new org.apache.hadoop.fs.Path("/");
  private static final double SOAK_PAUSE_SECONDS = 5;

  // The pattern of a Linux CPU quota of 10%.
  private static final Duration STARVED_TIME = Duration.ofMillis(90);
  private static final Duration RUNNABLE_TIME = Duration.ofMillis(10);

  private MaintenanceScenarios() {}

  static LoadSample runReportStorm(ScenarioRun run) throws IOException {
    SimulatorControl simulator = run.getCluster().getSimulator();
    long replicasBefore = simulator.getStatistics().reportedReplicaCount();
    long deadBefore = countDeadDeclarations(run);
    run.getResult().putFigure("stormSeconds", startReportStorm(run, 0).join());
    LoadSample sample = run.finishLoad();
    run.getResult()
        .putValue(
            "reportedReplicas", simulator.getStatistics().reportedReplicaCount() - replicasBefore);
    run.getResult().putValue("nodesDeclaredDead", countDeadDeclarations(run) - deadBefore);
    return sample;
  }

  /** Returns the seconds until each running server has acknowledged a report of every node. */
  static CompletableFuture<Double> startReportStorm(ScenarioRun run, int stoppedServerCount) {
    SimulatorControl simulator = run.getCluster().getSimulator();
    run.printEvent("All storage nodes register again and send full reports");
    return ScenarioRun.startTimedTask(
        () -> {
          simulator.reregisterAllNodes();
          return Polling.waitForValue(
              "the end of the report storm",
              TargetCluster.TIMEOUT,
              simulator::getStatistics,
              statistics ->
                  statistics.unreportedSessionCount()
                      <= statistics.runningNodeCount() * stoppedServerCount);
        });
  }

  private static long countDeadDeclarations(ScenarioRun run) throws IOException {
    long count = 0;
    for (String id : run.getAdmin().getServerIds()) {
      count += run.getAdmin().getNamespace(id).blocks().declaredDeadCount();
    }
    return count;
  }

  static LoadSample runHeavyOperations(ScenarioRun run) throws IOException {
    SiteLoad load = run.getLoad();
    ScenarioResult result = run.getResult();
    SiteModel model = load.getNamespace().getModel();
    SiteInode subtree = model.newInode().selectInode(model.getLargeSubtree());
    if (load.getNamespace().isExcluded(subtree)) {
      throw new IllegalStateException("heavy-operations can run only once on a cluster");
    }
    load.getNamespace().excludeLargeSubtree();
    // No read of the subtree may still be running when it is deleted.
    load.stopLoad();
    load.startSiteLoad();
    try (DistributedFileSystem fileSystem = load.openOperatorFileSystem()) {
      String standbyId = run.findStandby();
      run.markFault("Checkpoint, summary of the root, listing and recursive delete");
      CompletableFuture<Double> checkpoint = run.getAdmin().startCheckpoint(standbyId);
      long fileCount = fileSystem.getContentSummary(ROOT).getFileCount();
      result.putFigure("summaryMs", ScenarioRun.getSecondsSince(run.getFaultNanos()) * 1e3);
      if (fileCount < model.getFileCount()) {
        load.recordWrongAnswer(
            "getContentSummary /: fileCount=%d, expected at least %d"
                .formatted(fileCount, model.getFileCount()));
      }
      long startNanos = System.nanoTime();
      load.listDirectory(model.getLargestDirectory());
      result.putFigure("listingMs", ScenarioRun.getSecondsSince(startNanos) * 1e3);
      startNanos = System.nanoTime();
      if (!fileSystem.delete(new org.apache.hadoop.fs.Path(subtree.getPath()), true)) {
        load.recordWrongAnswer("delete " + subtree.getPath() + ": result=false");
      }
      result.putFigure("deleteMs", ScenarioRun.getSecondsSince(startNanos) * 1e3);
      result.putValue("deletedFiles", subtree.getSummary().fileCount());
      // The servers free the subtree in the background.
      ScenarioRun.sleepSeconds(run.getSeconds());
      result.putFigure("checkpointSeconds", checkpoint.join());
      LoadSample sample = run.finishLoad();
      checkRemainingFiles(load, model.getFileCount() - subtree.getSummary().fileCount());
      return sample;
    }
  }

  private static void checkRemainingFiles(SiteLoad load, long expectedCount) throws IOException {
    var benchDirectory = new org.apache.hadoop.fs.Path(SiteLoad.BENCH_DIRECTORY);
    long count;
    try (DistributedFileSystem fileSystem = load.openSuperuserFileSystem()) {
      count =
          fileSystem.getContentSummary(ROOT).getFileCount()
              - fileSystem.getContentSummary(benchDirectory).getFileCount();
    }
    if (count != expectedCount) {
      load.recordWrongAnswer(
          "Files outside %s: expected=%d, actual=%d"
              .formatted(benchDirectory, expectedCount, count));
    }
  }

  static LoadSample runSoak(ScenarioRun run) throws IOException {
    long pid =
        run.getLocal().getPid(run.getCluster().getNodeIds(ClusterStatus.JOURNAL_ROLE).getFirst());
    run.markFault("Checkpoints and report storms while one journal server runs 10% of the time");
    int roundCount = 0;
    try (ScheduledExecutorService throttle = Executors.newSingleThreadScheduledExecutor()) {
      throttle.scheduleWithFixedDelay(
          () -> {
            Signal.STOP.sendTo(pid);
            Polling.sleepFor(STARVED_TIME);
            Signal.CONT.sendTo(pid);
          },
          0,
          RUNNABLE_TIME.toMillis(),
          TimeUnit.MILLISECONDS);
      for (; ScenarioRun.getSecondsSince(run.getFaultNanos()) < run.getSeconds(); roundCount++) {
        CompletableFuture<Double> checkpoint = run.getAdmin().startCheckpoint(run.findStandby());
        startReportStorm(run, 0).join();
        checkpoint.join();
        ScenarioRun.sleepSeconds(SOAK_PAUSE_SECONDS);
      }
    }
    run.getResult().putValue("rounds", roundCount);
    return run.finishLoad();
  }
}
