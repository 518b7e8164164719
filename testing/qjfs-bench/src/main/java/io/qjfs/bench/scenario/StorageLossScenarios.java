package io.qjfs.bench.scenario;

import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.scenario.ServerFaults.Action;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.StorageLoss;
import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.common.config.StorageConfig;
import io.qjfs.harness.ClusterStatus;
import io.qjfs.harness.Polling;
import io.qjfs.storagesim.NodeConditions;
import io.qjfs.storagesim.SimulatorControl;
import io.qjfs.storagesim.SimulatorStatistics;
import io.qjfs.storagesim.site.NodeTopology;
import io.qjfs.storagesim.site.SiteModel;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Scenarios in which a third of the storage nodes fall silent, and later return. */
final class StorageLossScenarios {
  /** The default of {@code dfs.client.socket-timeout}. */
  private static final double CONNECT_TIMEOUT_SECONDS = 60;

  private static final int SAMPLED_BLOCK_COUNT = 1_000_000;

  /** The sample's error is far smaller, unless a count is only a few blocks. */
  private static final double COUNT_TOLERANCE = 0.1;

  private static final int QUIET_HEARTBEAT_COUNT = 3;

  /** A fifth of a link of 10 Gbit/s. */
  private static final long COPY_BYTES_PER_SECOND = 250_000_000;

  private static final Duration DELETION_TIME = Duration.ofMillis(1);

  /** One node in this many is full, and as many are busy. */
  private static final int IMPAIRED_NODE_INTERVAL = 50;

  private static final Duration ZONE_ROUND_TRIP = Duration.ofMillis(2);
  private static final int BUSY_STREAM_COUNT = 100;
  private static final double SAMPLE_INTERVAL_SECONDS = 0.7;

  /** The generated blocks that have lost all their replicas, and those that have lost any. */
  private record Losses(long missingCount, long underReplicatedCount) {}

  private StorageLossScenarios() {}

  static LoadSample runStorageLoss(ScenarioRun run) throws IOException {
    ScenarioResult result = run.getResult();
    SimulatorControl simulator = run.getCluster().getSimulator();
    int lostCount = getLostNodeCount(run);
    Losses losses = estimateLosses(run.getLoad().getNamespace().getModel(), lostCount);
    long siteReplicaCount = simulator.getStatistics().addedSiteReplicaCount();
    limitNodes(run);
    run.markFault("Silencing %d storage nodes".formatted(lostCount));
    try {
      silenceNodes(run);
      waitForBlocks(run, "dead nodes", blocks -> blocks.deadNodeCount() >= lostCount);
      result.putFigure("deadSeconds", ScenarioRun.getSecondsSince(run.getFaultNanos()));
      checkCounts(run, losses);
      measureCopies(run);
    } finally {
      restoreNodes(run);
    }
    long returnNanos = System.nanoTime();
    waitForReplicas(run);
    result.putFigure("returnSeconds", ScenarioRun.getSecondsSince(returnNanos));
    measureDeletions(run, siteReplicaCount);
    LoadSample sample = run.finishLoad();
    simulator.setConditions(0, Integer.MAX_VALUE, NodeConditions.IDEAL);
    finishRepair(run);
    return sample;
  }

  /** Limits the rate of every node's commands, and makes the last nodes full or busy. */
  private static void limitNodes(ScenarioRun run) throws IOException {
    SimulatorControl simulator = run.getCluster().getSimulator();
    int nodeCount = getTopology(run).nodeCount();
    int impairedCount = nodeCount / IMPAIRED_NODE_INTERVAL;
    simulator.setConditions(0, nodeCount, createConditions(NodeConditions.UNLIMITED, 0));
    simulator.setConditions(nodeCount - impairedCount, impairedCount, createConditions(0, 0));
    simulator.setConditions(
        nodeCount - 2 * impairedCount,
        impairedCount,
        createConditions(NodeConditions.UNLIMITED, BUSY_STREAM_COUNT));
  }

  private static NodeConditions createConditions(long freeBytes, int streamCount) {
    return new NodeConditions(freeBytes, streamCount, DELETION_TIME, COPY_BYTES_PER_SECOND);
  }

  /** The first counts that the active shows after the last death must be right. */
  private static void checkCounts(ScenarioRun run, Losses expected) throws IOException {
    long deadNanos = System.nanoTime();
    BlockStatistics counted =
        waitForBlocks(
            run,
            "a count of the missing and under-replicated blocks",
            blocks -> blocks.missingBlockCount() >= 0 && blocks.underReplicatedBlockCount() >= 0);
    ScenarioResult result = run.getResult();
    result.putFigure("countSeconds", ScenarioRun.getSecondsSince(deadNanos));
    result.putValue("expectedMissingBlocks", expected.missingCount());
    result.putValue("missingBlocks", counted.missingBlockCount());
    result.putValue("expectedUnderReplicatedBlocks", expected.underReplicatedCount());
    result.putValue("underReplicatedBlocks", counted.underReplicatedBlockCount());
    // The driver's blocks add to both counts, and each copy may have repaired one.
    long copyCount = run.getCluster().getSimulator().getStatistics().transferredReplicaCount();
    double minimumShare = 1 - COUNT_TOLERANCE;
    if ((double) (counted.missingBlockCount() + copyCount)
            < minimumShare * (double) expected.missingCount()
        || (double) (counted.underReplicatedBlockCount() + copyCount)
            < minimumShare * (double) expected.underReplicatedCount()) {
      run.getLoad()
          .recordWrongAnswer("Block counts: expected=%s, actual=%s".formatted(expected, counted));
    }
  }

  private static void measureCopies(ScenarioRun run) throws IOException {
    run.printEvent("Measuring the repair");
    SimulatorControl simulator = run.getCluster().getSimulator();
    long startCount = simulator.getStatistics().transferredReplicaCount();
    long startNanos = System.nanoTime();
    var copyingShares = new DoubleSummaryStatistics();
    SimulatorStatistics statistics;
    do {
      ScenarioRun.sleepSeconds(SAMPLE_INTERVAL_SECONDS);
      statistics = simulator.getStatistics();
      copyingShares.accept(
          (double) statistics.copyingNodeCount() / (double) statistics.runningNodeCount());
    } while (ScenarioRun.getSecondsSince(startNanos) < run.getSeconds());
    double copyCount = (double) (statistics.transferredReplicaCount() - startCount);
    run.getResult()
        .putFigure("copiesPerSecond", copyCount / ScenarioRun.getSecondsSince(startNanos));
    run.getResult().putFigure("copyingNodeShare", copyingShares.getAverage());
  }

  /** Waits until the generated blocks have exactly as many replicas as before the loss. */
  private static void measureDeletions(ScenarioRun run, long expectedCount) throws IOException {
    run.printEvent("Measuring the deletion of excess replicas");
    SimulatorControl simulator = run.getCluster().getSimulator();
    long startNanos = System.nanoTime();
    long excessCount = simulator.getStatistics().addedSiteReplicaCount() - expectedCount;
    long count =
        Polling.waitForValue(
                "the deletion of excess replicas",
                TargetCluster.TIMEOUT,
                simulator::getStatistics,
                statistics -> statistics.addedSiteReplicaCount() <= expectedCount)
            .addedSiteReplicaCount();
    double seconds = ScenarioRun.getSecondsSince(startNanos);
    run.getResult().putFigure("excessSeconds", seconds);
    run.getResult().putFigure("deletionsPerSecond", (double) excessCount / seconds);
    if (count < expectedCount) {
      run.getLoad()
          .recordWrongAnswer("Needed replicas were deleted: count=" + (expectedCount - count));
    }
  }

  /** The active and a journal server fall silent with the storage nodes. */
  static LoadSample runZoneLoss(ScenarioRun run) throws IOException {
    String activeId = run.findActive();
    List<String> journalIds = run.getCluster().getNodeIds(ClusterStatus.JOURNAL_ROLE);
    String journalId = journalIds.getFirst();
    if (getTopology(run).zoneCount() > 1
        && run.getCluster().dropsPackets()
        && run.getCluster().getFaults() instanceof LocalFaults faults) {
      faults.addJournalDelay(journalIds.subList(1, journalIds.size()), ZONE_ROUND_TRIP);
    }
    run.getResult().putValue("packetsDropped", run.getCluster().dropsPackets());
    Runnable silence = run.getCluster().getFaults().prepareAction(Action.SILENCE, activeId);
    var failover = FailoverMeter.measureHealthyPeriod(run, activeId);
    run.getCluster().recordFinalFigures(List.of(activeId));
    failover.startTakeover();
    run.markFault(
        "Silencing %s, %s and %d storage nodes"
            .formatted(activeId, journalId, getLostNodeCount(run)));
    try {
      run.getLocal().freezeJvm(journalId);
      silence.run();
      silenceNodes(run);
      failover.measureFault(run.getSeconds());
      checkReadability(run, run.findSuccessor(activeId));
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

  /** With zones, every block must have a replica on a node that is not stale. */
  private static void checkReadability(ScenarioRun run, String activeId) throws IOException {
    if (getTopology(run).zoneCount() == 1) {
      return;
    }
    int lostCount = getLostNodeCount(run);
    BlockStatistics counted =
        waitForBlocks(
            run,
            activeId,
            "a count of the unreadable blocks",
            blocks ->
                blocks.staleNodeCount() + blocks.deadNodeCount() >= lostCount
                    && blocks.missingBlockCount() >= 0
                    && blocks.unreachableBlockCount() >= 0);
    long count = counted.missingBlockCount() + counted.unreachableBlockCount();
    run.getResult().putValue("unreadableBlocks", count);
    if (count > 0) {
      run.getLoad().recordWrongAnswer("Blocks are only in the lost zone: count=" + count);
    }
  }

  private static NodeTopology getTopology(ScenarioRun run) {
    return run.getLoad().getNamespace().getModel().getTopology();
  }

  private static int getLostNodeCount(ScenarioRun run) {
    NodeTopology topology = getTopology(run);
    return topology.zoneCount() > 1 ? topology.getNodesPerZone() : topology.nodeCount() / 3;
  }

  /** Returns the effect of losing the first {@code nodeCount} nodes. */
  private static Losses estimateLosses(SiteModel model, int nodeCount) {
    long blockCount = model.getBlockCount();
    LongStream ranks =
        blockCount <= SAMPLED_BLOCK_COUNT
            ? LongStream.range(0, blockCount)
            : new SplittableRandom(1).longs(SAMPLED_BLOCK_COUNT, 0, blockCount);
    int[] nodes = new int[SiteModel.MAXIMUM_REPLICATION];
    long missingCount = 0;
    long underReplicatedCount = 0;
    for (long rank : ranks.toArray()) {
      int replicaCount = model.getBlocks().getReplicaNodes(rank, nodes);
      long lostCount =
          Arrays.stream(nodes, 0, replicaCount).filter(node -> node < nodeCount).count();
      boolean isGroup = model.getBlocks().getReplicaId(nodes[0], rank) < 0;
      missingCount +=
          lostCount > (isGroup ? SiteModel.STRIPE_LAYOUT.parityUnits() : replicaCount - 1) ? 1 : 0;
      underReplicatedCount += lostCount > 0 ? 1 : 0;
    }
    long scaledCount = Math.max(blockCount, SAMPLED_BLOCK_COUNT);
    return new Losses(
        missingCount * scaledCount / SAMPLED_BLOCK_COUNT,
        underReplicatedCount * scaledCount / SAMPLED_BLOCK_COUNT);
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
    return waitForBlocks(run, run.findActive(), description, condition);
  }

  private static BlockStatistics waitForBlocks(
      ScenarioRun run, String activeId, String description, Predicate<BlockStatistics> condition) {
    run.printEvent("Waiting for " + description);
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
