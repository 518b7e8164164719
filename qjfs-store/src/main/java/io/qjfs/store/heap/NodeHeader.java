package io.qjfs.store.heap;

import io.qjfs.common.memory.NativeMemory;

/**
 * The first word of every node: size in bytes (15 bits), interior flag (1), slot count (7) and
 * birth version (41). An overflow node has no slots; its size follows the header as an int.
 */
public final class NodeHeader {
  public static final int SIZE_BYTES = 8;
  public static final int OVERFLOW_SIZE_BYTES = SIZE_BYTES + Integer.BYTES;
  public static final int VERSION_BITS = 41;

  private static final int SIZE_MASK = (1 << 15) - 1;
  private static final int INTERIOR_FLAG = 1 << 15;
  private static final int COUNT_SHIFT = 16;
  private static final int COUNT_MASK = (1 << 7) - 1;
  private static final int VERSION_SHIFT = Long.SIZE - VERSION_BITS;

  private NodeHeader() {}

  static void writeHeader(
      long address, int sizeBytes, int slotCount, boolean isInterior, long birthVersion) {
    NativeMemory.putLong(
        address,
        (sizeBytes & SIZE_MASK)
            | (isInterior ? INTERIOR_FLAG : 0)
            | ((long) slotCount << COUNT_SHIFT)
            | (birthVersion << VERSION_SHIFT));
    if (slotCount == 0) {
      NativeMemory.putInt(address + SIZE_BYTES, sizeBytes);
    }
  }

  public static int getSizeBytes(long address) {
    return getSlotCount(address) == 0
        ? NativeMemory.getInt(address + SIZE_BYTES)
        : NativeMemory.getInt(address) & SIZE_MASK;
  }

  public static boolean isInterior(long address) {
    return (NativeMemory.getInt(address) & INTERIOR_FLAG) != 0;
  }

  public static int getSlotCount(long address) {
    return (NativeMemory.getInt(address) >>> COUNT_SHIFT) & COUNT_MASK;
  }

  public static long getBirthVersion(long address) {
    return NativeMemory.getLong(address) >>> VERSION_SHIFT;
  }

  /** Returns the header that the node has in a store that has just loaded it. */
  public static long getWithoutBirthVersion(long address) {
    return NativeMemory.getLong(address) & ((1L << VERSION_SHIFT) - 1);
  }
}
