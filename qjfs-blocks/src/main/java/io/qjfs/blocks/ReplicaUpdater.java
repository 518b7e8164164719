package io.qjfs.blocks;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Applies reported replicas to the index. Different nodes may be updated concurrently; callers hold
 * the exclusive right of the node's {@link NodeReportState}.
 */
final class ReplicaUpdater {
  private final BlockContext context;
  private final BlockIndex index;
  private final StandardRows standardRows;
  private final ReplicaAdmission admission;
  private final AtomicLong deferredCount = new AtomicLong();

  ReplicaUpdater(BlockContext context) {
    this.context = context;
    index = context.index;
    standardRows = new StandardRows(context);
    admission = new ReplicaAdmission(index, context.options.minSurplusBytes());
  }

  long getDeferredCount() {
    return deferredCount.get();
  }

  /** Leaves the term of each resulting index entry in {@link ReplicaBatch#hashes}. */
  void applyBatch(StorageNode node, ReplicaBatch batch, boolean isFullReport, BlockRecord block) {
    node.getReports().getProcess().recordReplicas(batch, isFullReport);
    // One value for both steps, so that no deferred entry follows a later report of its block.
    long lastBlockId = index.getLastBlockId();
    applyDeferredReplicas(node, lastBlockId, block);
    applyEntries(node, batch, isFullReport, lastBlockId, block);
  }

  private void applyEntries(
      StorageNode node,
      ReplicaBatch batch,
      boolean isFullReport,
      long lastBlockId,
      BlockRecord block) {
    batch.computeHashes();
    batch.prefetcher.prefetchBlocks(index, batch.blockIds, batch.count);
    standardRows.computeWords(node, batch);
    // The shared counter changes once per batch, so each thread may exceed the limit by one batch.
    int newDeferredCount = 0;
    for (int i = 0; i < batch.count; i++) {
      int startIndex = i;
      i = standardRows.markFinalizedReplicas(node, batch, i, lastBlockId);
      if (!isFullReport) {
        context.failedAppends.removeFinalizedReplicas(
            node, batch, startIndex, Math.min(i + 1, batch.count));
      }
      if (i == batch.count) {
        break;
      }
      batch.hashes[i] = 0;
      if (batch.blockIds[i] < BlockIds.FIRST_ID && !index.readRow(batch.blockIds[i], batch.row)) {
        // This file system never allocates such an ID, so it does not own the replica.
        continue;
      }
      context.reportedIds.recordReplica(batch.blockIds[i], batch.generationStamps[i]);
      if (batch.blockIds[i] > lastBlockId) {
        // Without its entry, a recovery would take a restarted replica for an intact one.
        int limitFactor = batch.getState(i) == ReplicaState.AWAITING_RECOVERY ? 2 : 1;
        if (deferredCount.get() + newDeferredCount
            < limitFactor * context.options.maxDeferredReplicas()) {
          node.getReports().deferredReplicas.addReplica(batch, i);
          newDeferredCount++;
        } else {
          node.getReports().requireReport();
        }
        continue;
      }
      try {
        applyReplica(node, batch, i, isFullReport, block);
      } finally {
        index.unlockBlock(block);
      }
    }
    if (newDeferredCount > 0) {
      deferredCount.addAndGet(newDeferredCount);
    }
  }

  private void applyReplica(
      StorageNode node,
      ReplicaBatch batch,
      int entryIndex,
      boolean isFullReport,
      BlockRecord block) {
    long blockId = batch.blockIds[entryIndex];
    long generationStamp = batch.generationStamps[entryIndex];
    ReplicaState state = batch.getState(entryIndex);
    if (!index.lockBlock(blockId, block)) {
      if (state != ReplicaState.DELETED) {
        context.orphans.addReplica(node, blockId, generationStamp);
      } else if (context.scheduler == null) {
        // The active issues deletions in the order in which this standby has queued them.
        context.orphans.discardReplicas(node, 1);
      }
    } else if (state == ReplicaState.DELETED) {
      removeReplica(block, node, generationStamp);
    } else {
      if (block.needsRepair()) {
        // The counts of unhealthy blocks may change.
        context.requestScan();
      }
      boolean isNewReplica = block.findReplica(node) == null;
      Replica replica = block.markReplica(node);
      updateReplica(
          block, replica, state, generationStamp, batch.lengths[entryIndex], isFullReport);
      if (!admission.isAdmissible(block, replica, isNewReplica)) {
        block.removeReplicas(replica::equals);
        node.getReports().requireReport();
      }
      context.commitBlock(block);
      batch.hashes[entryIndex] = ReplicaChecksums.hashEntry(block, block.findReplica(node));
    }
  }

  private void removeReplica(BlockRecord block, StorageNode node, long generationStamp) {
    Replica replica = block.findReplica(node);
    boolean wasCorrupt = replica != null && replica.state == ReplicaState.CORRUPT;
    if (replica != null && replica.generationStamp > generationStamp) {
      // The report may concern a predecessor of this replica.
      node.getReports().requireReport();
    }
    block.removeReplicas(entry -> entry.node.equals(node));
    index.storeAndUnlock(block);
    context.requestCheck(block);
    context.deletionPolicy.finishDeletion(node, block.blockId);
    if (wasCorrupt && context.scheduler == null) {
      context.exclusions.cancelAddition(
          new ReplicaExclusion(
              ReplicaExclusion.Reason.CORRUPT, block.blockId, generationStamp, node.getKey()));
    }
  }

  private void updateReplica(
      BlockRecord block,
      Replica replica,
      ReplicaState state,
      long generationStamp,
      long length,
      boolean isFullReport) {
    boolean isRetained =
        replica.generationStamp == generationStamp
            && switch (replica.state) {
              case CORRUPT -> true;
              // A RECEIVING entry may arrive after the block is complete, or be resent after
              // RECEIVED.
              case EXPECTED ->
                  state == ReplicaState.UNFINALIZED && !(isFullReport && block.isComplete());
              case FINALIZED -> state == ReplicaState.UNFINALIZED && !isFullReport;
              case UNFINALIZED, AWAITING_RECOVERY, DELETED -> false;
            };
    if (isRetained && replica.state == ReplicaState.FINALIZED) {
      context.failedAppends.addReplica(block, replica);
    }
    // A recovery must learn of a target that has returned with an old disk.
    boolean isLostTarget = block.isUnderRecovery() && state != ReplicaState.UNFINALIZED;
    // A target adopts a new stamp before that stamp is journaled, so a lower one is outdated.
    // An incremental report with it may still arrive after the block is complete.
    boolean predatesPipeline =
        !(isFullReport && (block.isComplete() || isLostTarget))
            && replica.state == ReplicaState.EXPECTED
            && generationStamp < replica.generationStamp;
    if (!isRetained && !predatesPipeline) {
      replica.setContent(state, generationStamp, length);
    }
  }

  /** Applies the deferred replicas with IDs up to {@code lastBlockId}. */
  void applyDeferredReplicas(StorageNode node, long lastBlockId, BlockRecord block) {
    DeferredReplicas deferred = node.getReports().deferredReplicas;
    if (deferred.getMinBlockId() <= lastBlockId) {
      deferred.removeReplicas(
          lastBlockId,
          ThreadBuffers.getBuffers().deferredBatch(),
          batch -> {
            deferredCount.addAndGet(-batch.count);
            applyEntries(node, batch, false, lastBlockId, block);
          });
    }
  }

  /** Discards the node's queued state, which a full report supersedes. */
  void discardQueuedState(StorageNode node) {
    DeferredReplicas deferred = node.getReports().deferredReplicas;
    deferredCount.addAndGet(-deferred.getReplicaCount());
    deferred.clear();
    context.orphans.discardAllReplicas(node);
  }
}
