package io.qjfs.blocks.format;

/**
 * A block ID is {@code wrap count << 34 | slot}, where the wrap count counts passes over the block
 * table.
 */
public final class BlockIds {
  public static final int SLOT_BITS = 34;
  public static final long SLOT_COUNT = 1L << SLOT_BITS;
  public static final long FIRST_ID = 1L << SLOT_BITS;
  public static final long MAX_WRAP_COUNT = Long.MAX_VALUE >>> SLOT_BITS;

  private BlockIds() {}

  public static long getSlot(long blockId) {
    return blockId & (SLOT_COUNT - 1);
  }

  public static long getWrapCount(long blockId) {
    return blockId >>> SLOT_BITS;
  }

  public static long composeId(long wrapCount, long slot) {
    return (wrapCount << SLOT_BITS) | slot;
  }

  /** The finalizer of SplitMix64. */
  public static long mixBits(long input) {
    long value = (input ^ (input >>> 30)) * 0xBF58476D1CE4E5B9L;
    value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
    return value ^ (value >>> 31);
  }
}
