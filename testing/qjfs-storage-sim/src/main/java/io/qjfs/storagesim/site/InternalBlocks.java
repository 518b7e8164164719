package io.qjfs.storagesim.site;

import static io.qjfs.storagesim.site.SiteModel.STRIPE_LAYOUT;

/**
 * The internal blocks of the site's block groups. A short group lacks its last data blocks. A
 * block's <em>position</em> is its rank among those that the group has.
 */
public final class InternalBlocks {
  private static final int INDEX_BITS = 4;

  private InternalBlocks() {}

  /** Returns the ID that clients and storage nodes use. */
  public static long composeId(long groupId, int blockIndex) {
    return Long.MIN_VALUE | groupId << INDEX_BITS | blockIndex;
  }

  /** Returns the group of an internal block. Any other ID is unchanged. */
  static long getStoredId(long replicaId) {
    return replicaId < 0 ? (replicaId & Long.MAX_VALUE) >>> INDEX_BITS : replicaId;
  }

  static int extractIndex(long replicaId) {
    return (int) replicaId & ((1 << INDEX_BITS) - 1);
  }

  public static int countBlocks(long groupLength) {
    return STRIPE_LAYOUT.countDataBlocks(groupLength) + STRIPE_LAYOUT.parityUnits();
  }

  static int getBlockIndex(long groupLength, int position) {
    int dataCount = STRIPE_LAYOUT.countDataBlocks(groupLength);
    return position < dataCount ? position : position - dataCount + STRIPE_LAYOUT.dataUnits();
  }

  /** Returns -1 if the group has no block with this index. */
  public static int getPosition(long groupLength, int blockIndex) {
    int dataCount = STRIPE_LAYOUT.countDataBlocks(groupLength);
    if (blockIndex < STRIPE_LAYOUT.dataUnits()) {
      return blockIndex < dataCount ? blockIndex : -1;
    }
    return blockIndex < STRIPE_LAYOUT.getTotalUnits()
        ? blockIndex - STRIPE_LAYOUT.dataUnits() + dataCount
        : -1;
  }

  static int getLength(long groupLength, int blockIndex) {
    return (int) STRIPE_LAYOUT.getInternalBlockLength(groupLength, blockIndex);
  }
}
