package io.qjfs.blocks;

import io.qjfs.store.BlockConstruction;
import io.qjfs.store.BlockListener;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed block changes to the index. Removals, which miss the cache and feed the
 * deletion queues, are passed to the maintenance thread.
 */
final class EditApplier implements BlockListener {
  private static final long MIN_PARALLEL_PAGE_COUNT = 1024;

  private final BlockContext context;
  private final BlockIndex index;
  private final BlockTable table;
  private final RemovalQueue removals = new RemovalQueue();
  private final LongAdder requiredReplicaCount = new LongAdder();
  private final BlockRecord sequencerBlock = new BlockRecord();
  private final BlockRecord removedBlock = new BlockRecord();
  private final long[] prefetchAddresses = new long[ReplicaBatch.CAPACITY];

  EditApplier(BlockContext context) {
    this.context = context;
    index = context.index;
    table = index.getTable();
  }

  /** Returns the sum of the replication of all blocks. */
  long getRequiredReplicaCount() {
    return requiredReplicaCount.sum();
  }

  @Override
  public long prefetchBlock(long blockId) {
    return index.prefetchBlock(blockId);
  }

  @Override
  public void onBlockAdded(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {
    boolean isLoaded = context.isLoaded;
    long slot = BlockIds.getSlot(blockId);
    if (table.includeSlot(slot) && isLoaded) {
      table.pretouchRows();
    }
    BlockRecord block = isLoaded ? sequencerBlock : ThreadBuffers.getBuffers().block();
    lockFreeSlot(blockId, block);
    block.resetBlock(blockId);
    updateBlock(block, generationStamp, length, replication, construction);
    context.commitBlock(block);
    if (isLoaded) {
      table.addUsedSlots(slot, 1);
      requiredReplicaCount.add(replication);
      index.raiseLastBlockId(blockId);
    }
  }

  private void lockFreeSlot(long blockId, BlockRecord block) {
    long slot = BlockIds.getSlot(blockId);
    if (index.lockSlot(slot, block)) {
      // The active has reused a slot whose removal is still queued here.
      index.unlockSlot(slot);
      applyRemovals();
      if (index.lockSlot(slot, block)) {
        index.unlockSlot(slot);
        throw new IllegalStateException(
            "Block slot is in use: blockId=%d, existingBlockId=%d"
                .formatted(blockId, block.blockId));
      }
    }
  }

  @Override
  public void onBlockChanged(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {
    BlockRecord block = sequencerBlock;
    if (!index.lockBlock(blockId, block)) {
      throw new IllegalStateException("Changed block is not in the index: blockId=" + blockId);
    }
    if (replication != block.replication) {
      requiredReplicaCount.add(replication - block.replication);
      context.requestScan();
    }
    long previousRecoveryId = block.recoveryId;
    block.purgeReplicas();
    if (block.isComplete() && construction != null) {
      excludeInvalidReplicas(block);
    }
    updateBlock(block, generationStamp, length, replication, construction);
    context.commitBlock(block);
    RepairScheduler scheduler = context.scheduler;
    if (block.isUnderRecovery() && block.recoveryId != previousRecoveryId && scheduler != null) {
      scheduler.getRecoveries().addRecovery(block);
    }
  }

  /** Keeps replicas with a wrong length invalid once the block's length is no longer fixed. */
  private static void excludeInvalidReplicas(BlockRecord block) {
    for (Replica replica : block.getReplicas()) {
      if (replica.state == ReplicaState.FINALIZED
          && replica.generationStamp == block.generationStamp
          && !block.isValid(replica)) {
        replica.state = ReplicaState.CORRUPT;
      }
    }
  }

  private void updateBlock(
      BlockRecord block,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {
    block.generationStamp = generationStamp;
    block.length = length;
    block.replication = replication;
    block.constructionState = construction == null ? null : construction.state();
    block.recoveryId = construction == null ? 0 : construction.recoveryId();
    if (construction == null) {
      // Expected replicas remain: a client completes a block after its pipeline has finalized it.
      return;
    }
    for (long targetKey : construction.targetKeys()) {
      StorageNode node = context.registry.findOrAddNode(targetKey);
      if (node != null) {
        Replica replica = block.markReplica(node);
        if (replica.generationStamp < generationStamp
            || (replica.generationStamp == generationStamp
                && replica.state == ReplicaState.UNFINALIZED)) {
          replica.setContent(ReplicaState.EXPECTED, generationStamp, 0);
        }
      }
    }
  }

  @Override
  public void onBlockRemoved(long blockId, long generationStamp) {
    while (!removals.offerBlock(blockId)) {
      applyRemovals();
    }
  }

  /** Frees the slots of removed blocks and queues the deletion of their replicas. */
  synchronized void applyRemovals() {
    long[] blockIds = removals.takeBlocks();
    for (int start = 0; start < blockIds.length; start += ReplicaBatch.CAPACITY) {
      int end = Math.min(blockIds.length, start + ReplicaBatch.CAPACITY);
      index.prefetchBlocks(blockIds, start, end - start, prefetchAddresses);
      for (int i = start; i < end; i++) {
        removeBlock(blockIds[i], removedBlock);
      }
    }
  }

  private void removeBlock(long blockId, BlockRecord block) {
    if (!index.lockBlock(blockId, block)) {
      throw new IllegalStateException("Removed block is not in the index: blockId=" + blockId);
    }
    if (block.needsRepair()) {
      context.requestScan();
    }
    for (int i = 0; i < block.getReplicaCount(); i++) {
      Replica replica = block.getReplica(i);
      context.orphans.addReplica(replica.node, blockId, replica.generationStamp);
    }
    requiredReplicaCount.add(-block.replication);
    block.removeReplicas(_ -> true);
    index.freeAndUnlock(block);
  }

  /** Computes the counters that the loading threads skip in order to share no cache line. */
  void finishLoad(long lastBlockId) {
    long pageCount = table.getSlotLimit() / BlockTable.PAGE_SLOTS;
    LongStream pages = LongStream.range(0, pageCount);
    (pageCount < MIN_PARALLEL_PAGE_COUNT ? pages : pages.parallel()).forEach(this::countPage);
    index.raiseLastBlockId(lastBlockId);
  }

  private void countPage(long page) {
    BlockRecord block = ThreadBuffers.getBuffers().block();
    long firstSlot = page * BlockTable.PAGE_SLOTS;
    int blockCount = 0;
    long replicationSum = 0;
    for (long slot = firstSlot; slot < firstSlot + BlockTable.PAGE_SLOTS; slot++) {
      long word = table.getWord(BlockTable.getWordOffset(slot));
      blockCount += word == 0 ? 0 : 1;
      replicationSum +=
          word == RowFormat.SIDE_TABLE_WORD && index.readSlot(slot, block)
              ? block.replication
              : RowFormat.getReplication(word);
    }
    table.addUsedSlots(firstSlot, blockCount);
    requiredReplicaCount.add(replicationSum);
  }
}
