package io.qjfs.storagesim;

import io.qjfs.storagesim.site.SiteModel;
import org.jspecify.annotations.Nullable;

/** How every node divides its replicas among storages. Without a {@code site}, it has one. */
record StorageLayout(@Nullable SiteModel site) {
  int getStorageCount() {
    return site == null ? 1 : site.getParameters().age().getStorageCount();
  }

  /** Returns whether full reports are in block ID order instead of hash order. */
  boolean hasSortedReports() {
    return site == null || !site.getParameters().isAged();
  }

  int getStorageIndex(long blockId) {
    long rank = site == null ? -1 : site.getBlocks().findRank(blockId);
    return site != null && rank >= 0
        ? site.getBlocks().getStorageIndex(rank)
        : Math.floorMod(blockId, getStorageCount());
  }
}
