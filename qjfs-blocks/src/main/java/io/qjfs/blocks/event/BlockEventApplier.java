package io.qjfs.blocks.event;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.GroupIndexes;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.health.ScanRequests;
import io.qjfs.blocks.health.UnhealthyBlockCounts;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.InlineRows;
import io.qjfs.blocks.node.NodeProcess;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.OrphanedReplicas;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.store.inode.BlockConstruction;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed block changes to the index, in the order that {@link IndexUpdateQueue}
 * maintains. A removal may run concurrently with changes of other blocks.
 */
public final class BlockEventApplier {
  /** Receives each recovery that an edit starts. */
  @FunctionalInterface
  public interface RecoveryListener {
    void onRecoveryStarted(long blockId, BlockConstruction recovery, boolean wasUnderRecovery);
  }

  private static final ThreadLocal<BlockRecord> NEW_BLOCKS =
      ThreadLocal.withInitial(BlockRecord::new);

  private final NodeRegistry registry;
  private final BlockIndex index;
  private final OrphanedReplicas orphans;
  private final UnhealthyBlockCounts counts;
  private final ScanRequests scans;
  private final BooleanSupplier isActive;
  private final RecoveryListener recoveryListener;
  private final InlineRows inlineRows;
  private final LongAdder requiredReplicaCount = new LongAdder();

  public BlockEventApplier(
      NodeRegistry registry,
      BlockIndex index,
      OrphanedReplicas orphans,
      UnhealthyBlockCounts counts,
      ScanRequests scans,
      BooleanSupplier isActive,
      RecoveryListener recoveryListener) {
    this.registry = registry;
    this.index = index;
    this.orphans = orphans;
    this.counts = counts;
    this.scans = scans;
    this.isActive = isActive;
    this.recoveryListener = recoveryListener;
    inlineRows = new InlineRows(index.getTable(), registry);
  }

  /** Returns the sum of the replication of all blocks. */
  public long getRequiredReplicaCount() {
    return requiredReplicaCount.sum();
  }

  public void addRequiredReplicas(long count) {
    requiredReplicaCount.add(count);
  }

  /** Stores complete blocks of a checkpoint. Callable from many threads. */
  void loadBlocks(
      long[] blockIds, long[] generationStamps, long[] lengths, int[] replications, int count) {
    long replicationSum = 0;
    for (int i = 0; i < count; i++) {
      replicationSum +=
          storeNewBlock(blockIds[i], generationStamps[i], lengths[i], replications[i], null);
    }
    requiredReplicaCount.add(replicationSum);
  }

  /** Stores a new block without raising the last block ID. Callable from many threads. */
  void loadBlock(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {
    requiredReplicaCount.add(
        storeNewBlock(blockId, generationStamp, length, replication, construction));
  }

  /** Returns the number of replicas that the block requires. */
  private int storeNewBlock(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {
    boolean isSlotAdmitted = index.admitToSlot(blockId, generationStamp);
    if (isSlotAdmitted
        && InlineRows.isInlineBlock(generationStamp, replication, construction)
        && inlineRows.tryAddBlock(blockId, length, replication, construction)) {
      return replication;
    }
    BlockRecord block = NEW_BLOCKS.get();
    try {
      index.lockNewRow(blockId, isSlotAdmitted, block.row);
      block.resetBlock(blockId);
      updateBlock(block, generationStamp, length, replication, construction);
      index.storeAndUnlock(block);
      return block.replication;
    } finally {
      index.unlockBlock(block);
    }
  }

  public void addBlock(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {
    loadBlock(blockId, generationStamp, length, replication, construction);
    if (construction == null) {
      scans.requestRecount();
    }
    index.raiseLastBlockId(blockId);
  }

  void changeBlock(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction,
      BlockRecord block) {
    if (construction == null
        && generationStamp == INITIAL_GENERATION_STAMP
        && inlineRows.tryCompleteBlock(blockId, length, replication)) {
      return;
    }
    if (!index.lockBlock(blockId, block)) {
      throw new IllegalStateException("Changed block is not in the index: blockId=" + blockId);
    }
    long previousRecoveryId = block.recoveryId;
    try {
      int previousReplication = block.replication;
      block.purgeReplicas();
      if (block.isComplete() != (construction == null)) {
        updateOpenedBlocks(block);
      }
      updateBlock(block, generationStamp, length, replication, construction);
      if (block.replication != previousReplication) {
        requiredReplicaCount.add(block.replication - previousReplication);
        if (!block.isGroup()) {
          scans.requestScan();
        }
      }
      scans.storeAndCheckBlock(block);
      if (block.replication > previousReplication) {
        counts.recordBlock(block);
      }
    } finally {
      index.unlockBlock(block);
    }
    if (construction != null && block.isUnderRecovery() && block.recoveryId != previousRecoveryId) {
      recoveryListener.onRecoveryStarted(blockId, construction, previousRecoveryId != 0);
    }
  }

  /** Tells the holders' processes that {@code block} is about to be reopened or completed. */
  private void updateOpenedBlocks(BlockRecord block) {
    for (Replica replica : block.getReplicas()) {
      NodeProcess process = replica.node.getReports().getProcess();
      if (!block.isComplete()) {
        process.removeOpenedBlock(block.blockId);
      } else if (isActive.getAsBoolean() && process.hasReported() && block.isReadable(replica)) {
        // A standby lags, so it cannot tell whether the process is older than the edit.
        process.addOpenedBlock(block.blockId);
      }
    }
  }

  private void updateBlock(
      BlockRecord block,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {
    boolean isRepeatedRecovery =
        block.isUnderRecovery() && block.generationStamp == generationStamp;
    block.generationStamp = generationStamp;
    block.length = length;

    block.constructionState = construction == null ? null : construction.state();
    block.recoveryId = construction == null ? 0 : construction.recoveryId();
    block.setRedundancy(replication);
    if (construction == null && block.isGroup()) {
      // A writer connects only to the targets for which it has bytes.
      block.removeReplicas(
          replica ->
              replica.state == ReplicaState.EXPECTED && block.getReplicaLength(replica.index) == 0);
    }
    if (construction == null || isRepeatedRecovery) {
      // Expected replicas remain: a client completes a block after its pipeline has finalized it.
      return;
    }
    long[] targetKeys = construction.targetKeys();
    for (int i = 0; i < targetKeys.length; i++) {
      boolean hasTarget = !block.isGroup() || targetKeys[i] != GroupIndexes.NO_NODE_KEY;
      StorageNode node = hasTarget ? registry.findOrAddNode(targetKeys[i]) : null;
      if (node != null) {
        Replica replica = block.putReplica(node, block.isGroup() ? i : 0);
        if (replica.generationStamp < generationStamp
            || (replica.generationStamp == generationStamp
                && replica.state == ReplicaState.UNFINALIZED)) {
          replica.setContent(ReplicaState.EXPECTED, generationStamp, 0);
        }
      }
    }
  }

  /** Frees the block's slot and queues the deletion of its replicas. */
  public void removeBlock(long blockId, BlockRecord block) {
    if (!index.lockBlock(blockId, block)) {
      throw new IllegalStateException("Removed block is not in the index: blockId=" + blockId);
    }
    try {
      scans.recordRemoval(block);
      index.freeAndUnlock(block);
    } finally {
      index.unlockBlock(block);
    }
    // After the checksums have changed: a report that discards these entries must find them again.
    for (int i = 0; i < block.getReplicaCount(); i++) {
      Replica replica = block.getReplica(i);
      // Such a target has usually deleted the replica long ago, and otherwise will report it.
      boolean isFormerTarget =
          replica.state == ReplicaState.EXPECTED
              && block.isComplete()
              && replica.node.getReports().predatesInitialReport(blockId);
      if (!isFormerTarget) {
        orphans.addReplica(replica.node, block.getReplicaId(replica), replica.generationStamp);
      }
    }
    requiredReplicaCount.add(-block.replication);
  }
}
