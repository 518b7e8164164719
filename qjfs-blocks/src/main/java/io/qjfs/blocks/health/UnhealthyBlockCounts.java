package io.qjfs.blocks.health;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.node.NodeRegistry;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * The counts of the last index scan, and which of them later changes have invalidated. The methods
 * of a pass run on the maintenance thread, and the others on any thread.
 */
public final class UnhealthyBlockCounts {
  /** See {@link BlockStatistics} for the meaning of the values. */
  public record Snapshot(
      long missingCount, long underReplicatedCount, long corruptCount, boolean isExact) {}

  private record Pass(
      long number,
      long missingCount,
      long underReplicatedCount,
      long corruptCount,
      long declaredDeadCount) {}

  /** The result of a pass of the {@link LossCounter}, and the registry's counters at its start. */
  record Losses(
      long passNumber,
      long missingCount,
      long underReplicatedCount,
      long unreachableCount,
      long declaredDeadCount,
      long declaredStaleCount) {}

  // Each of the first three flags means that some block has been in that condition.
  private static final int MISSING = 1;
  private static final int UNDER_REPLICATED = 2;
  private static final int CORRUPT = 4;
  private static final int POSITIVE_COUNT_CHANGED = 8;
  private static final int ALL_FLAGS = 15;
  private static final int RUNNING_PASS_SHIFT = 4;

  private final NodeRegistry registry;
  private final Predicate<BlockRecord> dependsOnDeletedReplica;

  /** The changes since the last finished pass began, and above them since the running one began. */
  private final AtomicInteger changeFlags = new AtomicInteger(ALL_FLAGS);

  private volatile Pass finishedPass = new Pass(0, 0, 0, 0, 0);
  private volatile Losses losses = new Losses(0, 0, 0, 0, 0, 0);
  private long lastPassNumber;
  private Pass runningPass = finishedPass;

  public UnhealthyBlockCounts(
      NodeRegistry registry, Predicate<BlockRecord> dependsOnDeletedReplica) {
    this.dependsOnDeletedReplica = dependsOnDeletedReplica;
    this.registry = registry;
  }

  /** Call it when a block may have become unhealthy. */
  public void recordBlock(BlockRecord block) {
    setFlags(classifyBlock(block) | (dependsOnDeletedReplica.test(block) ? UNDER_REPLICATED : 0));
  }

  /** Call it when a block may have become healthy or has been removed. */
  void recordChange() {
    setFlags(POSITIVE_COUNT_CHANGED);
  }

  public void invalidateCounts() {
    setFlags(ALL_FLAGS);
  }

  private void setFlags(int flags) {
    setBits(flags | (flags << RUNNING_PASS_SHIFT));
  }

  private void setBits(int bits) {
    if ((changeFlags.get() & bits) != bits) {
      changeFlags.updateAndGet(current -> current | bits);
    }
  }

  /** Orders the starts of the passes of both scans. */
  long allocatePassNumber() {
    return ++lastPassNumber;
  }

  /** Returns whether the repair scan is running, and has no result that is newer than a pass. */
  boolean hasRunningPassSince(long passNumber) {
    return runningPass.number > finishedPass.number && finishedPass.number < passNumber;
  }

  void setLosses(Losses losses) {
    this.losses = losses;
  }

  /** Returns the count of blocks whose live replicas are all on stale nodes. */
  public long getUnreachableCount() {
    Losses last = losses;
    if (registry.getNodes().stream().allMatch(node -> node.isResponsive() || !node.isLive())) {
      return 0;
    }
    return last.unreachableCount > 0 || last.declaredStaleCount == registry.getDeclaredStaleCount()
        ? last.unreachableCount
        : BlockStatistics.UNKNOWN_COUNT;
  }

  public void beginPass() {
    changeFlags.updateAndGet(flags -> flags & ALL_FLAGS);
    runningPass = new Pass(allocatePassNumber(), 0, 0, 0, registry.getDeclaredDeadCount());
  }

  /** Call it before the running pass removes omitted replicas of a block that it will count. */
  public void previewBlock(BlockRecord block) {
    setBits(classifyBlock(block) & getZeroCountFlags(finishedPass));
  }

  public void countBlock(BlockRecord block) {
    countFlags(classifyBlock(block));
  }

  /** Call it once per pass for each block with a journaled deletion, whose row may look healthy. */
  public void countBlockWithDeletion(BlockRecord block) {
    countFlags(dependsOnDeletedReplica.test(block) ? UNDER_REPLICATED : 0);
  }

  private void countFlags(int flags) {
    setBits(flags & getZeroCountFlags(finishedPass));
    runningPass =
        new Pass(
            runningPass.number,
            runningPass.missingCount + Integer.bitCount(flags & MISSING),
            runningPass.underReplicatedCount + Integer.bitCount(flags & UNDER_REPLICATED),
            runningPass.corruptCount + Integer.bitCount(flags & CORRUPT),
            runningPass.declaredDeadCount);
  }

  /** Returns whether the pass has counted a block. */
  public boolean finishPass() {
    finishedPass = runningPass;
    changeFlags.updateAndGet(flags -> flags >> RUNNING_PASS_SHIFT);
    return runningPass.underReplicatedCount + runningPass.corruptCount > 0;
  }

  /** Takes time proportional to the number of storage nodes. */
  public Snapshot getSnapshot(boolean hasInitialReports) {
    // A pass sets flags, removes omitted replicas, publishes and clears flags, in this order.
    boolean hasOmittedReplicas =
        registry.getNodes().stream().anyMatch(node -> node.getOmittedReplicaCount() > 0);
    int flags = changeFlags.get();
    Pass pass = finishedPass;
    if (!hasInitialReports
        || hasOmittedReplicas
        || pass.declaredDeadCount != registry.getDeclaredDeadCount()) {
      flags = ALL_FLAGS;
    }
    int unknownFlags = flags & getZeroCountFlags(pass);
    long missingCount =
        (unknownFlags & MISSING) == 0 ? pass.missingCount : BlockStatistics.UNKNOWN_COUNT;
    long underReplicatedCount =
        (unknownFlags & UNDER_REPLICATED) == 0
            ? pass.underReplicatedCount
            : BlockStatistics.UNKNOWN_COUNT;
    Losses last = losses;
    if (Math.max(pass.declaredDeadCount, last.declaredDeadCount)
        != registry.getDeclaredDeadCount()) {
      // Both passes began before the last death, so they may have counted a fraction of the blocks.
      missingCount = BlockStatistics.UNKNOWN_COUNT;
      underReplicatedCount = BlockStatistics.UNKNOWN_COUNT;
    } else if (flags != 0 && hasInitialReports && last.passNumber > pass.number) {
      missingCount = updateCount(missingCount, last.missingCount);
      underReplicatedCount = updateCount(underReplicatedCount, last.underReplicatedCount);
    }
    return new Snapshot(
        missingCount,
        underReplicatedCount,
        (unknownFlags & CORRUPT) == 0 ? pass.corruptCount : BlockStatistics.UNKNOWN_COUNT,
        pass.underReplicatedCount + pass.corruptCount > 0 ? flags == 0 : unknownFlags == 0);
  }

  /** Only the repair scan can prove a count of 0. */
  private static long updateCount(long scannedCount, long newerCount) {
    return newerCount > 0 ? newerCount : scannedCount == 0 ? 0 : BlockStatistics.UNKNOWN_COUNT;
  }

  private static int getZeroCountFlags(Pass pass) {
    return (pass.missingCount == 0 ? MISSING : 0)
        | (pass.underReplicatedCount == 0 ? UNDER_REPLICATED : 0)
        | (pass.corruptCount == 0 ? CORRUPT : 0);
  }

  private static int classifyBlock(BlockRecord block) {
    if (!block.needsRepair()) {
      return 0;
    }
    int readableCount = block.countReplicas(block::isReadable);
    return (readableCount == 0 ? MISSING : 0)
        | (readableCount < block.replication ? UNDER_REPLICATED : 0)
        | (block.countReplicas(Replica::isPresent) > readableCount ? CORRUPT : 0);
  }
}
