package io.qjfs.blocks.policy;

import io.qjfs.blocks.node.DeletionQueue;
import io.qjfs.blocks.node.DeletionRate;
import io.qjfs.blocks.node.StorageNode;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Replicas of blocks whose removal is committed. Block IDs never repeat, so deleting them is safe
 * in any epoch. A standby tracks them too, and continues the deletions after a takeover.
 */
public final class OrphanedReplicas {
  private final RetainedBlocks retainedBlocks;
  private final long maxCount;
  private final BooleanSupplier isIndexUnverified;
  private final AtomicLong queuedCount = new AtomicLong();

  public OrphanedReplicas(
      RetainedBlocks retainedBlocks, long maxCount, BooleanSupplier isIndexUnverified) {
    this.isIndexUnverified = isIndexUnverified;
    this.retainedBlocks = retainedBlocks;
    this.maxCount = maxCount;
  }

  public void addReplica(StorageNode node, long blockId, long generationStamp) {
    if (!node.isLive() || generationStamp <= 0 || retainedBlocks.isRetained(blockId)) {
      return;
    }
    if (queuedCount.get() >= maxCount) {
      // The next full report finds the replica again.
      node.getReports().requireReport();
      return;
    }
    queuedCount.incrementAndGet();
    node.getDeletions().addDeletion(blockId, generationStamp);
  }

  /** Passes on the deletions for one heartbeat reply. */
  public void drainReplicas(StorageNode node, DeletionQueue.Sink sink) {
    // A damaged index could lack a block that the namespace has.
    if (isIndexUnverified.getAsBoolean()) {
      return;
    }
    DeletionRate rate = node.getDeletionRate();
    int count = node.getDeletions().drainDeletions(rate.advanceLimit(), sink);
    rate.recordCommands(count);
    queuedCount.addAndGet(-count);
  }

  /** Forgets the oldest entries. A replica that still exists reappears in the next full report. */
  public void discardReplicas(StorageNode node, int count) {
    queuedCount.addAndGet(-node.getDeletions().drainDeletions(count, (_, _) -> {}));
  }

  public void discardAllReplicas(StorageNode node) {
    queuedCount.addAndGet(-node.getDeletions().discardDeletions());
  }

  public long getReplicaCount() {
    return queuedCount.get();
  }
}
