package io.qjfs.server.warmup;

import static io.qjfs.protocol.wire.ProtoWriter.beginMessage;
import static io.qjfs.protocol.wire.ProtoWriter.endMessage;
import static io.qjfs.protocol.wire.ProtoWriter.writeBytesField;
import static io.qjfs.protocol.wire.ProtoWriter.writeVarintField;

import io.netty.buffer.ByteBuf;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.namespace.erasure.PolicyTable;
import io.qjfs.protocol.wire.ProtoReader;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;

/** A block of the scratch namespace, and the nodes that addBlock chose for it. */
record WarmUpBlock(
    byte[] poolId, long id, long generationStamp, long length, List<String> nodeUuids) {
  static WarmUpBlock parseAddBlockReply(ProtoReader reply, long length) {
    seekField(reply, AddBlockResponseProto.BLOCK_FIELD_NUMBER).beginMessage();
    int locatedBlockLimit = seekField(reply, LocatedBlockProto.B_FIELD_NUMBER).beginMessage();
    byte[] poolId = seekField(reply, ExtendedBlockProto.POOLID_FIELD_NUMBER).readBytes();
    long id = seekField(reply, ExtendedBlockProto.BLOCKID_FIELD_NUMBER).readVarint();
    long generationStamp =
        seekField(reply, ExtendedBlockProto.GENERATIONSTAMP_FIELD_NUMBER).readVarint();
    reply.endMessage(locatedBlockLimit);
    List<String> nodeUuids = new ArrayList<>();
    while (reply.hasRemaining()) {
      int tag = reply.readTag();
      if (tag >>> 3 == LocatedBlockProto.LOCS_FIELD_NUMBER) {
        reply.beginMessage();
        int nodeLimit = seekField(reply, DatanodeInfoProto.ID_FIELD_NUMBER).beginMessage();
        nodeUuids.add(seekField(reply, DatanodeIDProto.DATANODEUUID_FIELD_NUMBER).readString());
        reply.endMessage(nodeLimit);
        reply.endMessage(locatedBlockLimit);
      } else {
        reply.skipField(tag);
      }
    }
    return new WarmUpBlock(poolId, id, generationStamp, length, nodeUuids);
  }

  /** Returns the replica on the node at {@code index}, which for a group is an internal block. */
  WarmUpBlock getReplica(int index) {
    return InternalIds.isInternalId(id)
        ? new WarmUpBlock(
            poolId,
            id + index,
            generationStamp,
            PolicyTable.DEFAULT_LAYOUT.getInternalBlockLength(length, index),
            nodeUuids)
        : this;
  }

  /** Advances {@code message} to the value of a field that it must contain, and returns it. */
  static ProtoReader seekField(ProtoReader message, int fieldNumber) {
    for (int tag = message.readTag(); tag >>> 3 != fieldNumber; tag = message.readTag()) {
      message.skipField(tag);
    }
    return message;
  }

  void writeExtendedBlock(ByteBuf request, int fieldNumber) {
    int start = beginMessage(request, fieldNumber);
    writeBytesField(request, ExtendedBlockProto.POOLID_FIELD_NUMBER, poolId);
    writeFields(request, ExtendedBlockProto.BLOCKID_FIELD_NUMBER);
    endMessage(request, start);
  }

  /** Writes the ID, generation stamp and length as consecutive fields. */
  void writeFields(ByteBuf request, int firstFieldNumber) {
    writeVarintField(request, firstFieldNumber, id);
    writeVarintField(request, firstFieldNumber + 1, generationStamp);
    writeVarintField(request, firstFieldNumber + 2, length);
  }
}
