package io.qjfs.bench.scenario;

import io.qjfs.bench.workload.Mix;
import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.harness.Polling;
import java.io.IOException;

/** Writes the edits that a restarting server of the aged site has to replay. */
public final class CheckpointAging {
  /** Half of the default checkpoint interval. */
  public static final long SITE_AGE_EDITS = 10_000_000;

  private static final int CHANGE_DEPTH = 4;

  private CheckpointAging() {}

  /** Runs the site's changes in a closed loop until the newest checkpoint is old enough. */
  static void ageCheckpoint(ScenarioRun run) throws IOException {
    double scale = run.getLoad().getNamespace().getModel().getParameters().scale();
    writeEdits(run, Math.round(SITE_AGE_EDITS * scale) - getAgeEdits(run));
  }

  /** Makes the standby store an image, which is then as old as the aged site's checkpoint. */
  static void ageImage(ScenarioRun run) throws IOException {
    long startNanos = System.nanoTime();
    CheckpointInfo image = run.getAdmin().storeImage(run.findStandby());
    run.getResult().putFigure("imageSeconds", ScenarioRun.getSecondsSince(startNanos));
    run.getResult().putValue("imageBytes", image.sizeBytes());
    writeEdits(
        run,
        Math.round(
            SITE_AGE_EDITS * run.getLoad().getNamespace().getModel().getParameters().scale()));
  }

  private static void writeEdits(ScenarioRun run, long missingCount) throws IOException {
    if (missingCount <= 0) {
      return;
    }
    run.printEvent("Writing %,d edits for a restart to replay".formatted(missingCount));
    TargetCluster cluster = run.getCluster();
    String activeId = run.findActive();
    long txid = cluster.getProbe().getAppliedTxid(activeId) + missingCount;
    ThroughputScenarios.runWithPipelining(
        run,
        _ -> {
          run.getLoad().startClosedLoop(Mix.CHANGES, CHANGE_DEPTH);
          cluster.getProbe().waitForTxid(activeId, txid);
          return run.finishLoad();
        });
    // At the site's rate, these edits would have left no backlog.
    cluster.waitForIncrementalReports();
    if (cluster.hasAdmin()) {
      Polling.waitForValue(
          "the deletion of replicas",
          TargetCluster.TIMEOUT,
          () -> run.getAdmin().getNamespace(activeId).blocks().pendingDeletionCount(),
          count -> count == 0);
    }
    cluster.waitUntilHealthy();
  }

  /** Returns the number of edits after the newest checkpoint of any namespace server. */
  static long getAgeEdits(ScenarioRun run) throws IOException {
    ServerProbe probe = run.getCluster().getProbe();
    long checkpointTxid = 0;
    for (String id : run.getCluster().getServerIds()) {
      checkpointTxid = Math.max(checkpointTxid, probe.getCheckpointTxid(id));
    }
    return probe.getAppliedTxid(run.findActive()) - checkpointTxid;
  }
}
