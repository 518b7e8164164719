package io.qjfs.blocks.repair;

import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.health.ScanRequests;
import io.qjfs.blocks.health.UnhealthyBlockCounts;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.policy.ReplicaPlacement;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and handles the blocks that the {@link IndexScanner} selects. Maintenance thread only.
 */
public final class BlockVisitor {
  private static final int MAX_TRACKED_EXPECTED_BLOCKS = 1 << 16;
  private static final int GROUP_VISIT_COST = 10;

  /** Whether a command could improve a block of this pass. */
  boolean hasRepairableBlocks;

  /** Whether this pass has found an unreported target whose node may still report it. */
  boolean hasUnexpirableTarget;

  private final BlockOptions options;
  private final ServiceClock clock;
  private final BlockIndex index;
  private final ReplicaPlacement placement;
  private final UnhealthyBlockCounts counts;
  private final ScanRequests scans;
  private final DrainMonitor drainMonitor;
  private final Supplier<@Nullable ActiveEpoch> activeEpoch;
  private final BlockRecord block = new BlockRecord();

  /** When each complete block was first seen with a target that had not reported it. */
  private Map<Long, Long> expectedSinceMillis = new HashMap<>();

  private Map<Long, Long> previousExpectedSinceMillis = new HashMap<>();

  public BlockVisitor(
      BlockOptions options,
      ServiceClock clock,
      BlockIndex index,
      ReplicaPlacement placement,
      UnhealthyBlockCounts counts,
      ScanRequests scans,
      DrainMonitor drainMonitor,
      Supplier<@Nullable ActiveEpoch> activeEpoch) {
    this.options = options;
    this.clock = clock;
    this.index = index;
    this.placement = placement;
    this.counts = counts;
    this.scans = scans;
    this.drainMonitor = drainMonitor;
    this.activeEpoch = activeEpoch;
  }

  /** Returns the work of the last visit, in units of one replicated block. */
  int getLastVisitCost() {
    return block.isGroup() ? GROUP_VISIT_COST : 1;
  }

  void beginPass() {
    hasRepairableBlocks = false;
    hasUnexpirableTarget = false;
    previousExpectedSinceMillis = expectedSinceMillis;
    expectedSinceMillis = new HashMap<>();
  }

  /** Visits a block that no worker has counted. Without {@code isCounting}, it only purges. */
  void visitUncountedBlock(long blockId, boolean isCounting) {
    if (purgeBlock(blockId, isCounting) && isCounting) {
      drainMonitor.checkBlock(block);
      if (block.isComplete()) {
        counts.countBlock(block);
      }
      proposeRepair();
    }
  }

  void visitCountedBlock(long blockId) {
    if (purgeBlock(blockId, false)) {
      drainMonitor.checkBlock(block);
      proposeRepair();
    }
  }

  /** Leaves the {@link DrainMonitor} alone, so workers may be running. */
  void visitExcessBlock(long blockId) {
    if (index.snapshotBlock(blockId, block)) {
      proposeRepair();
    }
  }

  /** Such a block's row may look healthy, although it depends on an absent node. */
  void visitBlockWithDeletion(long blockId) {
    if (index.snapshotBlock(blockId, block)) {
      counts.countBlockWithDeletion(block);
      drainMonitor.checkBlock(block);
    }
  }

  /** Visits a block of {@link DrainMonitor#collectExceptionalBlocks}. */
  void visitExceptionalBlock(long blockId) {
    if (index.snapshotBlock(blockId, block)
        && block.countReplicas(replica -> !replica.node.isInService()) > 0) {
      drainMonitor.checkBlock(block);
    }
  }

  /** Returns false if the block has been removed. */
  private boolean purgeBlock(long blockId, boolean isCounting) {
    try {
      if (!index.lockBlock(blockId, block)) {
        return false;
      }
      int replicaCount = block.getReplicaCount();
      counts.previewBlock(block);
      block.purgeReplicas();
      if (isCounting && block.isComplete()) {
        expireExpectedReplicas();
      }
      if (isCounting && block.needsRepair()) {
        // Under the lock, so that the removal of this block sees it.
        scans.setMayCountUnhealthyBlocks(true);
      }
      if (!block.isComplete() || block.getReplicaCount() != replicaCount) {
        index.storeAndUnlock(block);
      }
      return true;
    } finally {
      index.unlockBlock(block);
    }
  }

  private void proposeRepair() {
    ActiveEpoch active = activeEpoch.get();
    if (active != null
        && block.isComplete()
        && (block.needsRepair()
            || block.countReplicas(replica -> !replica.node.isInService()) > 0
            || placement.isMisplaced(block))) {
      hasRepairableBlocks |= active.repairs().proposeBlock(block);
    }
  }

  private void expireExpectedReplicas() {
    Predicate<Replica> isExpected =
        replica -> replica.state == ReplicaState.EXPECTED && block.isValid(replica);
    Predicate<Replica> canExpire =
        isExpected.and(replica -> !replica.node.mayHaveUnreportedReplicas());
    int expiringCount = block.countReplicas(canExpire);
    if (expiringCount < block.countReplicas(isExpected)) {
      hasUnexpirableTarget = true;
    }
    if (expiringCount == 0) {
      return;
    }
    long nowMillis = clock.getTimeMillis();
    long sinceMillis = previousExpectedSinceMillis.getOrDefault(block.blockId, nowMillis);
    if (nowMillis - sinceMillis > options.staleTimeoutMillis()) {
      block.selectNodes(canExpire).forEach(node -> node.getReports().recordExpiredTarget());
      block.removeReplicas(canExpire);
    } else if (expectedSinceMillis.size() < MAX_TRACKED_EXPECTED_BLOCKS) {
      expectedSinceMillis.put(block.blockId, sinceMillis);
    }
  }
}
