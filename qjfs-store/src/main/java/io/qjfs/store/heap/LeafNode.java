package io.qjfs.store.heap;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.store.encoding.Bytes;

/**
 * Layout of a leaf: {@link NodeHeader}, two words of delta base, one length byte per entry, then
 * the entries in name order and the slots of a {@code UuidTable}. An entry is an encoded name and
 * value, or, if those exceed 255 bytes, the reference of an overflow node that holds them. Overflow
 * entries use a zero delta base.
 */
public final class LeafNode {
  public static final int MAX_SIZE_BYTES = 1024;
  public static final int MAX_ENTRY_COUNT = 64;
  public static final int MAX_ENTRY_BYTES = 255;

  /** The length of an overflow reference. An inline entry of this length gets a padding byte. */
  public static final int OVERFLOW_ENTRY_BYTES = Integer.BYTES;

  public static final int BASE_OFFSET = NodeHeader.SIZE_BYTES;
  public static final int LENGTHS_OFFSET = BASE_OFFSET + 2 * Long.BYTES;

  private static final long EVEN_BYTES = 0x00ff00ff00ff00ffL;
  private static final long SHORT_LANES = 0x0001000100010001L;

  private LeafNode() {}

  public static int getEntryLength(long leaf, int index) {
    return NativeMemory.getUnsignedByte(leaf + LENGTHS_OFFSET + index);
  }

  /** Returns the address of an entry, or the end of the entries if {@code index} is the count. */
  public static long getEntryAddress(long leaf, int entryCount, int index) {
    long laneSums = 0;
    for (int offset = 0; offset < index; offset += Long.BYTES) {
      long lengths =
          Bytes.keepLowBytes(NativeMemory.getLong(leaf + LENGTHS_OFFSET + offset), index - offset);
      laneSums += (lengths & EVEN_BYTES) + ((lengths >>> Byte.SIZE) & EVEN_BYTES);
    }
    return leaf + LENGTHS_OFFSET + entryCount + ((laneSums * SHORT_LANES) >>> 48);
  }

  /** Returns the overflow node of an entry, or {@link NodeHeap#NULL} if it is inline. */
  public static int getOverflowNode(long leaf, int index) {
    return getEntryLength(leaf, index) == OVERFLOW_ENTRY_BYTES
        ? NativeMemory.getInt(getEntryAddress(leaf, NodeHeader.getSlotCount(leaf), index))
        : NodeHeap.NULL;
  }
}
