package io.qjfs.storagesim;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.ProtoWriter;
import io.qjfs.storagesim.site.ReplicaCursor;
import io.qjfs.storagesim.site.SiteModel;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/** Writes the {@code numberOfBlocks} and {@code blocksBuffers} fields of one storage's report. */
final class FullReportEncoder {
  private static final int BLOCK_COUNT_FIELD = 3;
  private static final int BUFFERS_FIELD = 4;

  /** The size of a stock DataNode's buffers. Replicas span them. */
  private static final int CHUNK_BYTES = 64 << 10;

  private static final int BATCH_SIZE = 768;
  private static final int TYPICAL_REPLICA_BYTES = 13;
  private static final int MAXIMUM_REPLICA_BYTES = 40;
  private static final long VARINT_PAYLOAD_BITS = 0x7F7F_7F7F_7F7F_7F7FL;

  /** The two-byte varint of the generated stamp, followed by the state 0. */
  private static final long GENERATED_SUFFIX =
      Long.expand(SiteModel.GENERATION_STAMP, VARINT_PAYLOAD_BITS) | 0x80;

  private static final int GENERATED_SUFFIX_BYTES = 3;

  /** Generated IDs are between 2^34 and 2^35, so their zigzag varints have one size. */
  private static final int GENERATED_ID_BYTES = 6;

  private static final long GENERATED_ID_CONTINUATION_BITS = 0x80_8080_8080L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final ByteBuf output;
  private final ReplicaList written;
  private final byte[] chunk = new byte[CHUNK_BYTES + BATCH_SIZE * MAXIMUM_REPLICA_BYTES];
  private int chunkLength;
  private int writtenIndex;

  private FullReportEncoder(ByteBuf output, ReplicaList written) {
    this.output = output;
    this.written = written;
  }

  /** Appends the replicas in block ID order. */
  static void encodeReplicas(NodeReplicas.Snapshot snapshot, ByteBuf output) {
    output.ensureWritable(Math.toIntExact(snapshot.replicaCount() * TYPICAL_REPLICA_BYTES));
    ProtoWriter.writeVarintField(output, BLOCK_COUNT_FIELD, snapshot.replicaCount());
    var encoder = new FullReportEncoder(output, snapshot.written());
    ReplicaCursor generated = snapshot.generated();
    if (generated != null) {
      encoder.encodeGenerated(generated, snapshot.removedGenerated());
    }
    encoder.encodeWrittenThrough(Long.MAX_VALUE);
    if (encoder.chunkLength > 0) {
      ProtoWriter.writeBytesField(output, BUFFERS_FIELD, encoder.chunk, 0, encoder.chunkLength);
    }
  }

  private void encodeGenerated(ReplicaCursor cursor, BitSet removed) {
    long[] blockIds = new long[BATCH_SIZE];
    int[] lengths = new int[BATCH_SIZE];
    int batchPosition = 0;
    int removedPosition = removed.nextSetBit(0);
    int count;
    while ((count = cursor.readReplicas(blockIds, lengths)) > 0) {
      int start = 0;
      while (removedPosition >= 0 && removedPosition < batchPosition + count) {
        encodeGeneratedRange(blockIds, lengths, start, removedPosition - batchPosition);
        start = removedPosition - batchPosition + 1;
        removedPosition = removed.nextSetBit(removedPosition + 1);
      }
      encodeGeneratedRange(blockIds, lengths, start, count);
      batchPosition += count;
    }
  }

  private void encodeGeneratedRange(long[] blockIds, int[] lengths, int start, int end) {
    int runStart = start;
    while (runStart < end) {
      encodeWrittenThrough(blockIds[runStart]);
      // A written replica never has the ID of a remaining generated one.
      int runEnd = -Arrays.binarySearch(blockIds, runStart, end, getNextWrittenId()) - 1;
      chunkLength = putGeneratedReplicas(blockIds, lengths, runStart, runEnd, chunk, chunkLength);
      flushFullChunk();
      runStart = runEnd;
    }
  }

  private long getNextWrittenId() {
    return writtenIndex < written.getSize() ? written.getBlockId(writtenIndex) : Long.MAX_VALUE;
  }

  private void encodeWrittenThrough(long lastBlockId) {
    for (; writtenIndex < written.getSize() && getNextWrittenId() <= lastBlockId; writtenIndex++) {
      long encodedId = ProtoWriter.encodeZigZag(written.getBlockId(writtenIndex));
      int offset = ProtoWriter.putVarint(chunk, chunkLength, encodedId);
      offset = ProtoWriter.putVarint(chunk, offset, written.getLength(writtenIndex));
      offset = ProtoWriter.putVarint(chunk, offset, written.getStamp(writtenIndex));
      chunkLength = ProtoWriter.putVarint(chunk, offset, written.getTag(writtenIndex));
      flushFullChunk();
    }
  }

  /** Stores each replica with two 8-byte writes and no branch. Returns the end offset. */
  private static int putGeneratedReplicas(
      long[] blockIds, int[] lengths, int start, int end, byte[] chunk, int startOffset) {
    int offset = startOffset;
    for (int index = start; index < end; index++) {
      LONGS.set(
          chunk,
          offset,
          Long.expand(blockIds[index] << 1, VARINT_PAYLOAD_BITS) | GENERATED_ID_CONTINUATION_BITS);
      long groups = Long.expand(lengths[index], VARINT_PAYLOAD_BITS);
      int lastByteShift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(groups)) & -Byte.SIZE;
      long length = groups | (~VARINT_PAYLOAD_BITS & ((1L << lastByteShift) - 1));
      LONGS.set(
          chunk,
          offset + GENERATED_ID_BYTES,
          length | (GENERATED_SUFFIX << (lastByteShift + Byte.SIZE)));
      offset += GENERATED_ID_BYTES + (lastByteShift >>> 3) + 1 + GENERATED_SUFFIX_BYTES;
    }
    return offset;
  }

  private void flushFullChunk() {
    if (chunkLength >= CHUNK_BYTES) {
      ProtoWriter.writeBytesField(output, BUFFERS_FIELD, chunk, 0, CHUNK_BYTES);
      chunkLength -= CHUNK_BYTES;
      System.arraycopy(chunk, CHUNK_BYTES, chunk, 0, chunkLength);
    }
  }
}
