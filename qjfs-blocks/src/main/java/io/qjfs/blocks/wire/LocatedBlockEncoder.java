package io.qjfs.blocks.wire;

import static io.qjfs.protocol.wire.ProtoReader.LENGTH_DELIMITED;
import static io.qjfs.protocol.wire.ProtoReader.VARINT;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.wire.ProtoWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** Reusable encoder of {@code LocatedBlockProto}, from pre-encoded nodes. Not thread-safe. */
public final class LocatedBlockEncoder {
  private static final byte BLOCK_TAG = (LocatedBlockProto.B_FIELD_NUMBER << 3) | LENGTH_DELIMITED;
  private static final byte OFFSET_TAG = (LocatedBlockProto.OFFSET_FIELD_NUMBER << 3) | VARINT;
  private static final byte LOCATION_TAG =
      (LocatedBlockProto.LOCS_FIELD_NUMBER << 3) | LENGTH_DELIMITED;
  private static final byte CORRUPT_TAG = (LocatedBlockProto.CORRUPT_FIELD_NUMBER << 3) | VARINT;
  private static final byte TOKEN_TAG =
      (LocatedBlockProto.BLOCKTOKEN_FIELD_NUMBER << 3) | LENGTH_DELIMITED;
  private static final byte CACHED_FLAGS_TAG =
      (LocatedBlockProto.ISCACHED_FIELD_NUMBER << 3) | LENGTH_DELIMITED;
  private static final byte STORAGE_TYPE_TAG =
      (LocatedBlockProto.STORAGETYPES_FIELD_NUMBER << 3) | VARINT;
  private static final byte STORAGE_ID_TAG =
      (LocatedBlockProto.STORAGEIDS_FIELD_NUMBER << 3) | LENGTH_DELIMITED;
  private static final byte POOL_ID_TAG =
      (ExtendedBlockProto.POOLID_FIELD_NUMBER << 3) | LENGTH_DELIMITED;
  private static final byte BLOCK_ID_TAG = (ExtendedBlockProto.BLOCKID_FIELD_NUMBER << 3) | VARINT;
  private static final byte STAMP_TAG =
      (ExtendedBlockProto.GENERATIONSTAMP_FIELD_NUMBER << 3) | VARINT;
  private static final byte LENGTH_TAG = (ExtendedBlockProto.NUMBYTES_FIELD_NUMBER << 3) | VARINT;

  private static final byte INDEXES_TAG =
      (LocatedBlockProto.BLOCKINDICES_FIELD_NUMBER << 3) | LENGTH_DELIMITED;
  private static final byte INTERNAL_TOKEN_TAG =
      (LocatedBlockProto.BLOCKTOKENS_FIELD_NUMBER << 3) | LENGTH_DELIMITED;

  /** The four required fields of a token, all empty. */
  private static final byte[] EMPTY_TOKEN =
      TokenProto.newBuilder()
          .setIdentifier(ByteString.EMPTY)
          .setPassword(ByteString.EMPTY)
          .setKind("")
          .setService("")
          .build()
          .toByteArray();

  private static final int MAX_FIXED_BYTES = 84;
  private static final int MAX_FIXED_BYTES_PER_NODE = 28;

  private final List<byte[]> locations = new ArrayList<>();
  private final IntArrayList internalIndexes = new IntArrayList();
  private byte[] bytes = new byte[0];
  private int size;

  /** Returns the list to fill with encoded nodes, preferred first, before {@link #encodeBlock}. */
  public List<byte[]> resetLocations() {
    locations.clear();
    internalIndexes.clear();
    return locations;
  }

  /** {@code poolId} has at most 90 bytes, so that the nested block's length takes one byte. */
  public void encodeBlock(
      byte[] poolId,
      long blockId,
      long generationStamp,
      long length,
      long offset,
      boolean isCorrupt) {
    int locationCount = locations.size();
    int maxSize = MAX_FIXED_BYTES + poolId.length;
    for (int i = 0; i < locationCount; i++) {
      maxSize += MAX_FIXED_BYTES_PER_NODE + locations.get(i).length;
    }
    if (bytes.length < maxSize) {
      bytes = new byte[2 * maxSize];
    }
    size = 0;
    putVarintField(BLOCK_TAG, 0);
    putBytesField(POOL_ID_TAG, poolId);
    putVarintField(BLOCK_ID_TAG, blockId);
    putVarintField(STAMP_TAG, generationStamp);
    putVarintField(LENGTH_TAG, length);
    bytes[1] = (byte) (size - 2);
    putVarintField(OFFSET_TAG, offset);
    for (int i = 0; i < locationCount; i++) {
      putBytesField(LOCATION_TAG, locations.get(i));
    }
    putVarintField(CORRUPT_TAG, isCorrupt ? 1 : 0);
    putBytesField(TOKEN_TAG, EMPTY_TOKEN);
    if (locationCount > 0) {
      putVarintField(CACHED_FLAGS_TAG, locationCount);
      Arrays.fill(bytes, size, size + locationCount, (byte) 0);
      size += locationCount;
    }
    for (int i = 0; i < locationCount; i++) {
      putVarintField(STORAGE_TYPE_TAG, StorageTypeProto.DISK_VALUE);
    }
    // Writers require one storage ID per node. An empty one lets the node choose the volume.
    for (int i = 0; i < locationCount; i++) {
      putVarintField(STORAGE_ID_TAG, 0);
    }
  }

  /** Adds the next location of a group. */
  public void addInternalLocation(byte[] encodedNode, int index) {
    locations.add(encodedNode);
    internalIndexes.addInt(index);
  }

  /** Like {@link #encodeBlock}, with the index and an empty token for each location. */
  public void encodeGroup(
      byte[] poolId,
      long groupId,
      long generationStamp,
      long length,
      long offset,
      boolean isCorrupt) {
    long firstId = InternalIds.composeInternalId(groupId, 0);
    encodeBlock(poolId, firstId, generationStamp, length, offset, isCorrupt);
    putVarintField(INDEXES_TAG, internalIndexes.size());
    for (int i = 0; i < internalIndexes.size(); i++) {
      bytes[size++] = (byte) internalIndexes.getInt(i);
    }
    for (int i = 0; i < internalIndexes.size(); i++) {
      putBytesField(INTERNAL_TOKEN_TAG, EMPTY_TOKEN);
    }
  }

  public void writeField(ByteBuf output, int fieldNumber) {
    ProtoWriter.writeBytesField(output, fieldNumber, bytes, 0, size);
  }

  private void putVarintField(byte tag, long value) {
    bytes[size] = tag;
    size = ProtoWriter.putVarint(bytes, size + 1, value);
  }

  private void putBytesField(byte tag, byte[] value) {
    putVarintField(tag, value.length);
    System.arraycopy(value, 0, bytes, size, value.length);
    size += value.length;
  }
}
