package io.qjfs.blocks;

/**
 * Bit layout of the word of a {@link BlockTable} row.
 *
 * <pre>
 * bits  0-47  three replica codes: node index (14), report mark (1), finalized (1); 0 = unused
 * bits 48-49  replication; 0 = the block is in the side table
 * bit     50  under construction
 * bits 51-56  low bits of the lap
 * bits 57-63  bits 21-27 of the length; the row's extension holds bits 0-20
 * </pre>
 *
 * <p>Under construction, the length is that of the finalized replicas.
 */
final class RowFormat {
  static final int CODE_BITS = 16;
  static final int FINALIZED_FLAG = 1;
  static final int LAP_BITS = 6;
  static final int LENGTH_BITS = 28;
  static final long CONSTRUCTION_FLAG = 1L << 50;
  static final long SIDE_TABLE_WORD = CONSTRUCTION_FLAG;
  static final long CODES_MASK = (1L << 48) - 1;

  private static final int CODE_SHIFT = Integer.numberOfTrailingZeros(CODE_BITS);
  private static final int NODE_SHIFT = 2;
  private static final int REPLICATION_SHIFT = 48;
  private static final int LAP_SHIFT = 51;
  private static final int LENGTH_SHIFT = 57;
  private static final long LAP_MASK = (1 << LAP_BITS) - 1;

  static final int MAX_NODE_INDEX = (1 << (CODE_BITS - NODE_SHIFT)) - 1;

  /** The lowest bit of each replica code. */
  private static final long CODE_LOW_BITS = 0x0001_0001_0001L;

  private RowFormat() {}

  static int encodeReplica(int nodeIndex, int mark, boolean isFinalized) {
    return (nodeIndex << NODE_SHIFT) | (mark << 1) | (isFinalized ? FINALIZED_FLAG : 0);
  }

  static int getCode(long word, int position) {
    return (char) (word >>> (position * CODE_BITS));
  }

  static long setCode(long word, int position, int code) {
    return word ^ ((long) (getCode(word, position) ^ code) << (position * CODE_BITS));
  }

  /**
   * Returns the first position with {@code nodeIndex}, or a value above 2. Branch-free, because the
   * position is unpredictable.
   */
  static int findPosition(long word, int nodeIndex) {
    return Long.numberOfTrailingZeros(matchNodeIndex(word, nodeIndex)) >>> CODE_SHIFT;
  }

  /** Like {@link #findPosition}, but accepts an unused position too. Those are last. */
  static int findOwnOrFreePosition(long word, int nodeIndex) {
    long matches = matchNodeIndex(word, nodeIndex) | matchNodeIndex(word, 0);
    return Long.numberOfTrailingZeros(matches) >>> CODE_SHIFT;
  }

  /** Returns a value with one bit set within each code that has {@code nodeIndex}. */
  private static long matchNodeIndex(long word, int nodeIndex) {
    long indexMask = MAX_NODE_INDEX * CODE_LOW_BITS;
    long differences = ((word >>> NODE_SHIFT) ^ (nodeIndex * CODE_LOW_BITS)) & indexMask;
    // The addition carries out of a field exactly if the field is not zero.
    return ~(differences + indexMask) & (indexMask + CODE_LOW_BITS);
  }

  static boolean hasFinalizedReplica(long word) {
    return (word & (FINALIZED_FLAG * CODE_LOW_BITS)) != 0;
  }

  /** Compares the parts of the lap and the length that the row holds. */
  static boolean matchesLowBits(long word, long extension, long lap, long length) {
    return (((word ^ encodeBlock(0, lap, length)) >>> LAP_SHIFT)
            | (extension ^ (length & BlockTable.EXTENSION_MASK)))
        == 0;
  }

  static int getNodeIndex(int code) {
    return code >>> NODE_SHIFT;
  }

  static int getMark(int code) {
    return (code >>> 1) & 1;
  }

  static int getReplication(long word) {
    return (int) (word >>> REPLICATION_SHIFT) & 3;
  }

  static long getLowLap(long word) {
    return (word >>> LAP_SHIFT) & LAP_MASK;
  }

  static long getLowLength(long word, long extension) {
    return ((word >>> LENGTH_SHIFT) << BlockTable.EXTENSION_BITS) | extension;
  }

  /** Returns the word of a complete block without replicas. */
  static long encodeBlock(int replication, long lap, long length) {
    return ((long) replication << REPLICATION_SHIFT)
        | ((lap & LAP_MASK) << LAP_SHIFT)
        | ((length >>> BlockTable.EXTENSION_BITS) << LENGTH_SHIFT);
  }
}
