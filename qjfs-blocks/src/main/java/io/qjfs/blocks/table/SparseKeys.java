package io.qjfs.blocks.table;

import static io.qjfs.blocks.table.SparseSegments.HIGH_ID_BITS;
import static io.qjfs.blocks.table.SparseSegments.HIGH_ID_MASK;
import static io.qjfs.blocks.table.SparseSegments.REMAINDER_BITS;
import static io.qjfs.blocks.table.SparseSegments.SEGMENT_BITS;

import java.math.BigInteger;

/**
 * An invertible hash of a 63-bit block ID: a segment of {@link SparseSegments} followed by a key.
 * Rows therefore need not store the bits of the segment.
 */
public final class SparseKeys {
  /** The low bits of an ID that the segment and the remainder represent. */
  static final int HASHED_ID_BITS = SEGMENT_BITS + REMAINDER_BITS;

  static final int KEY_BITS = REMAINDER_BITS + HIGH_ID_BITS;
  private static final long HASHED_ID_MASK = (1L << HASHED_ID_BITS) - 1;
  private static final long MULTIPLIER = 0xBF58476D1CE4E5B9L;
  private static final long INVERSE_MULTIPLIER =
      BigInteger.valueOf(MULTIPLIER).modInverse(BigInteger.valueOf(HASHED_ID_MASK + 1)).longValue();

  private SparseKeys() {}

  static long hashBlockId(long blockId) {
    long highId = blockId >>> HASHED_ID_BITS;
    long value = foldHalves(((blockId + highId * MULTIPLIER) * MULTIPLIER) & HASHED_ID_MASK);
    return (foldHalves((value * MULTIPLIER) & HASHED_ID_MASK) << HIGH_ID_BITS) | highId;
  }

  public static long restoreBlockId(int segment, long key) {
    long highId = key & HIGH_ID_MASK;
    long value = ((long) segment << REMAINDER_BITS) | (key >>> HIGH_ID_BITS);
    value = (foldHalves(value) * INVERSE_MULTIPLIER) & HASHED_ID_MASK;
    value = (foldHalves(value) * INVERSE_MULTIPLIER - highId * MULTIPLIER) & HASHED_ID_MASK;
    return (highId << HASHED_ID_BITS) | value;
  }

  /** Its own inverse. */
  private static long foldHalves(long value) {
    return value ^ (value >>> (HASHED_ID_BITS / 2));
  }

  static int getSegment(long hash) {
    return (int) (hash >>> KEY_BITS);
  }

  public static long getKey(long hash) {
    return hash & ((1L << KEY_BITS) - 1);
  }
}
