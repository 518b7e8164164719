package io.qjfs.blocks.report;

import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.health.FailedAppends;
import io.qjfs.blocks.health.ScanRequests;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.ReplicaBatchWriter;
import io.qjfs.blocks.index.ReplicaChecksums;
import io.qjfs.blocks.node.DeferredReplicas;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.DeletionPolicy;
import io.qjfs.blocks.policy.ExclusionTable;
import io.qjfs.blocks.policy.OrphanedReplicas;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.policy.RetainedBlocks;
import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Applies reported replicas to the index. Different nodes may be updated concurrently; callers hold
 * the node's report lock.
 */
public final class ReplicaUpdater {
  private record Buffers(
      BlockRecord block, ReplicaBatchWriter writer, ReplicaBatch deferredBatch) {}

  private static final ThreadLocal<Buffers> BUFFERS =
      ThreadLocal.withInitial(
          () -> new Buffers(new BlockRecord(), new ReplicaBatchWriter(), new ReplicaBatch()));

  private final BlockOptions options;
  private final BlockIndex index;
  private final RetainedBlocks retainedBlocks;
  private final OrphanedReplicas orphans;
  private final DeletionPolicy deletionPolicy;
  private final ExclusionTable exclusions;
  private final FailedAppends failedAppends;
  private final ScanRequests scans;
  private final ReportedIds reportedIds;
  private final BooleanSupplier isActive;
  private final ReplicaAdmission admission;
  private final AtomicLong deferredCount = new AtomicLong();

  private volatile Consumer<BlockRecord> removalListener = _ -> {};

  public ReplicaUpdater(
      BlockOptions options,
      BlockIndex index,
      RetainedBlocks retainedBlocks,
      OrphanedReplicas orphans,
      DeletionPolicy deletionPolicy,
      ExclusionTable exclusions,
      FailedAppends failedAppends,
      ScanRequests scans,
      ReportedIds reportedIds,
      BooleanSupplier isActive) {
    this.options = options;
    this.index = index;
    this.retainedBlocks = retainedBlocks;
    this.orphans = orphans;
    this.deletionPolicy = deletionPolicy;
    this.exclusions = exclusions;
    this.failedAppends = failedAppends;
    this.scans = scans;
    this.reportedIds = reportedIds;
    this.isActive = isActive;
    admission = new ReplicaAdmission(index, options.minExcessBytes());
  }

  /** {@code listener} receives each locked block of which a node has just deleted a replica. */
  public void setRemovalListener(Consumer<BlockRecord> listener) {
    removalListener = listener;
  }

  public long getDeferredCount() {
    return deferredCount.get();
  }

  /** Leaves the term of each resulting index entry in {@link ReplicaBatch#hashes}. */
  public void applyBatch(StorageNode node, ReplicaBatch batch, boolean isFullReport) {
    // One value for both steps, so that no deferred entry follows a later report of its block.
    long lastBlockId = index.getLastBlockId();
    applyDeferredReplicas(node, lastBlockId);
    applyEntries(node, batch, isFullReport, lastBlockId);
  }

  private void applyEntries(
      StorageNode node, ReplicaBatch batch, boolean isFullReport, long lastBlockId) {
    Buffers buffers = BUFFERS.get();
    BlockRecord block = buffers.block();
    ReplicaBatchWriter writer = buffers.writer();
    writer.prepareBatch(index, node, batch);
    // The shared counter changes once per batch, so each thread may exceed the limit by one batch.
    int newDeferredCount = 0;
    for (int i = 0; i < batch.count; i++) {
      int startIndex = i;
      i = writer.storeFinalizedReplicas(index, node, batch, i, lastBlockId);
      if (!isFullReport) {
        failedAppends.removeFinalizedReplicas(
            node, batch, startIndex, Math.min(i + 1, batch.count));
      }
      if (writer.hasAddedReplicas()) {
        scans.requestScan();
      }
      if (i == batch.count) {
        break;
      }
      batch.hashes[i] = 0;
      long rowId = batch.getRowId(i);
      if (!retainedBlocks.isOwnId(rowId) && !index.readRow(rowId, block.row)) {
        // This file system never allocates such an ID, so it does not own the replica.
        continue;
      }
      reportedIds.recordReplica(rowId, batch.generationStamps[i]);
      if (rowId > lastBlockId) {
        // Without its entry, a recovery would take a restarted replica for an intact one.
        int limitFactor = batch.getState(i) == ReplicaState.AWAITING_RECOVERY ? 2 : 1;
        if (deferredCount.get() + newDeferredCount < limitFactor * options.maxDeferredReplicas()) {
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
        orphans.addReplica(node, blockId, generationStamp);
      } else if (!isActive.getAsBoolean()) {
        // The active issues deletions in the order in which this standby has queued them.
        orphans.discardReplicas(node, 1);
      } else {
        node.getDeletionRate().recordAcknowledgement();
        deletionPolicy.finishDeletion(node, blockId);
      }
    } else if (block.isGroup()) {
      // No node stores a replica under the ID of a group, so this one is not of this file system.
      return;
    } else if (state == ReplicaState.DELETED) {
      removeReplica(block, node, generationStamp);
    } else {
      if (block.needsRepair()) {
        // The counts of unhealthy blocks may change.
        scans.requestScan();
      }
      boolean isNewReplica = block.findReplica(node) == null;
      Replica replica = block.putReplica(node);
      updateReplica(
          block, replica, state, generationStamp, batch.lengths[entryIndex], isFullReport);
      if (!admission.isAdmissible(block, replica, isNewReplica)) {
        block.removeReplicas(replica::equals);
        node.getReports().requireReport();
      }
      scans.storeAndCheckBlock(block);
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
    removalListener.accept(block);
    index.storeAndUnlock(block);
    scans.requestCheck(block);
    deletionPolicy.finishDeletion(node, block.blockId);
    if (wasCorrupt && !isActive.getAsBoolean()) {
      exclusions.cancelAddition(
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
      failedAppends.addReplica(block, replica);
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
  void applyDeferredReplicas(StorageNode node, long lastBlockId) {
    DeferredReplicas deferred = node.getReports().deferredReplicas;
    if (deferred.getMinBlockId() <= lastBlockId) {
      deferred.removeReplicas(
          lastBlockId,
          BUFFERS.get().deferredBatch(),
          batch -> {
            deferredCount.addAndGet(-batch.count);
            applyEntries(node, batch, false, lastBlockId);
          });
    }
  }

  /** Discards the node's queued state, which a full report supersedes. */
  void discardQueuedState(StorageNode node) {
    DeferredReplicas deferred = node.getReports().deferredReplicas;
    deferredCount.addAndGet(-deferred.getReplicaCount());
    deferred.clear();
    orphans.discardAllReplicas(node);
  }
}
