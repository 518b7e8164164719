package io.qjfs.storagesim;

import static org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageBlockReportProto.BLOCKSBUFFERS_FIELD_NUMBER;

import io.netty.buffer.ByteBuf;
import io.qjfs.common.ThreadScheduling;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.storagesim.site.ReplicaCursor;
import io.qjfs.storagesim.site.SiteModel;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Writes the {@code blocksBuffers} fields of each storage's full report. */
final class FullReportEncoder {
  /** The size of a stock DataNode's buffers. Replicas span them. */
  private static final int CHUNK_BYTES = 64 << 10;

  private static final int BATCH_SIZE = 768;
  private static final int TYPICAL_REPLICA_BYTES = 16;
  private static final int MAXIMUM_REPLICA_BYTES = 40;
  private static final long VARINT_PAYLOAD_BITS = 0x7F7F_7F7F_7F7F_7F7FL;
  private static final long USUAL_STAMP_GROUPS =
      Long.expand(SiteModel.GENERATION_STAMP, VARINT_PAYLOAD_BITS);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The replicas of one storage, as a range of the output. */
  record EncodedStorage(int storageIndex, int replicaCount, int offset, int length) {}

  private final ByteBuf output;
  private final boolean sorted;
  private final byte[] chunk = new byte[CHUNK_BYTES + BATCH_SIZE * MAXIMUM_REPLICA_BYTES];
  private final long[] blockIds = new long[BATCH_SIZE];
  private final int[] lengths = new int[BATCH_SIZE];
  private final long[] stamps = new long[BATCH_SIZE];
  private int chunkLength;
  private int writtenIndex;

  private FullReportEncoder(ByteBuf output, boolean sorted) {
    this.output = output;
    this.sorted = sorted;
  }

  /** Appends the replicas of every storage. */
  static List<EncodedStorage> encodeStorages(
      StorageLayout layout, NodeReplicas.Snapshot snapshot, ByteBuf output) {
    SiteModel site = layout.site();
    int nodeIndex = snapshot.nodeIndex();
    long maximumCount =
        snapshot.written().getSize()
            + (site == null ? 0 : site.getBlocks().getReplicaCount(nodeIndex));
    output.ensureWritable(Math.toIntExact(maximumCount * TYPICAL_REPLICA_BYTES));
    List<ReplicaList> writtenByStorage =
        layout.hasSortedReports()
            ? List.of(snapshot.written())
            : divideInHashOrder(snapshot.written(), maximumCount, layout);
    var encoder = new FullReportEncoder(output, layout.hasSortedReports());
    List<EncodedStorage> storages = new ArrayList<>();
    for (int index = 0; index < layout.getStorageCount(); index++) {
      ReplicaCursor generated = layout.newReplicaCursor(snapshot, index);
      storages.add(encoder.encodeStorage(index, generated, writtenByStorage.get(index)));
    }
    return storages;
  }

  /** Orders replicas by their bucket in a DataNode's hash table of {@code entryCount} entries. */
  private static List<ReplicaList> divideInHashOrder(
      ReplicaList replicas, long entryCount, StorageLayout layout) {
    long bucketMask = 2 * Long.highestOneBit(entryCount * 4 / 3) - 1;
    long[] keys = new long[replicas.getSize()];
    Arrays.setAll(
        keys, index -> (Long.hashCode(replicas.getBlockId(index)) & bucketMask) << 32 | index);
    Arrays.sort(keys);
    List<ReplicaList> lists =
        Stream.generate(ReplicaList::new).limit(layout.getStorageCount()).toList();
    for (long key : keys) {
      int index = (int) key;
      long blockId = replicas.getBlockId(index);
      lists
          .get(layout.getStorageIndex(blockId))
          .appendEntry(
              blockId, replicas.getStamp(index), replicas.getLength(index), replicas.getTag(index));
    }
    return lists;
  }

  private EncodedStorage encodeStorage(
      int storageIndex, ReplicaCursor generated, ReplicaList written) {
    int offset = output.writerIndex();
    int replicaCount = written.getSize();
    writtenIndex = 0;
    for (int count; (count = generated.readReplicas(blockIds, lengths, stamps)) > 0; ) {
      encodeBatch(count, written);
      replicaCount += count;
      ThreadScheduling.yieldPeriodically();
    }
    encodeWrittenThrough(Long.MAX_VALUE, written);
    if (chunkLength > 0) {
      ProtoWriter.writeBytesField(output, BLOCKSBUFFERS_FIELD_NUMBER, chunk, 0, chunkLength);
      chunkLength = 0;
    }
    return new EncodedStorage(storageIndex, replicaCount, offset, output.writerIndex() - offset);
  }

  /** In a sorted report, merges the written replicas into the generated ones. */
  private void encodeBatch(int count, ReplicaList written) {
    int runStart = 0;
    while (runStart < count) {
      int runEnd = count;
      if (sorted) {
        encodeWrittenThrough(blockIds[runStart], written);
        // A written replica never has the ID of a remaining generated one.
        runEnd = -Arrays.binarySearch(blockIds, runStart, count, getNextWrittenId(written)) - 1;
      }
      putGeneratedReplicas(runStart, runEnd);
      flushFullChunk();
      runStart = runEnd;
    }
  }

  private long getNextWrittenId(ReplicaList written) {
    return writtenIndex < written.getSize() ? written.getBlockId(writtenIndex) : Long.MAX_VALUE;
  }

  private void encodeWrittenThrough(long lastBlockId, ReplicaList written) {
    for (;
        writtenIndex < written.getSize() && getNextWrittenId(written) <= lastBlockId;
        writtenIndex++) {
      long encodedId = ProtoWriter.encodeZigZag(written.getBlockId(writtenIndex));
      int offset = ProtoWriter.putVarint(chunk, chunkLength, encodedId);
      offset = ProtoWriter.putVarint(chunk, offset, written.getLength(writtenIndex));
      offset = ProtoWriter.putVarint(chunk, offset, written.getStamp(writtenIndex));
      chunkLength = ProtoWriter.putVarint(chunk, offset, written.getTag(writtenIndex));
      flushFullChunk();
    }
  }

  private void putGeneratedReplicas(int start, int end) {
    byte[] bytes = chunk;
    long[] batchIds = blockIds;
    int[] batchLengths = lengths;
    long[] batchStamps = stamps;
    int offset = chunkLength;
    for (int index = start; index < end; index++) {
      // All loads precede the stores, whose addresses they would otherwise wait for.
      long idGroups = Long.expand(batchIds[index] << 1, VARINT_PAYLOAD_BITS);
      long lengthGroups = Long.expand(batchLengths[index], VARINT_PAYLOAD_BITS);
      long stamp = batchStamps[index];
      // The ID of an internal block needs ten bytes.
      offset =
          batchIds[index] < 0
              ? ProtoWriter.putVarint(bytes, offset, ProtoWriter.encodeZigZag(batchIds[index]))
              : putGroups(bytes, offset, idGroups);
      offset = putGroups(bytes, offset, lengthGroups);
      // The zero byte that follows the stamp is the state FINALIZED.
      if (stamp == SiteModel.GENERATION_STAMP) {
        offset = putGroups(bytes, offset, USUAL_STAMP_GROUPS) + 1;
      } else {
        offset = putGroups(bytes, offset, Long.expand(stamp, VARINT_PAYLOAD_BITS)) + 1;
      }
    }
    chunkLength = offset;
  }

  /**
   * Stores the 7-bit groups of a positive value as a varint, with one zero-padded write of 8 bytes
   * and no branch. Returns the end offset.
   */
  private static int putGroups(byte[] output, int offset, long groups) {
    int zeroCount = Long.numberOfLeadingZeros(groups);
    LONGS.set(output, offset, groups | (~VARINT_PAYLOAD_BITS & (-1L >>> zeroCount)));
    return offset + (Long.BYTES - (zeroCount >>> 3));
  }

  private void flushFullChunk() {
    if (chunkLength >= CHUNK_BYTES) {
      ProtoWriter.writeBytesField(output, BLOCKSBUFFERS_FIELD_NUMBER, chunk, 0, CHUNK_BYTES);
      chunkLength -= CHUNK_BYTES;
      System.arraycopy(chunk, CHUNK_BYTES, chunk, 0, chunkLength);
    }
  }
}
