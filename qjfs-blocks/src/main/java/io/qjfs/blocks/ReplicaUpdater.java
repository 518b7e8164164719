package io.qjfs.blocks;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Applies reported replicas to the index. Different nodes may be updated concurrently; callers hold
 * the exclusive right of the node's {@link NodeReportState}.
 */
final class ReplicaUpdater {
  /** Above this size of the side table, excess replicas wait for a later report. */
  private static final int MAX_SIDE_RECORDS_FOR_EXCESS = 1 << 23;

  private final BlockContext context;
  private final BlockIndex index;
  private final AtomicLong deferredCount = new AtomicLong();

  ReplicaUpdater(BlockContext context) {
    this.context = context;
    index = context.index;
  }

  long getDeferredCount() {
    return deferredCount.get();
  }

  void applyBatch(StorageNode node, ReplicaBatch batch, boolean isFullReport, BlockRecord block) {
    index.prefetchBlocks(batch.blockIds, 0, batch.count, batch.prefetchAddresses);
    NodeReportState reports = node.getReports();
    for (int i = 0; i < batch.count; i++) {
      // A deferred entry must not overwrite a later report of the same block.
      i = applyStandardReplicas(node, batch, i, reports.minDeferredBlockId);
      if (i < batch.count) {
        long blockId = batch.blockIds[i];
        if (blockId >= reports.minDeferredBlockId
            && reports.deferredReplicas.remove(blockId) != null) {
          deferredCount.decrementAndGet();
        }
        applyReplica(
            node,
            blockId,
            batch.getState(i),
            batch.generationStamps[i],
            batch.lengths[i],
            isFullReport,
            block);
      }
    }
  }

  /** Runs the fast path from {@code firstIndex}, and returns the first index that it skipped. */
  private int applyStandardReplicas(
      StorageNode node, ReplicaBatch batch, int firstIndex, long blockIdLimit) {
    int mark = node.getCurrentMark();
    int code = RowFormat.encodeReplica(node.getIndex(), mark, true);
    int addedCount = 0;
    int remarkedCount = 0;
    int i = firstIndex;
    for (; i < batch.count && batch.isStandard(i) && batch.blockIds[i] < blockIdLimit; i++) {
      int previousCode = index.tryMarkFinalized(batch.blockIds[i], batch.lengths[i], code);
      if (previousCode == BlockIndex.NOT_APPLIED) {
        break;
      }
      if (previousCode == 0) {
        addedCount++;
      } else {
        remarkedCount += RowFormat.getMark(previousCode) ^ mark;
      }
    }
    if (addedCount + remarkedCount > 0) {
      node.addReplicas(mark, addedCount + remarkedCount);
      node.addReplicas(1 - mark, -remarkedCount);
    }
    if (addedCount > 0) {
      context.requestScan();
    }
    return i;
  }

  private void applyReplica(
      StorageNode node,
      long blockId,
      ReplicaState state,
      long generationStamp,
      long length,
      boolean isFullReport,
      BlockRecord block) {
    if (blockId < BlockIds.FIRST_ID) {
      // This file system never allocates such an ID, so it does not own the replica.
      return;
    }
    if (blockId > index.getLastBlockId()) {
      deferReplica(
          node, blockId, new NodeReportState.DeferredReplica(state, generationStamp, length));
      return;
    }

    if (!index.lockBlock(blockId, block)) {
      if (state != ReplicaState.DELETED) {
        context.orphans.addReplica(node, blockId, generationStamp);
      } else if (context.scheduler == null) {
        // The active issues deletions in the order in which this standby has queued them.
        context.orphans.discardReplicas(node, 1);
      }
    } else if (state == ReplicaState.DELETED) {
      block.removeReplicas(replica -> replica.node.equals(node));
      index.storeAndUnlock(block);
      context.requestScan();
      context.deletionPolicy.finishDeletion(node, blockId);
    } else {
      if (block.needsRepair()) {
        // The counts of unhealthy blocks may change.
        context.requestScan();
      }
      updateReplica(block, node, state, generationStamp, length, isFullReport);
      context.commitBlock(block);
    }
  }

  private void updateReplica(
      BlockRecord block,
      StorageNode node,
      ReplicaState state,
      long generationStamp,
      long length,
      boolean isFullReport) {
    if (block.findReplica(node) == null
        && block.isComplete()
        && !block.needsRepair()
        && index.getSideRecordCount() >= MAX_SIDE_RECORDS_FOR_EXCESS) {
      node.getReports().requireReport();
      return;
    }
    Replica replica = block.markReplica(node);
    boolean isRetained =
        replica.generationStamp == generationStamp
            && switch (replica.state) {
              case CORRUPT -> true;
              // A RECEIVING entry may arrive after the block is complete, or be resent after
              // RECEIVED.
              case EXPECTED ->
                  state == ReplicaState.UNFINALIZED && !(isFullReport && block.isComplete());
              case FINALIZED -> state == ReplicaState.UNFINALIZED && !isFullReport;
              case UNFINALIZED, DELETED -> false;
            };
    // A target adopts a new stamp before that stamp is journaled, so a lower one is outdated.
    boolean predatesPipeline =
        !block.isComplete()
            && replica.state == ReplicaState.EXPECTED
            && generationStamp < replica.generationStamp;
    if (!isRetained && !predatesPipeline) {
      replica.setContent(state, generationStamp, length);
    }
  }

  private void deferReplica(
      StorageNode node, long blockId, NodeReportState.DeferredReplica replica) {
    NodeReportState reports = node.getReports();
    if (deferredCount.get() >= context.options.maxDeferredReplicas()) {
      reports.requireReport();
      return;
    }
    deferredCount.incrementAndGet();
    reports.deferredReplicas.put(blockId, replica);
    if (blockId < reports.minDeferredBlockId) {
      reports.minDeferredBlockId = blockId;
    }
  }

  /** Applies the deferred replicas whose edits have arrived. */
  void applyDeferredReplicas(StorageNode node, BlockRecord block) {
    NodeReportState reports = node.getReports();
    long lastBlockId = index.getLastBlockId();
    long minRemainingId = Long.MAX_VALUE;
    for (var entries = reports.deferredReplicas.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      long blockId = entry.getKey();
      if (blockId > lastBlockId) {
        minRemainingId = Math.min(minRemainingId, blockId);
        continue;
      }
      NodeReportState.DeferredReplica replica = entry.getValue();
      applyReplica(
          node,
          blockId,
          replica.state(),
          replica.generationStamp(),
          replica.length(),
          false,
          block);
      entries.remove();
      deferredCount.decrementAndGet();
    }
    reports.minDeferredBlockId = minRemainingId;
  }

  /** Discards the node's queued state, which a full report supersedes. */
  void discardQueuedState(StorageNode node) {
    NodeReportState reports = node.getReports();
    deferredCount.addAndGet(-reports.deferredReplicas.size());
    reports.deferredReplicas.clear();
    reports.minDeferredBlockId = Long.MAX_VALUE;
    context.orphans.discardReplicas(node, Integer.MAX_VALUE);
  }

  /** Needs no exclusive right, because it changes neither marks nor counters. */
  void markCorrupt(long blockId, long generationStamp, long nodeKey) {
    StorageNode node = context.registry.findNode(nodeKey);
    BlockRecord block = new BlockRecord();
    if (node != null && index.lockBlock(blockId, block)) {
      Replica replica = block.findReplica(node);
      if (replica != null && replica.generationStamp == generationStamp) {
        replica.state = ReplicaState.CORRUPT;
      }
      context.commitBlock(block);
    }
  }
}
