package io.qjfs.server.warmup;

import static io.qjfs.protocol.ProtoWriter.beginMessage;
import static io.qjfs.protocol.ProtoWriter.endMessage;
import static io.qjfs.protocol.ProtoWriter.writeBytesField;
import static io.qjfs.protocol.ProtoWriter.writeVarintField;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.ProtoReader;
import java.util.ArrayList;
import java.util.List;

/** A block of the scratch namespace, and the nodes that addBlock chose for it. */
record WarmUpBlock(
    byte[] poolId, long id, long generationStamp, long length, List<String> nodeUuids) {
  static WarmUpBlock parseAddBlockReply(ProtoReader reply, long length) {
    seekField(reply, 1).beginMessage();
    int locatedBlockLimit = seekField(reply, 1).beginMessage();
    byte[] poolId = seekField(reply, 1).readBytes();
    long id = seekField(reply, 2).readVarint();
    long generationStamp = seekField(reply, 3).readVarint();
    reply.endMessage(locatedBlockLimit);
    List<String> nodeUuids = new ArrayList<>();
    while (reply.hasRemaining()) {
      int tag = reply.readTag();
      if (tag >>> 3 == 3) {
        reply.beginMessage();
        int nodeLimit = seekField(reply, 1).beginMessage();
        nodeUuids.add(seekField(reply, 3).readString());
        reply.endMessage(nodeLimit);
        reply.endMessage(locatedBlockLimit);
      } else {
        reply.skipField(tag);
      }
    }
    return new WarmUpBlock(poolId, id, generationStamp, length, nodeUuids);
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
    writeBytesField(request, 1, poolId);
    writeFields(request, 2);
    endMessage(request, start);
  }

  /** Writes the ID, generation stamp and length as consecutive fields. */
  void writeFields(ByteBuf request, int firstFieldNumber) {
    writeVarintField(request, firstFieldNumber, id);
    writeVarintField(request, firstFieldNumber + 1, generationStamp);
    writeVarintField(request, firstFieldNumber + 2, length);
  }
}
