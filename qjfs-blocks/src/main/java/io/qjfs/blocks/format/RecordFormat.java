package io.qjfs.blocks.format;

import io.qjfs.blocks.memory.RecordAllocator;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.StripeLayout;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.store.inode.BlockConstruction;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Layout of the overflow record of a block that does not fit its row. The row's word has the
 * replication 0, and these fields instead of the replica codes and the construction flag:
 *
 * <pre>
 * bits  0-34  handle of the record
 * bit     35  reports have enlarged the record; see {@code ReplicaAdmission}
 * bits 36-44  replication - 1; with bit 50, the layout number of a compact group, or 0
 * bits 45-46  size of the stamp in the record: 0 (the row's stamp applies), 4, 6 or 8 bytes
 * bit     47  the record has the length, in 8 bytes
 * bit     50  the record is not plain
 *
 * plain:    | stamp | length | replica codes, followed by zeros |
 * compact:  | stamp | length | layout code (2), unless it is built in | a code for each index |
 * detailed: | stamp | length | replica count (2) | replica codes | replication or layout code |
 *           | state | recovery ID | in a group, each replica's index |
 *           | for each irregular replica: position + 1, state, stamp, length | 0 |
 * </pre>
 *
 * <p>A plain record is that of a complete block with regular replicas. It has room for the whole
 * replication, so that their reports need no memory. The fields after the codes are varints.
 *
 * <p>A compact record is the same for a group with at most one replica of each internal block. It
 * omits the indexes without bytes, and has the code 0 for an index without a replica.
 */
public final class RecordFormat {
  /** Keeps the largest record within one page. */
  public static final int MAX_REPLICA_COUNT = 2048;

  public static final long EXCESS_FLAG = 1L << RecordAllocator.HANDLE_BITS;

  private static final int REPLICATION_SHIFT = 36;
  private static final int MAX_PLAIN_REPLICATION = 512;
  private static final long REPLICATION_MASK = (MAX_PLAIN_REPLICATION - 1L) << REPLICATION_SHIFT;

  /** The other layout numbers are the IDs of the built-in policies. */
  private static final long CUSTOM_LAYOUT_BITS = REPLICATION_MASK;

  private static final int STAMP_SIZE_SHIFT = 45;
  private static final long LENGTH_FLAG = 1L << 47;
  private static final long DETAILED_FLAG = RowFormat.CONSTRUCTION_FLAG;

  // Upper bounds that include the rounding to a size class.
  private static final int MAX_BLOCK_BYTES = 64;
  private static final int MAX_REPLICA_BYTES = 30;

  private static final BlockConstruction.State[] BLOCK_STATES = BlockConstruction.State.values();
  private static final ReplicaState[] REPLICA_STATES = ReplicaState.values();
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  private RecordFormat() {}

  public static boolean hasRecord(long word) {
    return word != 0 && RowFormat.getReplication(word) == 0;
  }

  public static long getHandle(long word) {
    return word & (EXCESS_FLAG - 1);
  }

  /** Also true for a compact group, and for an incomplete block without a record. */
  public static boolean isDetailed(long word) {
    return (word & DETAILED_FLAG) != 0;
  }

  public static boolean isCompactGroup(long word) {
    return isDetailed(word) && hasRecord(word) && (word & REPLICATION_MASK) != 0;
  }

  private static boolean hasLayoutCode(long word) {
    return (word & (DETAILED_FLAG | REPLICATION_MASK)) == (DETAILED_FLAG | CUSTOM_LAYOUT_BITS);
  }

  /** Requires the copied record of a compact group. */
  static StripeLayout getLayout(Row row) {
    return hasLayoutCode(row.word)
        ? StripeLayout.fromCode(getCode(row, -1))
        : StripeLayout.SYSTEM_LAYOUTS.get(
            (int) ((row.word & REPLICATION_MASK) >>> REPLICATION_SHIFT) - 1);
  }

  /** Returns an upper bound on the record of a healthy block with this replication or layout. */
  public static int getHealthySizeBytes(int replicationOrCode, int codesOffset) {
    if (!StripeLayout.isStriped(replicationOrCode)) {
      return getPlainSizeBytes(replicationOrCode, codesOffset);
    }
    StripeLayout layout = StripeLayout.fromCode(replicationOrCode);
    return getPlainSizeBytes(
        layout.getTotalUnits(),
        codesOffset + (layout.getSystemPolicyId() == 0 ? Character.BYTES : 0));
  }

  /** Requires a plain record. */
  static int getReplication(long word) {
    return ((int) (word >>> REPLICATION_SHIFT) & (MAX_PLAIN_REPLICATION - 1)) + 1;
  }

  private static int getPlainSizeBytes(int replication, int codesOffset) {
    int codeCount = Math.max(replication, BlockRecord.INLINE_REPLICA_COUNT);
    return RecordAllocator.getMaxRoundedSize(codesOffset + codeCount * Character.BYTES);
  }

  private static int getMaxSizeBytes(int replicaCount) {
    return MAX_BLOCK_BYTES + MAX_REPLICA_BYTES * replicaCount;
  }

  private static int getStampBytes(long word) {
    int sizeCode = (int) (word >>> STAMP_SIZE_SHIFT) & 3;
    return sizeCode == 0 ? 0 : 2 * sizeCode + 2;
  }

  /** Returns the offset that follows the stamp, the length and the layout code. */
  public static int getCodesOffset(long word) {
    return getStampBytes(word)
        + ((word & LENGTH_FLAG) == 0 ? 0 : Long.BYTES)
        + (hasLayoutCode(word) ? Character.BYTES : 0);
  }

  /** Returns the stamp of a row whose record has been copied. */
  static long getGenerationStamp(Row row) {
    int stampBytes = getStampBytes(row.word);
    return stampBytes == 0
        ? row.generationStamp
        : (long) LONG.get(row.recordBytes, 0) & (-1L >>> (Long.SIZE - stampBytes * Byte.SIZE));
  }

  static long getLength(Row row) {
    return (row.word & LENGTH_FLAG) == 0
        ? RowFormat.getLength(row.word, row.extension)
        : (long) LONG.get(row.recordBytes, getStampBytes(row.word));
  }

  /** Returns the code at a position of a copied plain record, or 0 beyond its replicas. */
  public static int getCode(Row row, int position) {
    int offset = getCodesOffset(row.word) + position * Character.BYTES;
    return offset < row.recordSize ? (char) CHAR.get(row.recordBytes, offset) : 0;
  }

  public static int getChar(byte[] bytes, int offset) {
    return (char) CHAR.get(bytes, offset);
  }

  public static void setChar(byte[] bytes, int offset, int value) {
    CHAR.set(bytes, offset, (char) value);
  }

  /**
   * Encodes a block into the record buffer of {@code row}. Returns the word, without the handle and
   * the wrap count.
   */
  public static long encodeRecord(BlockRecord block, long rowStamp, Row row) {
    long word = chooseLayout(block, rowStamp);
    if (isCompactGroup(word)) {
      encodeCompactGroup(block, word, row);
      return word;
    }
    int codeCount =
        Math.max(
            block.getReplicaCount(),
            isDetailed(word) ? 0 : Math.max(block.replication, BlockRecord.INLINE_REPLICA_COUNT));
    // A detailed record has room for the replication too, so that completing a block costs nothing.
    int minSize =
        getCodesOffset(word)
            + Math.clamp(block.replication, 0, MAX_PLAIN_REPLICATION) * Character.BYTES;
    byte[] bytes = row.ensureRecordCapacity(getMaxSizeBytes(codeCount) + 2 * minSize);
    LONG.set(bytes, 0, block.generationStamp);
    LONG.set(bytes, getStampBytes(word), block.length);
    int size = getCodesOffset(word);
    if (isDetailed(word)) {
      setChar(bytes, size, codeCount);
      size += Character.BYTES;
    }
    for (int i = 0; i < codeCount; i++, size += Character.BYTES) {
      int code = i < block.getReplicaCount() ? RowFormat.encodeReplica(block.getReplica(i)) : 0;
      setChar(bytes, size, code);
    }
    if (isDetailed(word)) {
      size = encodeDetails(block, bytes, size);
    }
    row.recordSize = RecordAllocator.roundUpSize(Math.max(size, minSize));
    Arrays.fill(bytes, size, row.recordSize, (byte) 0);
    return word;
  }

  private static void encodeCompactGroup(BlockRecord group, long word, Row row) {
    int offset = getCodesOffset(word);
    row.recordSize = RecordAllocator.roundUpSize(offset + group.replication * Character.BYTES);
    byte[] bytes = row.ensureRecordCapacity(getMaxSizeBytes(group.replication));
    LONG.set(bytes, 0, group.generationStamp);
    LONG.set(bytes, getStampBytes(word), group.length);
    if (hasLayoutCode(word)) {
      setChar(bytes, offset - Character.BYTES, group.getLayout().getCode());
    }
    Arrays.fill(bytes, offset, row.recordSize, (byte) 0);
    int mask = group.getIndexMask();
    for (int i = 0; i < group.getReplicaCount(); i++) {
      Replica replica = group.getReplica(i);
      setChar(
          bytes,
          offset + GroupIndexes.getPosition(mask, replica.index) * Character.BYTES,
          RowFormat.encodeReplica(replica));
    }
  }

  private static long encodeLayoutNumber(StripeLayout layout) {
    long policyId = layout.getSystemPolicyId();
    return DETAILED_FLAG | (policyId == 0 ? CUSTOM_LAYOUT_BITS : policyId << REPLICATION_SHIFT);
  }

  private static long chooseLayout(BlockRecord block, long rowStamp) {
    long stamp = block.generationStamp;
    long stampSizeCode = stamp == rowStamp ? 0 : stamp >>> 32 == 0 ? 1 : stamp >>> 48 == 0 ? 2 : 3;
    long word = stampSizeCode << STAMP_SIZE_SHIFT;
    boolean isPlain =
        block.isComplete()
            && block.recoveryId == 0
            && block.replication >= 1
            && block.replication <= MAX_PLAIN_REPLICATION
            && (block.layout == null || block.hasDistinctIndexes());
    for (int i = 0; i < block.getReplicaCount(); i++) {
      isPlain &= isRegular(block, block.getReplica(i));
    }
    if (!isPlain) {
      return word | DETAILED_FLAG | LENGTH_FLAG;
    }
    long lengthCode = RowFormat.encodeLength(block.length);
    return word
        | (block.layout == null
            ? (block.replication - 1L) << REPLICATION_SHIFT
            : encodeLayoutNumber(block.layout))
        | (lengthCode == RowFormat.NO_LENGTH_CODE
            ? LENGTH_FLAG
            : RowFormat.encodeBlock(0, lengthCode));
  }

  public static boolean hasLength(long word) {
    return (word & LENGTH_FLAG) != 0;
  }

  /** Returns whether the replica's code describes it fully. A target has no length of its own. */
  private static boolean isRegular(BlockRecord block, Replica replica) {
    return replica.generationStamp == block.generationStamp
        && (replica.state == ReplicaState.EXPECTED
            || (replica.state == ReplicaState.FINALIZED
                && replica.length == block.getReplicaLength(replica.index)));
  }

  private static int encodeDetails(BlockRecord block, byte[] bytes, int offset) {
    BlockConstruction.State state = block.constructionState;
    int size =
        ProtoWriter.putVarint(
            bytes, offset, block.layout == null ? block.replication : block.layout.getCode());
    size = ProtoWriter.putVarint(bytes, size, state == null ? 0 : state.ordinal() + 1);
    size = ProtoWriter.putVarint(bytes, size, block.recoveryId);
    for (int i = 0; block.layout != null && i < block.getReplicaCount(); i++) {
      size = ProtoWriter.putVarint(bytes, size, block.getReplica(i).index);
    }
    for (int i = 0; i < block.getReplicaCount(); i++) {
      Replica replica = block.getReplica(i);
      if (!isRegular(block, replica)) {
        size = ProtoWriter.putVarint(bytes, size, i + 1);
        size = ProtoWriter.putVarint(bytes, size, replica.state.ordinal());
        size = ProtoWriter.putVarint(bytes, size, replica.generationStamp ^ block.generationStamp);
        size = ProtoWriter.putVarint(bytes, size, replica.length ^ block.length);
      }
    }
    return ProtoWriter.putVarint(bytes, size, 0);
  }

  /** Decodes a row whose record has been copied into a block that has been reset. */
  public static void decodeRecord(Row row, NodeRegistry registry, BlockRecord block) {
    block.generationStamp = getGenerationStamp(row);
    block.length = getLength(row);
    if (!isDetailed(row.word)) {
      block.replication = getReplication(row.word);
      for (int position = 0; getCode(row, position) != 0; position++) {
        RowFormat.decodeReplica(getCode(row, position), 0, registry, block);
      }
    } else if (isCompactGroup(row.word)) {
      decodeCompactGroup(row, registry, block);
    } else {
      decodeDetails(row, registry, block);
    }
  }

  private static void decodeCompactGroup(Row row, NodeRegistry registry, BlockRecord group) {
    group.layout = getLayout(row);
    int mask = group.getIndexMask();
    group.replication = Integer.bitCount(mask);
    for (int position = 0; mask != 0; position++, mask &= mask - 1) {
      int code = getCode(row, position);
      if (code != 0) {
        RowFormat.decodeReplica(code, Integer.numberOfTrailingZeros(mask), registry, group);
      }
    }
  }

  private static void decodeDetails(Row row, NodeRegistry registry, BlockRecord block) {
    int codeCount = getCode(row, 0);
    int offset = getCodesOffset(row.word) + (codeCount + 1) * Character.BYTES;
    ProtoReader reader = new ProtoReader();
    reader.reset(row.recordBytes, offset, row.recordSize - offset);
    int replicationOrCode = reader.readInt();
    int stateCode = reader.readInt();
    block.constructionState = stateCode == 0 ? null : BLOCK_STATES[stateCode - 1];
    block.recoveryId = reader.readVarint();
    block.setRedundancy(replicationOrCode);
    for (int position = 1; position <= codeCount; position++) {
      int index = block.layout == null ? 0 : reader.readInt();
      RowFormat.decodeReplica(getCode(row, position), index, registry, block);
    }
    for (int number = reader.readInt(); number != 0; number = reader.readInt()) {
      block
          .getReplica(number - 1)
          .setContent(
              REPLICA_STATES[reader.readInt()],
              reader.readVarint() ^ block.generationStamp,
              reader.readVarint() ^ block.length);
    }
  }
}
