package io.qjfs.blocks.format;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.store.inode.BlockConstruction;

/**
 * Bit layout of the word of a {@link Row}.
 *
 * <pre>
 * bits  0-47  three replica codes: node index (14), report parity (1), finalized (1); 0 = unused
 * bits 48-49  replication; 0 = the block has an overflow record, see {@link RecordFormat}
 * bit     50  under construction
 * bits 51-56  low bits of the wrap count
 * bits 57-63  bits 21-27 of the length code; the row's extension holds bits 0-20
 * </pre>
 *
 * <p>A length code is the length itself up to nearly 256 MiB. The remaining codes stand for whole
 * MiB, as in the full blocks of larger block sizes. Under construction, the length is that of the
 * finalized replicas.
 */
public final class RowFormat {
  public static final int CODE_BITS = 16;
  public static final int FINALIZED_FLAG = 1;
  public static final int WRAP_COUNT_BITS = 6;
  public static final int EXTENSION_BITS = 21;
  public static final long EXTENSION_MASK = (1L << EXTENSION_BITS) - 1;
  public static final long CONSTRUCTION_FLAG = 1L << 50;
  public static final long CODES_MASK = (1L << 48) - 1;

  /** The code of a length that no row can hold. */
  public static final long NO_LENGTH_CODE = (1 << 28) - 1;

  static final long FIRST_MIB_CODE = (1 << 28) - (1 << 16);
  static final int MIB_SHIFT = 20;
  private static final int CODE_SHIFT = Integer.numberOfTrailingZeros(CODE_BITS);
  static final int NODE_SHIFT = CODE_BITS - StorageNode.INDEX_BITS;
  static final int REPLICATION_SHIFT = 48;
  private static final int WRAP_COUNT_SHIFT = 51;
  static final int LENGTH_SHIFT = 57;
  private static final long WRAP_COUNT_MASK = (1 << WRAP_COUNT_BITS) - 1;

  /** The lowest bit of each replica code. */
  private static final long CODE_LOW_BITS = 0x0001_0001_0001L;

  private RowFormat() {}

  public static int encodeReplica(int nodeIndex, int reportParity, boolean isFinalized) {
    return (nodeIndex << NODE_SHIFT) | (reportParity << 1) | (isFinalized ? FINALIZED_FLAG : 0);
  }

  static int encodeReplica(Replica replica) {
    return encodeReplica(
        replica.node.getIndex(), replica.reportParity, replica.state == ReplicaState.FINALIZED);
  }

  /** Appends a replica with the stamp and the length of its block. */
  static void decodeReplica(int code, int index, NodeRegistry registry, BlockRecord block) {
    block
        .appendReplica(registry.getNode(getNodeIndex(code)), getReportParity(code), index)
        .setContent(
            (code & FINALIZED_FLAG) != 0 ? ReplicaState.FINALIZED : ReplicaState.EXPECTED,
            block.generationStamp,
            block.getReplicaLength(index));
  }

  public static int getCode(long word, int position) {
    return (char) (word >>> (position * CODE_BITS));
  }

  public static long setCode(long word, int position, int code) {
    return word ^ ((long) (getCode(word, position) ^ code) << (position * CODE_BITS));
  }

  /**
   * Returns the first position with {@code nodeIndex}, or a value above 2. Branch-free, because the
   * position is unpredictable.
   */
  public static int findPosition(long word, int nodeIndex) {
    return Long.numberOfTrailingZeros(matchNodeIndex(word, nodeIndex)) >>> CODE_SHIFT;
  }

  /** Like {@link #findPosition}, but accepts an unused position too. Those are last. */
  public static int findOwnOrFreePosition(long word, int nodeIndex) {
    long matches = matchNodeIndex(word, nodeIndex) | matchNodeIndex(word, 0);
    return Long.numberOfTrailingZeros(matches) >>> CODE_SHIFT;
  }

  /** Returns a value with one bit set within each code that has {@code nodeIndex}. */
  private static long matchNodeIndex(long word, int nodeIndex) {
    long indexMask = StorageNode.MAX_INDEX * CODE_LOW_BITS;
    long differences = ((word >>> NODE_SHIFT) ^ (nodeIndex * CODE_LOW_BITS)) & indexMask;
    // The addition carries out of a field exactly if the field is not zero.
    return ~(differences + indexMask) & (indexMask + CODE_LOW_BITS);
  }

  public static long clearParities(long word) {
    return word & ~(CODE_LOW_BITS << 1);
  }

  /** Returns whether the word is that of a complete block without a record. */
  public static boolean isCompleteRow(long word) {
    return getReplication(word) != 0 && (word & CONSTRUCTION_FLAG) == 0;
  }

  public static boolean hasFinalizedReplica(long word) {
    return (word & (FINALIZED_FLAG * CODE_LOW_BITS)) != 0;
  }

  /** Compares the length code and the part of the wrap count that the row holds. */
  public static boolean matchesLowBits(long word, long extension, long wrapCount, long lengthCode) {
    return (((word ^ encodeBlock(0, lengthCode) ^ encodeLowWrapCount(wrapCount))
                >>> WRAP_COUNT_SHIFT)
            | (extension ^ (lengthCode & EXTENSION_MASK)))
        == 0;
  }

  public static int getNodeIndex(int code) {
    return code >>> NODE_SHIFT;
  }

  public static int getReportParity(int code) {
    return (code >>> 1) & 1;
  }

  public static int getReplication(long word) {
    return (int) (word >>> REPLICATION_SHIFT) & 3;
  }

  /** Returns the replication, plus 4 if the block is under construction. */
  public static int getReplicationAndConstruction(long word) {
    return (int) (word >>> REPLICATION_SHIFT) & 7;
  }

  public static long getLowWrapCount(long word) {
    return (word >>> WRAP_COUNT_SHIFT) & WRAP_COUNT_MASK;
  }

  public static long encodeLowWrapCount(long wrapCount) {
    return (wrapCount & WRAP_COUNT_MASK) << WRAP_COUNT_SHIFT;
  }

  public static long encodeLength(long length) {
    if (length >= 0 && length < FIRST_MIB_CODE) {
      return length;
    }
    return Long.numberOfTrailingZeros(length) < MIB_SHIFT
        ? NO_LENGTH_CODE
        : Math.min(FIRST_MIB_CODE + (length >>> MIB_SHIFT), NO_LENGTH_CODE);
  }

  public static long getLength(long word, long extension) {
    long lengthCode = ((word >>> LENGTH_SHIFT) << EXTENSION_BITS) | extension;
    return lengthCode < FIRST_MIB_CODE ? lengthCode : (lengthCode - FIRST_MIB_CODE) << MIB_SHIFT;
  }

  /** Returns the word of a complete block without replicas and without the wrap count. */
  public static long encodeBlock(int replication, long lengthCode) {
    return ((long) replication << REPLICATION_SHIFT)
        | ((lengthCode >>> EXTENSION_BITS) << LENGTH_SHIFT);
  }

  public static boolean isInlineReplication(int replication) {
    return replication >= 1 && replication <= BlockRecord.INLINE_REPLICA_COUNT;
  }

  /** Returns {@link #NO_LENGTH_CODE} unless the block fits a row with {@code rowStamp}. */
  public static long getInlineLengthCode(BlockRecord block, long rowStamp) {
    if (block.generationStamp != rowStamp
        || block.layout != null
        || !isInlineReplication(block.replication)
        || block.getReplicaCount() > BlockRecord.INLINE_REPLICA_COUNT
        || block.isUnderRecovery()
        || block.recoveryId != 0) {
      return NO_LENGTH_CODE;
    }
    long length = block.length;
    // Only a block with the initial stamp gives up its own length for that of its replicas.
    boolean isLengthFixed = block.isComplete() || rowStamp != INITIAL_GENERATION_STAMP;
    for (int i = 0; i < block.getReplicaCount(); i++) {
      Replica replica = block.getReplica(i);
      if (replica.generationStamp != rowStamp) {
        return NO_LENGTH_CODE;
      }
      if (replica.state == ReplicaState.FINALIZED && (!isLengthFixed || replica.length == length)) {
        length = replica.length;
        isLengthFixed = true;
      } else if (replica.state != ReplicaState.EXPECTED) {
        return NO_LENGTH_CODE;
      }
    }
    return encodeLength(length);
  }

  /** Returns the word, without the wrap count, of a block that fits a row. */
  public static long encodeRow(BlockRecord block, long lengthCode) {
    long word =
        encodeBlock(block.replication, lengthCode) | (block.isComplete() ? 0 : CONSTRUCTION_FLAG);
    for (int position = 0; position < block.getReplicaCount(); position++) {
      word = setCode(word, position, encodeReplica(block.getReplica(position)));
    }
    return word;
  }

  /** Decodes a row without a record into a block that has been reset. */
  public static void decodeRow(Row row, NodeRegistry registry, BlockRecord block) {
    long word = row.word;
    block.generationStamp = row.generationStamp;
    block.length = getLength(word, row.extension);
    block.replication = getReplication(word);
    if ((word & CONSTRUCTION_FLAG) != 0) {
      block.constructionState = BlockConstruction.State.UNDER_CONSTRUCTION;
    }
    for (long codes = word & CODES_MASK; codes != 0; codes >>>= CODE_BITS) {
      decodeReplica(getCode(codes, 0), 0, registry, block);
    }
  }
}
