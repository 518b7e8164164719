package io.qjfs.blocks.node;

import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/** The storage node addresses in the replicated state. */
@FunctionalInterface
public interface StoredAddresses {
  StoredAddresses NONE = _ -> null;

  /**
   * Returns an encoded {@code DatanodeInfoProto}, or null if none is stored for {@code nodeKey}.
   */
  byte @Nullable [] findAddress(long nodeKey);

  /** Returns the stored host name, IP address and data port of {@code nodeKey}. */
  default @Nullable String findEndpoint(long nodeKey) {
    byte[] address = findAddress(nodeKey);
    if (address == null) {
      return null;
    }
    try {
      return NodeLocation.formatEndpoint(DatanodeInfoProto.parseFrom(address).getId());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "Stored address is malformed: sizeBytes=" + address.length, e);
    }
  }
}
