package io.qjfs.storagesim;

import io.qjfs.storagesim.site.ReplicaCursor;
import io.qjfs.storagesim.site.SiteModel;
import org.jspecify.annotations.Nullable;

/**
 * How a node divides its replicas among storages. Without a {@code site}, it has one. The last
 * {@code failedCount} storages have failed, and the first takes their share of new replicas.
 */
record StorageLayout(@Nullable SiteModel site, int failedCount) {
  StorageLayout(@Nullable SiteModel site) {
    this(site, 0);
  }

  /** Returns the number of storages that work. */
  int getStorageCount() {
    return (site == null ? 1 : site.getParameters().age().getStorageCount()) - failedCount;
  }

  StorageLayout addFailedStorage() {
    if (getStorageCount() == 1) {
      throw new IllegalArgumentException("A node's last volume cannot fail; stop the node");
    }
    return new StorageLayout(site, failedCount + 1);
  }

  /** Returns whether full reports are in block ID order instead of hash order. */
  boolean hasSortedReports() {
    return site == null || !site.getParameters().isAged();
  }

  int getStorageIndex(long blockId) {
    long rank = site == null ? -1 : site.getBlocks().findRank(blockId);
    int index =
        site != null && rank >= 0
            ? site.getBlocks().getStorageIndex(rank)
            : Math.floorMod(blockId, getStorageCount() + failedCount);
    return index < getStorageCount() ? index : 0;
  }

  /** Returns a cursor over the generated replicas that remain in one storage. */
  ReplicaCursor newReplicaCursor(NodeReplicas.Snapshot snapshot, int storageIndex) {
    return site == null
        ? (_, _, _) -> 0
        : site.getBlocks()
            .newReplicaCursor(snapshot.nodeIndex(), storageIndex, snapshot.removedGenerated());
  }
}
