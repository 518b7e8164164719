package io.qjfs.blocks;

import static io.qjfs.protocol.ProtoReader.LENGTH_DELIMITED;
import static io.qjfs.protocol.ProtoReader.VARINT;
import static io.qjfs.store.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.protocol.MalformedMessageException;
import io.qjfs.protocol.ProtoReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto;

/**
 * Streams the replicas of a report request in batches, in constant memory. Invalid input throws
 * {@link MalformedMessageException}, possibly after some batches. Reusable, not thread-safe.
 */
final class ReportDecoder {
  private static final int STORAGES_FIELD = 3;
  private static final int DELIMITER_VALUE_COUNT = 3;
  private static final int MAX_VARINT_BYTES = 10;
  private static final int MAX_RECORD_BYTES = 4 * MAX_VARINT_BYTES;
  private static final int WINDOW_BYTES = 8192;
  private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

  /** The varints of the initial generation stamp and the finalized state, little-endian. */
  private static final long STANDARD_SUFFIX = 0x00_07E9;

  private static final long SUFFIX_MASK = 0xFF_FFFF;
  private static final int SUFFIX_BYTES = 3;

  // The protocol reserves the higher bits of these two values.
  private static final long LENGTH_MASK = (1L << 48) - 1;
  private static final long STATE_MASK = 0xF;

  private static final VarHandle LITTLE_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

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
  void decodeFullReport(ByteBuffer request, Consumer<ReplicaBatch> sink) {
    batch.count = 0;
    ProtoReader reader = new ProtoReader(request);
    while (seekField(reader, STORAGES_FIELD)) {
      int requestLimit = reader.beginMessage();
      decodeStorage(reader, sink);
      reader.endMessage(requestLimit);
    }
    flushBatch(sink);
  }

  private void decodeStorage(ProtoReader reader, Consumer<ReplicaBatch> sink) {
    windowPosition = 0;
    windowLimit = 0;
    long declaredCount = 0;
    long decodedCount = 0;
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      switch (tag) {
        case (2 << 3) | LENGTH_DELIMITED -> decodeLongList(reader, sink);
        case (2 << 3) | VARINT ->
            throw new MalformedMessageException("field blocks must be packed");
        case (3 << 3) | VARINT -> declaredCount = reader.readVarint();
        case (4 << 3) | LENGTH_DELIMITED -> decodedCount += decodeChunk(reader, sink);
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
      int carriedBytes = windowLimit - windowPosition;
      int copiedBytes = Math.min(remaining, WINDOW_BYTES - carriedBytes);
      System.arraycopy(window, windowPosition, window, 0, carriedBytes);
      System.arraycopy(reader.getArray(), reader.getPosition(), window, carriedBytes, copiedBytes);
      reader.skipBytes(copiedBytes);
      remaining -= copiedBytes;
      windowPosition = 0;
      windowLimit = carriedBytes + copiedBytes;
      recordCount += decodeRecords(windowLimit - MAX_RECORD_BYTES, sink);
    }
    return recordCount;
  }

  /** Decodes the records that start before {@code endPosition} and returns their number. */
  private int decodeRecords(int endPosition, Consumer<ReplicaBatch> sink) {
    int recordCount = 0;
    while (windowPosition < endPosition) {
      int previousCount = batch.count;
      decodeStandardRecords(endPosition);
      if (batch.count == previousCount) {
        long blockId = decodeZigZag(readWindowVarint());
        long length = readWindowVarint() & LENGTH_MASK;
        long generationStamp = readWindowVarint();
        batch.addReplica(
            blockId, generationStamp, length, convertFullReportState(readWindowVarint()));
      }
      recordCount += batch.count - previousCount;
      if (batch.count == ReplicaBatch.CAPACITY) {
        flushBatch(sink);
      }
    }
    return recordCount;
  }

  /**
   * Decodes finalized replicas with the initial stamp, up to the first other record. Needs no
   * branch per byte, which the varying sizes of lengths would make unpredictable.
   */
  private void decodeStandardRecords(int endPosition) {
    int position = windowPosition;
    while (position < endPosition && batch.count < ReplicaBatch.CAPACITY) {
      long idBytes = (long) LITTLE_ENDIAN_LONG.get(window, position);
      int idSize = getVarintSize(idBytes);
      long lengthBytes = (long) LITTLE_ENDIAN_LONG.get(window, position + idSize);
      int lengthSize = getVarintSize(lengthBytes);
      long suffix = (long) LITTLE_ENDIAN_LONG.get(window, position + idSize + lengthSize);
      if (idSize > Long.BYTES
          || lengthSize > Long.BYTES
          || (suffix & SUFFIX_MASK) != STANDARD_SUFFIX) {
        break;
      }
      batch.addReplica(
          decodeZigZag(getVarintValue(idBytes)),
          INITIAL_GENERATION_STAMP,
          getVarintValue(lengthBytes) & LENGTH_MASK,
          ReplicaState.FINALIZED);
      position += idSize + lengthSize + SUFFIX_BYTES;
    }
    windowPosition = position;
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
      long length = reader.readVarint();
      addReplica(blockId, reader.readVarint(), length, ReplicaState.FINALIZED, sink);
    }
    for (int i = 0; i < DELIMITER_VALUE_COUNT && reader.hasRemaining(); i++) {
      if (reader.readVarint() != -1) {
        throw new MalformedMessageException("no delimiter after finalizedCount=" + finalizedCount);
      }
    }
    for (long i = 0; i != unfinalizedCount; i++) {
      long blockId = reader.readVarint();
      long length = reader.readVarint();
      long generationStamp = reader.readVarint();
      addReplica(
          blockId, generationStamp, length, convertFullReportState(reader.readVarint()), sink);
    }
    if (reader.hasRemaining()) {
      throw new MalformedMessageException(
          "trailing values after unfinalizedCount=" + unfinalizedCount);
    }
    reader.endMessage(storageLimit);
  }

  private static ReplicaState convertFullReportState(long state) {
    return (state & STATE_MASK) == 0 ? ReplicaState.FINALIZED : ReplicaState.UNFINALIZED;
  }

  /** Decodes a {@code BlockReceivedAndDeletedRequestProto}. */
  void decodeIncrementalReport(ByteBuffer request, Consumer<ReplicaBatch> sink) {
    batch.count = 0;
    ProtoReader reader = new ProtoReader(request);
    while (seekField(reader, STORAGES_FIELD)) {
      int requestLimit = reader.beginMessage();
      while (seekField(reader, 2)) {
        int storageLimit = reader.beginMessage();
        decodeIncrementalEntry(reader, sink);
        reader.endMessage(storageLimit);
      }
      reader.endMessage(requestLimit);
    }
    flushBatch(sink);
  }

  private void decodeIncrementalEntry(ProtoReader reader, Consumer<ReplicaBatch> sink) {
    long blockId = 0;
    long generationStamp = 0;
    long length = 0;
    int status = 0;
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      switch (tag) {
        case (1 << 3) | LENGTH_DELIMITED -> {
          int entryLimit = reader.beginMessage();
          while (reader.hasRemaining()) {
            int blockTag = reader.readTag();
            switch (blockTag) {
              case (1 << 3) | VARINT -> blockId = reader.readVarint();
              case (2 << 3) | VARINT -> generationStamp = reader.readVarint();
              case (3 << 3) | VARINT -> length = reader.readVarint();
              default -> reader.skipField(blockTag);
            }
          }
          reader.endMessage(entryLimit);
        }
        case (3 << 3) | VARINT -> status = reader.readInt();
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
    addReplica(blockId, generationStamp, length, state, sink);
  }

  private void addReplica(
      long blockId,
      long generationStamp,
      long length,
      ReplicaState state,
      Consumer<ReplicaBatch> sink) {
    batch.addReplica(blockId, generationStamp, length, state);
    if (batch.count == ReplicaBatch.CAPACITY) {
      flushBatch(sink);
    }
  }

  private void flushBatch(Consumer<ReplicaBatch> sink) {
    sink.accept(batch);
    batch.count = 0;
  }
}
