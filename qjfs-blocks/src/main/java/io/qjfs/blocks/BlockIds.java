package io.qjfs.blocks;

/** A block ID is {@code lap << 34 | slot}, where the lap counts passes over the block table. */
public final class BlockIds {
  static final int SLOT_BITS = 34;
  static final long SLOT_COUNT = 1L << SLOT_BITS;
  static final long FIRST_ID = 1L << SLOT_BITS;
  static final long MAX_LAP = Long.MAX_VALUE >>> SLOT_BITS;

  private BlockIds() {}

  static long getSlot(long blockId) {
    return blockId & (SLOT_COUNT - 1);
  }

  public static long getLap(long blockId) {
    return blockId >>> SLOT_BITS;
  }

  public static long composeId(long lap, long slot) {
    return (lap << SLOT_BITS) | slot;
  }
}
