package io.qjfs.bench.scenario;

import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.scenario.ServerFaults.Action;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.StorageLoss;
import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.common.config.StorageConfig;
import io.qjfs.harness.ClusterStatus;
import io.qjfs.harness.Polling;
import io.qjfs.storagesim.SimulatorControl;
import io.qjfs.storagesim.site.SiteModel;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Scenarios in which a third of the storage nodes fall silent, and later return. */
final class StorageLossScenarios {
  /** The default of {@code dfs.client.socket-timeout}. */
  private static final double CONNECT_TIMEOUT_SECONDS = 60;

  private static final int SAMPLED_BLOCK_COUNT = 1_000_000;

  /** Allows for the error of the sample. */
  private static final double MINIMUM_MISSING_SHARE = 0.9;

  private static final int QUIET_HEARTBEAT_COUNT = 3;

  private StorageLossScenarios() {}

  static LoadSample runStorageLoss(ScenarioRun run) throws IOException {
    ScenarioResult result = run.getResult();
    SimulatorControl simulator = run.getCluster().getSimulator();
    int lostCount = getLostNodeCount(run);
    long missingCount = estimateMissingBlocks(run.getLoad().getNamespace().getModel(), lostCount);
    result.putValue("expectedMissingBlocks", missingCount);
    run.markFault("Silencing %d storage nodes".formatted(lostCount));
    try {
      silenceNodes(run);
      waitForBlocks(run, "dead nodes", blocks -> blocks.deadNodeCount() >= lostCount);
      long deadNanos = System.nanoTime();
      long copyCount = simulator.getStatistics().transferredReplicaCount();
      result.putFigure("deadSeconds", ScenarioRun.getSecondsSince(run.getFaultNanos()));
      BlockStatistics counted =
          waitForBlocks(
              run,
              "a count of about %d missing blocks".formatted(missingCount),
              blocks ->
                  blocks.missingBlockCount() >= MINIMUM_MISSING_SHARE * (double) missingCount);
      result.putFigure("countSeconds", ScenarioRun.getSecondsSince(deadNanos));
      result.putValue("missingBlocks", counted.missingBlockCount());
      ScenarioRun.sleepSeconds(run.getSeconds());
      copyCount = simulator.getStatistics().transferredReplicaCount() - copyCount;
      result.putFigure(
          "copiesPerSecond", (double) copyCount / ScenarioRun.getSecondsSince(deadNanos));
    } finally {
      restoreNodes(run);
    }
    long returnNanos = System.nanoTime();
    waitForReplicas(run);
    result.putFigure("returnSeconds", ScenarioRun.getSecondsSince(returnNanos));
    LoadSample sample = run.finishLoad();
    finishRepair(run);
    return sample;
  }

  /** The active and a journal server fall silent with the storage nodes. */
  static LoadSample runZoneLoss(ScenarioRun run) throws IOException {
    String activeId = run.findActive();
    String journalId = run.getCluster().getNodeIds(ClusterStatus.JOURNAL_ROLE).getFirst();
    run.getResult().putValue("packetsDropped", run.getCluster().dropsPackets());
    Runnable silence = run.getCluster().getFaults().prepareAction(Action.SILENCE, activeId);
    var failover = FailoverMeter.measureHealthyPeriod(run, activeId);
    run.getCluster().recordFinalFigures(List.of(activeId));
    failover.startTakeover();
    run.markFault(
        "Silencing %s, %s and a third of the storage nodes".formatted(activeId, journalId));
    try {
      run.getLocal().freezeJvm(journalId);
      silence.run();
      silenceNodes(run);
      failover.measureFault(run.getSeconds());
      failover.waitForSuccessor();
    } finally {
      run.getLocal().resumeNode(journalId);
      restoreNodes(run);
      run.applyAction(Action.REBOOT, activeId);
    }
    LoadSample sample = failover.finishFailover();
    finishRepair(run);
    return sample;
  }

  private static int getLostNodeCount(ScenarioRun run) {
    return run.getLoad().getNamespace().getModel().getParameters().nodeCount() / 3;
  }

  /** Returns the generated blocks that only the first {@code nodeCount} nodes hold. */
  private static long estimateMissingBlocks(SiteModel model, int nodeCount) {
    long blockCount = model.getBlockCount();
    LongStream ranks =
        blockCount <= SAMPLED_BLOCK_COUNT
            ? LongStream.range(0, blockCount)
            : new SplittableRandom(1).longs(SAMPLED_BLOCK_COUNT, 0, blockCount);
    int[] nodes = new int[SiteModel.MAXIMUM_REPLICATION];
    long missingCount =
        ranks
            .filter(
                rank ->
                    Arrays.stream(nodes, 0, model.getBlocks().getReplicaNodes(rank, nodes))
                        .allMatch(node -> node < nodeCount))
            .count();
    return missingCount * Math.max(blockCount, SAMPLED_BLOCK_COUNT) / SAMPLED_BLOCK_COUNT;
  }

  private static void silenceNodes(ScenarioRun run) throws IOException {
    double timeoutSeconds = Math.min(CONNECT_TIMEOUT_SECONDS, run.getSeconds());
    run.getLoad()
        .getStorageLoss()
        .startLoss(getLostNodeCount(run), Duration.ofMillis(Math.round(1e3 * timeoutSeconds)));
    run.getCluster().getSimulator().stopNodes(0, getLostNodeCount(run));
  }

  private static void restoreNodes(ScenarioRun run) throws IOException {
    StorageLoss loss = run.getLoad().getStorageLoss();
    run.getResult()
        .putFigure(
            "lostTargetSeconds", (loss.getLastSilentTargetNanos() - run.getFaultNanos()) / 1e9);
    run.printEvent("The storage nodes return");
    run.getCluster().getSimulator().startNodes(0, getLostNodeCount(run));
    loss.endLoss();
  }

  private static void waitForReplicas(ScenarioRun run) {
    run.getCluster().waitUntilHealthy();
    waitForBlocks(
        run,
        "the full replication of every block",
        blocks -> blocks.missingBlockCount() == 0 && blocks.underReplicatedBlockCount() == 0);
  }

  /** Waits until no replica moves, so that the verification can check every location. */
  private static void finishRepair(ScenarioRun run) throws IOException {
    StorageLoss loss = run.getLoad().getStorageLoss();
    run.getResult().putValue("abandonedBlocks", loss.takeAbandonedBlockCount());
    waitForReplicas(run);
    SimulatorControl simulator = run.getCluster().getSimulator();
    Duration quietTime = getConfig(run).heartbeatInterval().multipliedBy(QUIET_HEARTBEAT_COUNT);
    Polling.waitUntil(
        "the deletion of excess replicas",
        TargetCluster.TIMEOUT,
        () -> {
          long deletedCount = simulator.getStatistics().deletedReplicaCount();
          Polling.sleepFor(quietTime);
          return simulator.getStatistics().deletedReplicaCount() == deletedCount;
        });
    loss.endRepair();
  }

  private static BlockStatistics waitForBlocks(
      ScenarioRun run, String description, Predicate<BlockStatistics> condition) {
    run.printEvent("Waiting for " + description);
    String activeId = run.findActive();
    return Polling.waitForValue(
        description,
        TargetCluster.TIMEOUT.plus(getConfig(run).deadTimeout()),
        () -> run.getAdmin().getNamespace(activeId).blocks(),
        condition);
  }

  private static StorageConfig getConfig(ScenarioRun run) {
    return run.getAdmin().getConfig().storage();
  }
}
