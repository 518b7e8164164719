package io.qjfs.blocks;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Replicas of blocks whose removal is committed. Block IDs never repeat, so deleting them is safe
 * in any epoch. A standby tracks them too, and continues the deletions after a takeover.
 */
final class OrphanedReplicas {
  private final long maxCount;
  private final AtomicLong queuedCount = new AtomicLong();

  OrphanedReplicas(long maxCount) {
    this.maxCount = maxCount;
  }

  void addReplica(StorageNode node, long blockId, long generationStamp) {
    if (!node.isLive() || generationStamp <= 0) {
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

  void drainReplicas(StorageNode node, int count, DeletionQueue.Sink sink) {
    queuedCount.addAndGet(-node.getDeletions().drainDeletions(count, sink));
  }

  /** Forgets the oldest entries. A replica that still exists reappears in the next full report. */
  void discardReplicas(StorageNode node, int count) {
    drainReplicas(node, count, (_, _) -> {});
  }

  void discardAllReplicas(StorageNode node) {
    queuedCount.addAndGet(-node.getDeletions().discardDeletions());
  }

  long getReplicaCount() {
    return queuedCount.get();
  }
}
