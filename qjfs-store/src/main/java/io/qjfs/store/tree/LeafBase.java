package io.qjfs.store.tree;

import static io.qjfs.store.encoding.IdRangeBases.BLOCK_PREFIX_TABLE;
import static io.qjfs.store.encoding.IdRangeBases.INODE_PREFIX_TABLE;
import static io.qjfs.store.encoding.IdRangeBases.PREFIX_INDEX_BITS;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.store.encoding.IdRangeBases;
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
  private static final int ID_ROUNDING_BITS = 10;
  private static final int TIME_ROUNDING_BITS = 12;
  private static final int TIME_BITS = 30;
  private static final long TIME_MASK = (1L << TIME_BITS) - 1;

  // A packed ID is its middle bits, followed by the index of its high bits.
  private static final int INODE_ID_BITS = Long.SIZE - TIME_BITS;
  private static final int BLOCK_ID_BITS = Long.SIZE - Tables.ATTRIBUTES_INDEX_BITS;

  private final IdRangeBases rangeBases;
  private long inodeIdAndTime;
  private long blockIdAndAttributes;

  LeafBase(IdRangeBases rangeBases) {
    this.rangeBases = rangeBases;
  }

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
      inodeIdAndTime = (packId(INODE_PREFIX_TABLE, entry.id, INODE_ID_BITS) << TIME_BITS) | time;
      blockIdAndAttributes = entry.attributesIndex;
    }
    if (blockIdAndAttributes >>> Tables.ATTRIBUTES_INDEX_BITS == 0 && entry.getBlockCount() > 0) {
      long blockId = packId(BLOCK_PREFIX_TABLE, entry.getBlockId(0), BLOCK_ID_BITS);
      blockIdAndAttributes |= blockId << Tables.ATTRIBUTES_INDEX_BITS;
    }
  }

  void configureCodec(ValueCodec codec) {
    codec.baseInodeId = unpackId(INODE_PREFIX_TABLE, inodeIdAndTime >>> TIME_BITS);
    codec.baseTime = (inodeIdAndTime & TIME_MASK) << TIME_ROUNDING_BITS;
    codec.baseBlockId =
        unpackId(BLOCK_PREFIX_TABLE, blockIdAndAttributes >>> Tables.ATTRIBUTES_INDEX_BITS);
    codec.baseAttributesIndex = (int) blockIdAndAttributes & Tables.MAX_ATTRIBUTES_INDEX;
  }

  /** Returns a positive value of {@code bitCount} bits. */
  private long packId(int prefixTable, long id, int bitCount) {
    long prefix = id & (-1L << (bitCount - PREFIX_INDEX_BITS + ID_ROUNDING_BITS));
    return ((id - prefix) >>> ID_ROUNDING_BITS << PREFIX_INDEX_BITS)
        | rangeBases.findOrAddPrefix(prefixTable, prefix);
  }

  private long unpackId(int prefixTable, long packedId) {
    int prefixIndex = (int) packedId & ((1 << PREFIX_INDEX_BITS) - 1);
    return rangeBases.getPrefix(prefixTable, prefixIndex)
        | (packedId >>> PREFIX_INDEX_BITS << ID_ROUNDING_BITS);
  }
}
