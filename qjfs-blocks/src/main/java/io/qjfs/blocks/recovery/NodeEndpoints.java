package io.qjfs.blocks.recovery;

import io.qjfs.blocks.node.NodeLocation;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.node.StoredAddresses;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a node has returned with a new UUID, also if it never registered with this server
 * under its old one. Not thread-safe.
 */
final class NodeEndpoints {
  private final NodeRegistry registry;
  private final Map<String, StorageNode> liveNodes = new HashMap<>();
  private long membershipVersion = -1;

  NodeEndpoints(NodeRegistry registry) {
    this.registry = registry;
  }

  /** Returns the endpoint of the node's last registration, or else the journaled one. */
  static @Nullable String findEndpoint(StorageNode node, StoredAddresses storedAddresses) {
    if (node.isLive() || node.isDead()) {
      return node.getLocation().getEndpoint();
    }
    byte[] address = storedAddresses.findAddress(node.getKey());
    try {
      return address == null
          ? null
          : NodeLocation.formatEndpoint(DatanodeInfoProto.parseFrom(address).getId());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Stored address is malformed: node=" + node, e);
    }
  }

  boolean isReplaced(StorageNode node, String endpoint) {
    if (node.isLive()) {
      return false;
    }
    long currentVersion = registry.getMembershipVersion();
    if (membershipVersion != currentVersion) {
      membershipVersion = currentVersion;
      liveNodes.clear();
      registry.getNodes().stream()
          .filter(StorageNode::isLive)
          .forEach(liveNode -> liveNodes.put(liveNode.getLocation().getEndpoint(), liveNode));
    }
    return !liveNodes.getOrDefault(endpoint, node).equals(node);
  }
}
