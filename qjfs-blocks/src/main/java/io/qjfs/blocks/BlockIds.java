package io.qjfs.blocks;

/** A block ID is {@code lap << 34 | slot}, where the lap counts passes over the block table. */
public final class BlockIds {
  static final int SLOT_BITS = 34;
  static final long SLOT_COUNT = 1L << SLOT_BITS;
  static final long FIRST_ID = 1L << SLOT_BITS;
  static final long MAX_LAP = Long.MAX_VALUE >>> SLOT_BITS;

  /**
   * The IDs that a restore skips, because storage nodes still hold the blocks from after the
   * backup. A lap takes at least 4 million allocations, so these 4,096 laps take at least 17
   * billion.
   */
  public static final long RESTORE_GAP = 4096L << SLOT_BITS;

  /** The same for the edits that a forced claim loses: at least 134 million allocations. */
  public static final long FORCED_CLAIM_GAP = 32L << SLOT_BITS;

  private BlockIds() {}

  static long getSlot(long blockId) {
    return blockId & (SLOT_COUNT - 1);
  }

  static long getLap(long blockId) {
    return blockId >>> SLOT_BITS;
  }

  static long composeId(long lap, long slot) {
    return (lap << SLOT_BITS) | slot;
  }
}
