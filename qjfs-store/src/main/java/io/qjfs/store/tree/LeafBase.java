package io.qjfs.store.tree;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.store.heap.LeafNode;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.ValueCodec;
import io.qjfs.store.table.Tables;

/**
 * The delta base in a leaf's header, taken from the first file added to the leaf. Its fields are
 * rounded and truncated, which is harmless because deltas are exact modulo 2^64. A field is zero
 * until an entry depends on it, and never changes afterwards. Not thread-safe.
 */
final class LeafBase {
  private static final int ID_ROUNDING_BITS = 7;
  private static final int TIME_ROUNDING_BITS = 12;
  private static final int TIME_BITS = 30;
  private static final long TIME_MASK = (1L << TIME_BITS) - 1;

  private long inodeIdAndTime;
  private long blockIdAndAttributes;

  void clear() {
    inodeIdAndTime = 0;
    blockIdAndAttributes = 0;
  }

  void readFrom(long leaf) {
    inodeIdAndTime = NativeMemory.getLong(leaf + LeafNode.BASE_OFFSET);
    blockIdAndAttributes = NativeMemory.getLong(leaf + LeafNode.BASE_OFFSET + Long.BYTES);
  }

  void writeTo(long leaf) {
    NativeMemory.putLong(leaf + LeafNode.BASE_OFFSET, inodeIdAndTime);
    NativeMemory.putLong(leaf + LeafNode.BASE_OFFSET + Long.BYTES, blockIdAndAttributes);
  }

  /** Sets the fields that are still zero and that {@code entry} will depend on. */
  void initializeFrom(Inode entry) {
    if (entry.type != EntryType.FILE) {
      return;
    }
    if (inodeIdAndTime == 0) {
      long time = (entry.modificationTime >>> TIME_ROUNDING_BITS) & TIME_MASK;
      inodeIdAndTime = (entry.id >>> ID_ROUNDING_BITS << TIME_BITS) | time | 1;
      blockIdAndAttributes = entry.attributesIndex;
    }
    if (blockIdAndAttributes >>> Tables.ATTRIBUTES_INDEX_BITS == 0 && entry.getBlockCount() > 0) {
      long blockId = (entry.getBlockId(0) >>> ID_ROUNDING_BITS) | 1;
      blockIdAndAttributes |= blockId << Tables.ATTRIBUTES_INDEX_BITS;
    }
  }

  void configureCodec(ValueCodec codec) {
    codec.baseInodeId = inodeIdAndTime >>> TIME_BITS << ID_ROUNDING_BITS;
    codec.baseTime = (inodeIdAndTime & TIME_MASK) << TIME_ROUNDING_BITS;
    codec.baseBlockId = blockIdAndAttributes >>> Tables.ATTRIBUTES_INDEX_BITS << ID_ROUNDING_BITS;
    codec.baseAttributesIndex = (int) blockIdAndAttributes & Tables.MAX_ATTRIBUTES_INDEX;
  }
}
