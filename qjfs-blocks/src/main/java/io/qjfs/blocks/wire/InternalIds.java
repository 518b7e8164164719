package io.qjfs.blocks.wire;

/**
 * A block group has an ordinary block ID in the namespace and in the index. Clients and storage
 * nodes know its internal blocks by the negative IDs {@code 1 << 63 | group ID << 4 | index}, and
 * the group by that of index 0.
 */
public final class InternalIds {
  private static final int INDEX_BITS = 4;

  /** The highest ID whose internal IDs fit 64 bits. */
  public static final long MAX_GROUP_ID = Long.MAX_VALUE >>> INDEX_BITS;

  private InternalIds() {}

  public static boolean isInternalId(long blockId) {
    return blockId < 0;
  }

  public static long composeInternalId(long groupId, int index) {
    return Long.MIN_VALUE | (groupId << INDEX_BITS) | index;
  }

  /** Returns the ID of an internal block's group, and any other ID unchanged. */
  public static long getRowId(long blockId) {
    return blockId < 0 ? (blockId & Long.MAX_VALUE) >>> INDEX_BITS : blockId;
  }

  /** Returns the index of an internal block within its group. */
  public static int getInternalIndex(long internalId) {
    return (int) internalId & ((1 << INDEX_BITS) - 1);
  }
}
