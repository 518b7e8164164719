package io.qjfs.store.encoding;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A modification time and a block ID for each range of inode IDs, taken from the first file that
 * needs them. Files with nearby inode IDs were created together, so these are close delta bases for
 * a file that is much older or newer than the others in its leaf (journal/store-layout.md).
 *
 * <p>Likewise, each range of imported block IDs has the difference between a stamp and its ID. And
 * two small tables hold the high bits of the inode and block IDs, which each rollback changes.
 *
 * <p>A field never changes once it is set, and readers see it through the version that depends on
 * it. Any value is correct, so ranges may share a slot and a rollback leaves it set. Thread-safe.
 */
public final class IdRangeBases implements AutoCloseable {
  public static final int TIME_FIELD = 0;
  public static final int BLOCK_ID_FIELD = 1;

  public static final int INODE_PREFIX_TABLE = 0;
  public static final int BLOCK_PREFIX_TABLE = 1;
  public static final int PREFIX_INDEX_BITS = 3;

  private static final int RANGE_SHIFT = 22;

  /** Covers 2^40 IDs, or eight years at 4,500 creates per second, in 4 MiB. */
  private static final long SLOT_COUNT = 1 << 18;

  private static final int SLOT_BYTES = 2 * Long.BYTES;

  private static final int BLOCK_RANGE_SHIFT = 24;
  private static final long PREFIXES_OFFSET = SLOT_COUNT * SLOT_BYTES;
  private static final int PREFIX_TABLE_SIZE = 1 << PREFIX_INDEX_BITS;
  private static final long STAMPS_OFFSET = PREFIXES_OFFSET + 2 * PREFIX_TABLE_SIZE * Long.BYTES;

  private final AtomicLong usedBytes = new AtomicLong();
  private final NativeRegion region =
      NativeRegion.reserveSparse(STAMPS_OFFSET + SLOT_COUNT * Long.BYTES);
  private final long baseAddress = region.getAddress();

  /** Returns a field that {@link #getOrInitializeField} has returned before. */
  public long getField(long inodeId, int field) {
    return NativeMemory.getLong(baseAddress + getOffset(inodeId, field));
  }

  /** Returns a field, after setting it to approximately {@code value} if it was not set. */
  public long getOrInitializeField(long inodeId, int field, long value) {
    initializeWord(getOffset(inodeId, field), value);
    return getField(inodeId, field);
  }

  /** Returns a positive index for an even {@code prefix}. In a full table, it is another's. */
  public int findOrAddPrefix(int table, long prefix) {
    int index = 0;
    do {
      initializeWord(getPrefixOffset(table, ++index), prefix);
    } while (getPrefix(table, index) != prefix && index < PREFIX_TABLE_SIZE - 1);
    return index;
  }

  /** Returns 0 for index 0. */
  public long getPrefix(int table, int index) {
    return NativeMemory.getLong(baseAddress + getPrefixOffset(table, index)) & ~1L;
  }

  public static boolean coversBlockId(long blockId) {
    return blockId >>> BLOCK_RANGE_SHIFT < SLOT_COUNT;
  }

  /** Must precede {@link #predictStamp} for the ID. */
  public void initializeStamp(long blockId, long stamp) {
    initializeWord(getStampOffset(blockId), stamp - blockId);
  }

  public long predictStamp(long blockId) {
    return blockId + NativeMemory.getLong(baseAddress + getStampOffset(blockId));
  }

  private void initializeWord(long offset, long value) {
    if (NativeMemory.getLong(baseAddress + offset) == 0) {
      usedBytes.accumulateAndGet(offset + Long.BYTES, Math::max);
      NativeMemory.compareAndSetLong(baseAddress + offset, 0, value | 1);
    }
  }

  /** Writes every field that is set, for the ranges through {@code lastInodeId}. */
  public void writeTo(ByteWriter output, long lastInodeId) {
    long endOffset = Math.min(SLOT_COUNT, (lastInodeId >>> RANGE_SHIFT) + 1) * SLOT_BYTES;
    long previousOffset = -Long.BYTES;
    for (long offset = 0;
        offset < usedBytes.get();
        offset = offset + Long.BYTES == endOffset ? PREFIXES_OFFSET : offset + Long.BYTES) {
      long value = NativeMemory.getLong(baseAddress + offset);
      if (value != 0) {
        output.writeVarint(offset - previousOffset);
        output.writeVarint(value);
        previousOffset = offset;
      }
    }
    output.writeVarint(0);
  }

  public void readFrom(ByteReader input) {
    for (long offset = -Long.BYTES; !input.skipZero(); ) {
      offset += input.readVarint();
      usedBytes.accumulateAndGet(offset + Long.BYTES, Math::max);
      region.getSegment().set(ValueLayout.JAVA_LONG, offset, input.readVarint());
    }
  }

  private static long getPrefixOffset(int table, int index) {
    return PREFIXES_OFFSET + ((long) table * PREFIX_TABLE_SIZE + index) * Long.BYTES;
  }

  private static long getStampOffset(long blockId) {
    return STAMPS_OFFSET + (blockId >>> BLOCK_RANGE_SHIFT) * Long.BYTES;
  }

  private static long getOffset(long inodeId, int field) {
    return ((inodeId >>> RANGE_SHIFT) & (SLOT_COUNT - 1)) * SLOT_BYTES + (long) field * Long.BYTES;
  }

  @Override
  public void close() {
    region.close();
  }
}
