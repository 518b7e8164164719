package io.qjfs.bench.scenario;

import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.SiteLoad;
import io.qjfs.harness.Polling;
import io.qjfs.storagesim.SimulatorControl;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/** Scenarios in which large background work must not disturb the site load. */
final class MaintenanceScenarios {
  private static final org.apache.hadoop.fs.Path ROOT = new org.apache.hadoop.fs.Path("/");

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
}
