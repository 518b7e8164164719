package io.qjfs.storagesim;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;

/** One node's version of a block. */
public record Replica(long blockId, long generationStamp, long length, ReplicaState state) {
  static Replica readReplica(ProtoReader input) {
    return new Replica(
        input.readVarint(),
        input.readVarint(),
        input.readVarint(),
        ReplicaState.fromOrdinal(input.readInt()));
  }

  /** Appends the four components as varints. */
  void writeReplica(ByteBuf output) {
    ProtoWriter.writeVarint(output, blockId);
    ProtoWriter.writeVarint(output, generationStamp);
    ProtoWriter.writeVarint(output, length);
    ProtoWriter.writeVarint(output, state.ordinal());
  }

  /** Returns whether a node that holds {@code existing} accepts this version. */
  boolean canReplace(Replica existing) {
    return generationStamp > existing.generationStamp
        || (generationStamp == existing.generationStamp
            && existing.state == ReplicaState.BEING_WRITTEN);
  }
}
