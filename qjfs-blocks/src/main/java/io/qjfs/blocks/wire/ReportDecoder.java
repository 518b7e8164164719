package io.qjfs.blocks.wire;

import static io.qjfs.protocol.wire.ProtoReader.LENGTH_DELIMITED;
import static io.qjfs.protocol.wire.ProtoReader.VARINT;
import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.protocol.wire.MalformedMessageException;
import io.qjfs.protocol.wire.ProtoReader;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReceivedAndDeletedRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageBlockReportProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageReceivedDeletedBlocksProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.ReplicaStateProto;

/**
 * Streams the replicas of a report request in batches, in constant memory. Invalid input throws
 * {@link MalformedMessageException}, possibly after some batches. Reusable, not thread-safe.
 */
public final class ReportDecoder {
  private static final int DELIMITER_VALUE_COUNT = 3;
  private static final int MAX_VARINT_BYTES = 10;
  private static final int MAX_RECORD_BYTES = 4 * MAX_VARINT_BYTES;
  private static final int WINDOW_BYTES = 8192;
  private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

  /** The varints of the initial generation stamp and the finalized state, little-endian. */
  private static final long INITIAL_STAMP_SUFFIX = 0x00_07E9;

  private static final long SUFFIX_MASK = 0xFF_FFFF;
  private static final int SUFFIX_BYTES = 3;

  // The protocol reserves the higher bits of these two values.
  private static final long LENGTH_MASK = (1L << 48) - 1;
  private static final long STATE_MASK = 0xF;

  private final ReplicaBatch batch = new ReplicaBatch();

  /** Joins records that span chunks. The padding lets a truncated record be read, then rejected. */
  private final byte[] window = new byte[WINDOW_BYTES + MAX_RECORD_BYTES];

  private int windowPosition;
  private int windowLimit;

  /** Advances to the next length-delimited field with this number. Returns false at the end. */
  static boolean seekField(ProtoReader reader, int fieldNumber) {
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      if (tag == ((fieldNumber << 3) | LENGTH_DELIMITED)) {
        return true;
      }
      reader.skipField(tag);
    }
    return false;
  }

  /** Decodes a {@code BlockReportRequestProto}. */
  public void decodeFullReport(ByteBuffer request, Consumer<ReplicaBatch> sink) {
    batch.clear();
    ProtoReader reader = new ProtoReader(request);
    while (seekField(reader, BlockReportRequestProto.REPORTS_FIELD_NUMBER)) {
      int requestLimit = reader.beginMessage();
      decodeStorage(reader, sink);
      reader.endMessage(requestLimit);
    }
    batch.flushTo(sink);
  }

  private void decodeStorage(ProtoReader reader, Consumer<ReplicaBatch> sink) {
    windowPosition = 0;
    windowLimit = 0;
    long declaredCount = 0;
    long decodedCount = 0;
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      switch (tag) {
        case (StorageBlockReportProto.BLOCKS_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
            decodeLongList(reader, sink);
        case (StorageBlockReportProto.BLOCKS_FIELD_NUMBER << 3) | VARINT ->
            throw new MalformedMessageException("field blocks must be packed");
        case (StorageBlockReportProto.NUMBEROFBLOCKS_FIELD_NUMBER << 3) | VARINT ->
            declaredCount = reader.readVarint();
        case (StorageBlockReportProto.BLOCKSBUFFERS_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
            decodedCount += decodeChunk(reader, sink);
        default -> reader.skipField(tag);
      }
    }
    decodedCount += decodeRecords(windowLimit, sink);
    if (windowPosition != windowLimit || decodedCount != declaredCount) {
      throw new MalformedMessageException(
          "blocksBuffers is truncated or does not match numberOfBlocks=%d: decodedCount=%d"
              .formatted(declaredCount, decodedCount));
    }
  }

  private long decodeChunk(ProtoReader reader, Consumer<ReplicaBatch> sink) {
    long recordCount = 0;
    for (int remaining = reader.readLength(); remaining > 0; ) {
      int copiedBytes = Math.min(remaining, WINDOW_BYTES - windowLimit);
      System.arraycopy(reader.getArray(), reader.getPosition(), window, windowLimit, copiedBytes);
      reader.skipBytes(copiedBytes);
      remaining -= copiedBytes;
      windowLimit += copiedBytes;
      if (windowLimit == WINDOW_BYTES) {
        recordCount += decodeFullWindow(sink);
      }
    }
    return recordCount;
  }

  private int decodeFullWindow(Consumer<ReplicaBatch> sink) {
    int recordCount = decodeRecords(WINDOW_BYTES - MAX_RECORD_BYTES, sink);
    windowLimit = WINDOW_BYTES - windowPosition;
    System.arraycopy(window, windowPosition, window, 0, windowLimit);
    windowPosition = 0;
    return recordCount;
  }

  /** Decodes the records that start before {@code endPosition} and returns their number. */
  private int decodeRecords(int endPosition, Consumer<ReplicaBatch> sink) {
    int recordCount = 0;
    while (windowPosition < endPosition) {
      int endIndex = decodeFinalizedRecords(endPosition);
      if (endIndex > batch.count) {
        recordCount += endIndex - batch.count;
        batch.addFinalizedReplicas(endIndex, sink);
      } else {
        long blockId = decodeZigZag(readWindowVarint());
        long length = readWindowVarint() & LENGTH_MASK;
        long generationStamp = readWindowVarint();
        recordCount++;
        batch.addReplica(
            blockId, generationStamp, length, convertFullReportState(readWindowVarint()), sink);
      }
    }
    return recordCount;
  }

  /**
   * Stores the IDs, lengths and stamps of finalized replicas, up to the first other record, and
   * returns the next batch index. Needs no branch per byte, which the varying sizes of lengths
   * would make unpredictable.
   */
  private int decodeFinalizedRecords(int endPosition) {
    byte[] bytes = window;
    long[] blockIds = batch.blockIds;
    long[] lengths = batch.lengths;
    long[] generationStamps = batch.generationStamps;
    long position = windowPosition;
    int index = batch.count;
    while (index < ReplicaBatch.CAPACITY && position < endPosition) {
      long idBytes = NativeMemory.getLong(bytes, position);
      // One bit for each byte that ends a varint, so that both sizes follow from parallel loads.
      long terminators =
          Long.compress(~idBytes, CONTINUATION_BITS)
              | Long.compress(
                      ~NativeMemory.getLong(bytes, position + Long.BYTES), CONTINUATION_BITS)
                  << Byte.SIZE;
      int idSize = Long.numberOfTrailingZeros(terminators) + 1;
      int stampOffset = Long.numberOfTrailingZeros(terminators & (terminators - 1)) + 1;
      int lengthSize = stampOffset - idSize;
      long idValue = getVarintValue(idBytes);
      if (idSize > Long.BYTES) {
        // The IDs after a rollback can have a ninth byte, and those of internal blocks a tenth.
        if (idSize > MAX_VARINT_BYTES) {
          break;
        }
        idValue |=
            getVarintValue(NativeMemory.getLong(bytes, position + Long.BYTES))
                << Long.bitCount(~CONTINUATION_BITS);
      }
      long lengthBytes = NativeMemory.getLong(bytes, position + idSize);
      long stampPosition = position + stampOffset;
      if (lengthSize <= Long.BYTES - SUFFIX_BYTES
          && ((lengthBytes >>> (lengthSize * Byte.SIZE)) & SUFFIX_MASK) == INITIAL_STAMP_SUFFIX) {
        generationStamps[index] = INITIAL_GENERATION_STAMP;
        position = stampPosition + SUFFIX_BYTES;
      } else if (lengthSize > Long.BYTES) {
        break;
      } else {
        long stampBytes = NativeMemory.getLong(bytes, stampPosition);
        int stampSize = getVarintSize(stampBytes);
        if (stampSize > Long.BYTES || bytes[(int) stampPosition + stampSize] != 0) {
          break;
        }
        generationStamps[index] = getVarintValue(stampBytes);
        position = stampPosition + stampSize + 1;
      }
      blockIds[index] = decodeZigZag(idValue);
      lengths[index++] = getVarintValue(lengthBytes) & LENGTH_MASK;
    }
    windowPosition = (int) position;
    return index;
  }

  /** Returns 9 if the varint does not end within {@code bytes}. */
  private static int getVarintSize(long bytes) {
    return (Long.numberOfTrailingZeros(~bytes & CONTINUATION_BITS) >>> 3) + 1;
  }

  private static long getVarintValue(long bytes) {
    long terminators = ~bytes & CONTINUATION_BITS;
    return Long.compress(bytes & (terminators ^ (terminators - 1)), ~CONTINUATION_BITS);
  }

  private static long decodeZigZag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  private long readWindowVarint() {
    ProtoReader reader = new ProtoReader();
    reader.reset(window, windowPosition, MAX_VARINT_BYTES);
    long value = reader.readVarint();
    windowPosition = reader.getPosition();
    return value;
  }

  /** Decodes the encoding of nodes that predate {@code blocksBuffers}. */
  private void decodeLongList(ProtoReader reader, Consumer<ReplicaBatch> sink) {
    int storageLimit = reader.beginMessage();
    long finalizedCount = reader.readVarint();
    long unfinalizedCount = reader.readVarint();
    for (long i = 0; i != finalizedCount; i++) {
      long blockId = reader.readVarint();
      long length = reader.readVarint() & LENGTH_MASK;
      batch.addReplica(blockId, reader.readVarint(), length, ReplicaState.FINALIZED, sink);
    }
    for (int i = 0; i < DELIMITER_VALUE_COUNT && reader.hasRemaining(); i++) {
      if (reader.readVarint() != -1) {
        throw new MalformedMessageException("no delimiter after finalizedCount=" + finalizedCount);
      }
    }
    for (long i = 0; i != unfinalizedCount; i++) {
      long blockId = reader.readVarint();
      long length = reader.readVarint() & LENGTH_MASK;
      long generationStamp = reader.readVarint();
      batch.addReplica(
          blockId, generationStamp, length, convertFullReportState(reader.readVarint()), sink);
    }
    if (reader.hasRemaining()) {
      throw new MalformedMessageException(
          "trailing values after unfinalizedCount=" + unfinalizedCount);
    }
    reader.endMessage(storageLimit);
  }

  private static ReplicaState convertFullReportState(long state) {
    return switch ((int) (state & STATE_MASK)) {
      case ReplicaStateProto.FINALIZED_VALUE -> ReplicaState.FINALIZED;
      case ReplicaStateProto.RWR_VALUE -> ReplicaState.AWAITING_RECOVERY;
      default -> ReplicaState.UNFINALIZED;
    };
  }

  /** Decodes a {@code BlockReceivedAndDeletedRequestProto}. */
  public void decodeIncrementalReport(ByteBuffer request, Consumer<ReplicaBatch> sink) {
    batch.clear();
    ProtoReader reader = new ProtoReader(request);
    while (seekField(reader, BlockReceivedAndDeletedRequestProto.BLOCKS_FIELD_NUMBER)) {
      int requestLimit = reader.beginMessage();
      while (seekField(reader, StorageReceivedDeletedBlocksProto.BLOCKS_FIELD_NUMBER)) {
        int storageLimit = reader.beginMessage();
        decodeIncrementalEntry(reader, sink);
        reader.endMessage(storageLimit);
      }
      reader.endMessage(requestLimit);
    }
    batch.flushTo(sink);
  }

  private void decodeIncrementalEntry(ProtoReader reader, Consumer<ReplicaBatch> sink) {
    long blockId = 0;
    long generationStamp = 0;
    long length = 0;
    int status = 0;
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      switch (tag) {
        case (ReceivedDeletedBlockInfoProto.BLOCK_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> {
          int entryLimit = reader.beginMessage();
          while (reader.hasRemaining()) {
            int blockTag = reader.readTag();
            switch (blockTag) {
              case (BlockProto.BLOCKID_FIELD_NUMBER << 3) | VARINT -> blockId = reader.readVarint();
              case (BlockProto.GENSTAMP_FIELD_NUMBER << 3) | VARINT ->
                  generationStamp = reader.readVarint();
              case (BlockProto.NUMBYTES_FIELD_NUMBER << 3) | VARINT -> length = reader.readVarint();
              default -> reader.skipField(blockTag);
            }
          }
          reader.endMessage(entryLimit);
        }
        case (ReceivedDeletedBlockInfoProto.STATUS_FIELD_NUMBER << 3) | VARINT ->
            status = reader.readInt();
        default -> reader.skipField(tag);
      }
    }
    ReplicaState state =
        switch (status) {
          case ReceivedDeletedBlockInfoProto.BlockStatus.RECEIVING_VALUE ->
              ReplicaState.UNFINALIZED;
          case ReceivedDeletedBlockInfoProto.BlockStatus.RECEIVED_VALUE -> ReplicaState.FINALIZED;
          case ReceivedDeletedBlockInfoProto.BlockStatus.DELETED_VALUE -> ReplicaState.DELETED;
          default -> throw new MalformedMessageException("invalid replica status=" + status);
        };
    batch.addReplica(blockId, generationStamp, length, state, sink);
  }
}
