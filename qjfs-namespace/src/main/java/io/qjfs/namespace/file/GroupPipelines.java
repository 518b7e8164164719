package io.qjfs.namespace.file;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static java.util.Objects.requireNonNull;

import io.qjfs.blocks.node.NodeKeys;
import io.qjfs.common.StripeLayout;
import io.qjfs.namespace.request.Limits;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdateBlockForPipelineResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** The messages with which a writer continues a block group without its failed nodes. */
final class GroupPipelines {
  /** The target of an internal block that the writer has given up, or that has no bytes. */
  static final long NO_NODE = 0;

  private GroupPipelines() {}

  /** Adds the index and an empty token of every internal block, which the client requires. */
  static byte[] addBlockIndexes(byte[] response, StripeLayout layout) throws RemoteError {
    var message = parseMessage(UpdateBlockForPipelineResponseProto.parser(), response).toBuilder();
    var group = message.getBlockBuilder();
    byte[] indexes = new byte[layout.getTotalUnits()];
    for (byte index = 0; index < indexes.length; index++) {
      indexes[index] = index;
      group.addBlockTokens(group.getBlockToken());
    }
    group.setBlockIndices(ByteString.copyFrom(indexes));
    return message.build().toByteArray();
  }

  /** The client names a placeholder with port 0 for an internal block without a node. */
  static long[] computeKeysByIndex(List<DatanodeIDProto> nodes) throws RemoteError {
    Limits.checkRange("targetCount", nodes.size(), 1, StripeLayout.MAX_TOTAL_UNITS);
    return nodes.stream()
        .mapToLong(
            node -> node.getXferPort() == 0 ? NO_NODE : NodeKeys.computeKey(node.getDatanodeUuid()))
        .toArray();
  }

  /** A writer can only give up nodes, because it cannot copy an internal block. */
  static void checkTargets(Inode file, long[] newKeys) throws RemoteError {
    long[] oldKeys = requireNonNull(file.getConstruction()).targetKeys();
    int totalUnits = file.getAttributes().getTargetCount();
    Limits.checkRange("targetCount", newKeys.length, totalUnits, totalUnits);
    for (int index = 0; index < newKeys.length; index++) {
      if (newKeys[index] != NO_NODE
          && (index >= oldKeys.length || newKeys[index] != oldKeys[index])) {
        throw new RemoteError(
            ErrorType.IO, "newNodes[" + index + "] is not the node of that internal block");
      }
    }
  }
}
