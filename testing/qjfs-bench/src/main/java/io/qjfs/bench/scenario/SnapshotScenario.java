package io.qjfs.bench.scenario;

import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.Mix;
import io.qjfs.bench.workload.SiteLoad;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/**
 * Measures the site's calls while the root has snapshots, while the large subtree is deleted below
 * them, during a diff, and while the snapshots are freed. Under load, either freeing would take
 * over half an hour at scale 1, so the load pauses for the rest of it.
 */
final class SnapshotScenario {
  private static final Path ROOT = new Path("/");
  private static final int SNAPSHOT_COUNT = 30;

  private static final int IDLE_SECONDS = 3;

  /** Freeing takes about 100 edits per second, and other background work a few per minute. */
  private static final int MAX_IDLE_EDITS = 5;

  private final ScenarioRun run;
  private final DistributedFileSystem fileSystem;
  private LoadSample allCalls;

  private SnapshotScenario(ScenarioRun run, DistributedFileSystem fileSystem) {
    this.run = run;
    this.fileSystem = fileSystem;
    allCalls = run.measureLoad(0);
  }

  /** Leaves the snapshots for the following scenarios, with as many changes as possible between. */
  static LoadSample addSnapshots(ScenarioRun run) throws IOException {
    return ThroughputScenarios.runWithPipelining(run, SnapshotScenario::addSnapshotsAmidChanges);
  }

  private static LoadSample addSnapshotsAmidChanges(ScenarioRun run) throws IOException {
    run.getLoad().startClosedLoop(Mix.CHANGES, StandbyScenarios.CHANGE_DEPTH);
    try (DistributedFileSystem fileSystem = run.getLoad().openSuperuserFileSystem()) {
      var scenario = new SnapshotScenario(run, fileSystem);
      scenario.createSnapshots(run.getSeconds() / SNAPSHOT_COUNT);
      run.getResult()
          .putValue("keptFiles", fileSystem.getContentSummary(ROOT).getSnapshotFileCount());
      return scenario.allCalls.appendSample(run.finishLoad());
    }
  }

  static LoadSample runSnapshots(ScenarioRun run) throws IOException {
    SiteLoad load = run.getLoad();
    SiteModel model = load.getNamespace().getModel();
    SiteInode subtree = model.newInode().selectInode(model.getLargeSubtree());
    if (load.getNamespace().isExcluded(subtree)) {
      throw new IllegalStateException("An earlier scenario has deleted the large subtree");
    }
    load.getNamespace().excludeLargeSubtree();
    load.stopLoad();
    load.startSiteLoad();
    try (DistributedFileSystem fileSystem = load.openSuperuserFileSystem()) {
      var scenario = new SnapshotScenario(run, fileSystem);
      scenario.measurePhases(subtree);
      return scenario.allCalls.appendSample(run.finishLoad());
    }
  }

  private void createSnapshots(double intervalSeconds) throws IOException {
    fileSystem.allowSnapshot(ROOT);
    double slowestSeconds = 0;
    for (int index = 0; index < SNAPSHOT_COUNT; index++) {
      long startNanos = System.nanoTime();
      fileSystem.createSnapshot(ROOT, "s" + index);
      slowestSeconds = Math.max(slowestSeconds, ScenarioRun.getSecondsSince(startNanos));
      ScenarioRun.sleepSeconds(intervalSeconds);
    }
    run.getResult().putFigure("slowestCreationMs", 1e3 * slowestSeconds);
    recordSample("creations", run.getLoad().takeSample());
  }

  private void measurePhases(SiteInode subtree) throws IOException {
    recordSample("healthy", run.measureLoad(10));
    createSnapshots(0.5);
    recordSample("withSnapshots", run.measureLoad(10));

    fileSystem.delete(new Path(subtree.getPath()), true);
    run.getResult().putValue("deletedFiles", subtree.getSummary().fileCount());
    finishFreeing("delete");
    run.getLoad().startSiteLoad();
    long keptCount =
        fileSystem.getContentSummary(new Path("/.snapshot/s0" + subtree.getPath())).getFileCount();
    if (keptCount != subtree.getSummary().fileCount()) {
      run.getLoad()
          .recordWrongAnswer(
              "Files of the deleted subtree in a snapshot: expected=%d, actual=%d"
                  .formatted(subtree.getSummary().fileCount(), keptCount));
    }

    fileSystem.createSnapshot(ROOT, "s" + SNAPSHOT_COUNT);
    long startNanos = System.nanoTime();
    run.getResult()
        .putValue(
            "diffEntries",
            fileSystem
                .getSnapshotDiffReport(ROOT, "s0", "s" + SNAPSHOT_COUNT)
                .getDiffList()
                .size());
    run.getResult().putFigure("diffSeconds", ScenarioRun.getSecondsSince(startNanos));
    recordSample("diff", run.getLoad().takeSample());

    for (int index = 0; index <= SNAPSHOT_COUNT; index++) {
      fileSystem.deleteSnapshot(ROOT, "s" + index);
    }
    finishFreeing("freeing");
    long unfreedCount = fileSystem.getContentSummary(ROOT).getSnapshotFileCount();
    if (unfreedCount != 0) {
      run.getLoad()
          .recordWrongAnswer("Files of deleted snapshots: expected=0, actual=" + unfreedCount);
    }
    fileSystem.disallowSnapshot(ROOT);
  }

  /**
   * Measures the calls since the last sample, stops the load, and waits for the background work.
   */
  private void finishFreeing(String phaseName) throws IOException {
    long startNanos = System.nanoTime();
    ScenarioRun.sleepSeconds(run.getSeconds());
    recordSample(phaseName, run.finishLoad());
    String activeId = run.findActive();
    long txid = run.getAdmin().getAppliedTxid(activeId);
    long previousTxid;
    do {
      ScenarioRun.sleepSeconds(IDLE_SECONDS);
      previousTxid = txid;
      txid = run.getAdmin().getAppliedTxid(activeId);
    } while (txid - previousTxid > MAX_IDLE_EDITS);
    run.getResult().putFigure(phaseName + "Seconds", ScenarioRun.getSecondsSince(startNanos));
  }

  private void recordSample(String name, LoadSample sample) {
    allCalls = allCalls.appendSample(run.putLatencies(name, sample));
  }
}
