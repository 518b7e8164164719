package io.qjfs.store;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;

/**
 * A modification time and a block ID for each range of inode IDs, taken from the first file that
 * needs them. Files with nearby inode IDs were created together, so these are close delta bases for
 * a file that is much older or newer than the others in its leaf (journal/store-layout.md).
 *
 * <p>A field never changes once it is set, and readers see it through the version that depends on
 * it. Any value is correct, so ranges may share a slot and a rollback leaves it set. Thread-safe.
 */
final class IdRangeBases implements AutoCloseable {
  static final int TIME_FIELD = 0;
  static final int BLOCK_ID_FIELD = 1;

  private static final int RANGE_SHIFT = 14;
  private static final long SLOT_COUNT = 1 << 22;
  private static final int SLOT_BYTES = 2 * Long.BYTES;

  private final NativeRegion region = NativeRegion.reserveSparse(SLOT_COUNT * SLOT_BYTES);
  private final long baseAddress = region.getAddress();

  /** Returns a field that {@link #getOrInitializeField} has returned before. */
  long getField(long inodeId, int field) {
    return NativeMemory.getLong(baseAddress + getOffset(inodeId, field));
  }

  /** Returns a field, after setting it to approximately {@code value} if it was not set. */
  long getOrInitializeField(long inodeId, int field, long value) {
    if (getField(inodeId, field) == 0) {

      NativeMemory.compareAndSetLong(baseAddress + getOffset(inodeId, field), 0, value | 1);
    }
    return getField(inodeId, field);
  }

  private static long getOffset(long inodeId, int field) {
    return ((inodeId >>> RANGE_SHIFT) & (SLOT_COUNT - 1)) * SLOT_BYTES + (long) field * Long.BYTES;
  }

  @Override
  public void close() {
    region.close();
  }
}
