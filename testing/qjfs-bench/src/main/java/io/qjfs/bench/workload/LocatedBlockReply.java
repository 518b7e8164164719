package io.qjfs.bench.workload;

import static io.qjfs.protocol.wire.ProtoReader.LENGTH_DELIMITED;
import static io.qjfs.protocol.wire.ProtoReader.VARINT;

import io.qjfs.bench.driver.WrongAnswerException;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.storagesim.site.SiteModel;
import java.util.Arrays;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;

/** Reusable decoder of a LocatedBlockProto. Offsets refer to the reader's array. */
final class LocatedBlockReply {
  /** A simulated node's UUID ends with its index in this many decimal digits. */
  private static final int NODE_INDEX_DIGIT_COUNT = 6;

  /** A block has excess replicas for a while if a report arrives after its re-replication. */
  final int[] nodeIndexes = new int[2 * SiteModel.MAXIMUM_REPLICATION];

  /** Where each location starts, with its length prefix, and where it ends. */
  private final int[] locationOffsets = new int[2 * nodeIndexes.length];

  int locationCount;

  /** The start of a group's block indexes, one for each location, or -1. */
  int indexesOffset;

  long blockId;
  long generationStamp;
  long length;
  long fileOffset;
  boolean corrupt;
  int poolIdOffset;
  int poolIdLength;

  void readMessage(ProtoReader reader) {
    locationCount = 0;
    blockId = -1;
    indexesOffset = -1;
    generationStamp = -1;
    length = 0;
    fileOffset = -1;
    corrupt = true;
    int limit = reader.beginMessage();
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      switch (tag) {
        case (1 << 3) | LENGTH_DELIMITED -> readExtendedBlock(reader);
        case (2 << 3) | VARINT -> fileOffset = reader.readVarint();
        case (3 << 3) | LENGTH_DELIMITED -> readLocation(reader);
        case (4 << 3) | VARINT -> corrupt = reader.readBoolean();
        case (LocatedBlockProto.BLOCKINDICES_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> {
          int indexCount = reader.readLength();
          ReplyChecker.checkValue("blockIndexCount", locationCount, indexCount);
          indexesOffset = reader.getPosition();
          reader.skipBytes(indexCount);
        }
        default -> reader.skipField(tag);
      }
    }
    reader.endMessage(limit);
  }

  /** Returns the length prefix and the DatanodeInfoProto of a location in {@code reader}. */
  byte[] copyLocation(ProtoReader reader, int index) {
    return Arrays.copyOfRange(
        reader.getArray(), locationOffsets[2 * index], locationOffsets[2 * index + 1]);
  }

  private void readExtendedBlock(ProtoReader reader) {
    int limit = reader.beginMessage();
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      switch (tag) {
        case (1 << 3) | LENGTH_DELIMITED -> {
          poolIdLength = reader.readLength();
          poolIdOffset = reader.getPosition();
          reader.skipBytes(poolIdLength);
        }
        case (2 << 3) | VARINT -> blockId = reader.readVarint();
        case (3 << 3) | VARINT -> generationStamp = reader.readVarint();
        case (4 << 3) | VARINT -> length = reader.readVarint();
        default -> reader.skipField(tag);
      }
    }
    reader.endMessage(limit);
  }

  /** Reads only DatanodeInfoProto.id.datanodeUuid. */
  private void readLocation(ProtoReader reader) {
    if (locationCount == nodeIndexes.length) {
      throw new WrongAnswerException("locationCount", nodeIndexes.length, "more");
    }
    locationOffsets[2 * locationCount] = reader.getPosition();
    int limit = reader.beginMessage();
    locationOffsets[2 * locationCount + 1] = reader.getLimit();
    ReplyChecker.seekMessageField(reader, 1, "datanodeId");
    int infoLimit = reader.beginMessage();
    ReplyChecker.seekMessageField(reader, 3, "datanodeUuid");
    reader.skipBytes(reader.readLength());
    int nodeIndex = 0;
    for (int distance = NODE_INDEX_DIGIT_COUNT; distance > 0; distance--) {
      nodeIndex = nodeIndex * 10 + reader.getArray()[reader.getPosition() - distance] - '0';
    }
    for (int index = 0; index < locationCount; index++) {
      if (nodeIndexes[index] == nodeIndex) {
        throw new WrongAnswerException(
            "locations", "distinct nodes", "node " + nodeIndex + " twice");
      }
    }
    nodeIndexes[locationCount++] = nodeIndex;
    reader.endMessage(infoLimit);
    reader.endMessage(limit);
  }
}
