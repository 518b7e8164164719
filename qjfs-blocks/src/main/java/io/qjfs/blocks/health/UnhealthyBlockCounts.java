package io.qjfs.blocks.health;

import static io.qjfs.blocks.health.BlockStatistics.UNKNOWN_COUNT;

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
  /**
   * See {@link BlockStatistics} for the meaning of the values, which include the {@code groups}.
   */
  public record Snapshot(
      long missingCount,
      long underReplicatedCount,
      long corruptCount,
      boolean isExact,
      Share groups) {
    public Snapshot(
        long missingCount, long underReplicatedCount, long corruptCount, boolean isExact) {
      this(missingCount, underReplicatedCount, corruptCount, isExact, new Share(0, 0, 0));
    }

    public Share getReplicatedShare() {
      return new Share(
          subtractCount(missingCount, groups.missingCount),
          subtractCount(underReplicatedCount, groups.underReplicatedCount),
          subtractCount(corruptCount, groups.corruptCount));
    }

    private static long subtractCount(long totalCount, long groupCount) {
      return totalCount == UNKNOWN_COUNT ? UNKNOWN_COUNT : totalCount - groupCount;
    }
  }

  /** The part of a {@link Snapshot} that concerns either block groups or replicated blocks. */
  public record Share(long missingCount, long underReplicatedCount, long corruptCount) {}

  /** Counts of complete blocks. Not thread-safe. */
  public static final class ClassCounts {
    private long missingCount;
    private long underReplicatedCount;
    private long unreachableCount;
    private long corruptCount;

    /** Adds blocks whose replicas are all valid, and of which a reader needs {@code minCount}. */
    public void addBlocks(
        long blockCount, int replication, int minCount, int liveCount, int responsiveCount) {
      missingCount += liveCount < minCount ? blockCount : 0;
      underReplicatedCount += liveCount < replication ? blockCount : 0;
      unreachableCount += liveCount >= minCount && responsiveCount < minCount ? blockCount : 0;
    }

    private void addFlags(int flags) {
      missingCount += Integer.bitCount(flags & MISSING);
      underReplicatedCount += Integer.bitCount(flags & UNDER_REPLICATED);
      corruptCount += Integer.bitCount(flags & CORRUPT);
    }

    private void addCounts(ClassCounts other) {
      missingCount += other.missingCount;
      underReplicatedCount += other.underReplicatedCount;
      unreachableCount += other.unreachableCount;
    }

    private Share toShare(int hiddenFlags) {
      return new Share(
          (hiddenFlags & MISSING) == 0 ? missingCount : UNKNOWN_COUNT,
          (hiddenFlags & UNDER_REPLICATED) == 0 ? underReplicatedCount : UNKNOWN_COUNT,
          (hiddenFlags & CORRUPT) == 0 ? corruptCount : UNKNOWN_COUNT);
    }

    private int getFlags() {
      return (missingCount > 0 ? MISSING : 0)
          | (underReplicatedCount > 0 ? UNDER_REPLICATED : 0)
          | (corruptCount > 0 ? CORRUPT : 0);
    }
  }

  /** The counts of a pass, and the registry's counters at its start. */
  private record Pass(
      ClassCounts blockCounts,
      ClassCounts groupCounts,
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

  private volatile Pass finishedPass = new Pass(new ClassCounts(), new ClassCounts(), 0, 0);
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

  /** Returns whether a node has become stale or dead since the last pass began. */
  public boolean hasNewAbsence() {
    return runningPass.declaredDeadCount != registry.getDeclaredDeadCount()
        || runningPass.declaredStaleCount != registry.getDeclaredStaleCount();
  }

  /** Returns whether the last pass has a count that the return of a stale node would change. */
  public boolean hasUnreachableBlocks() {
    return finishedPass.blockCounts.unreachableCount > 0;
  }

  /** Returns the count of blocks whose live replicas are all on stale nodes. */
  public long getUnreachableCount() {
    Pass last = finishedPass;
    if (registry.getNodes().stream().allMatch(node -> node.isResponsive() || !node.isLive())) {
      return 0;
    }
    return last.blockCounts.unreachableCount > 0
            || last.declaredStaleCount == registry.getDeclaredStaleCount()
        ? last.blockCounts.unreachableCount
        : UNKNOWN_COUNT;
  }

  public void beginPass() {
    changeFlags.updateAndGet(flags -> flags & ALL_FLAGS);
    runningPass =
        new Pass(
            new ClassCounts(),
            new ClassCounts(),
            registry.getDeclaredDeadCount(),
            registry.getDeclaredStaleCount());
  }

  /** Call it, on any thread, before the running pass removes omitted replicas of a block. */
  public void previewBlock(BlockRecord block) {
    setBits(classifyBlock(block) & getZeroCountFlags(finishedPass));
  }

  public void countBlock(BlockRecord block) {
    countFlags(block, classifyBlock(block));
    int minCount = block.getMinUnitCount();
    if (block.countUnits(block::isReadable) >= minCount
        && block.countUnits(each -> block.isReadable(each) && each.node.isResponsive())
            < minCount) {
      runningPass.blockCounts.unreachableCount++;
    }
  }

  public void addCounts(ClassCounts blocks, ClassCounts groups) {
    setBits((blocks.getFlags() | groups.getFlags()) & getZeroCountFlags(finishedPass));
    runningPass.blockCounts.addCounts(blocks);
    runningPass.blockCounts.addCounts(groups);
    runningPass.groupCounts.addCounts(groups);
  }

  /** Call it once per pass for each block with a journaled deletion, whose row may look healthy. */
  public void countBlockWithDeletion(BlockRecord block) {
    countFlags(block, dependsOnDeletedReplica.test(block) ? UNDER_REPLICATED : 0);
  }

  private void countFlags(BlockRecord block, int flags) {
    setBits(flags & getZeroCountFlags(finishedPass));
    runningPass.blockCounts.addFlags(flags);
    runningPass.groupCounts.addFlags(block.isGroup() ? flags : 0);
  }

  /** Returns whether the pass has counted a block. */
  public boolean finishPass() {
    finishedPass = runningPass;
    changeFlags.updateAndGet(flags -> flags >> RUNNING_PASS_SHIFT);
    return runningPass.blockCounts.getFlags() != 0;
  }

  /** Takes time proportional to the number of storage nodes. */
  public Snapshot getSnapshot(boolean hasInitialReports) {
    // A pass sets flags, removes omitted replicas, publishes and clears flags, in this order.
    boolean hasOmittedReplicas =
        registry.getNodes().stream().anyMatch(node -> node.getOmittedReplicaCount() > 0);
    int flags = changeFlags.get();
    Pass pass = finishedPass;
    boolean predatesDeath = pass.declaredDeadCount != registry.getDeclaredDeadCount();
    if (!hasInitialReports || hasOmittedReplicas || predatesDeath) {
      flags = ALL_FLAGS;
    }
    int unknownFlags = flags & getZeroCountFlags(pass);
    // A pass that began before the last death may have counted a fraction of the blocks.
    int hiddenFlags = unknownFlags | (predatesDeath ? MISSING | UNDER_REPLICATED : 0);
    ClassCounts blockCounts = pass.blockCounts;
    Share total = blockCounts.toShare(hiddenFlags);
    return new Snapshot(
        total.missingCount,
        total.underReplicatedCount,
        total.corruptCount,
        blockCounts.getFlags() != 0 ? flags == 0 : unknownFlags == 0,
        pass.groupCounts.toShare(hiddenFlags));
  }

  private static int getZeroCountFlags(Pass pass) {
    return (MISSING | UNDER_REPLICATED | CORRUPT) & ~pass.blockCounts.getFlags();
  }

  private static int classifyBlock(BlockRecord block) {
    if (!block.needsRepair()) {
      return 0;
    }
    if (block.isInternalBlock()) {
      return block.queryWholeBlock(() -> classifyBlock(block));
    }
    int readableCount = block.countUnits(block::isReadable);
    return (readableCount < block.getMinUnitCount() ? MISSING : 0)
        | (readableCount < block.replication ? UNDER_REPLICATED : 0)
        | (block.countReplicas(Replica::isPresent) > block.countReplicas(block::isReadable)
            ? CORRUPT
            : 0);
  }
}
