package io.qjfs.blocks.policy;

import io.qjfs.blocks.node.NodeUsage;
import io.qjfs.blocks.node.StorageNode;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;

/** How well a node suits a new replica, best first. */
enum Suitability {
  PREFERRED,

  /** It has far more open streams than the average node. */
  BUSY,

  /** Its free space suffices only if its scheduled blocks stay small. */
  OVERCOMMITTED,

  /** It is stale, or has missed two heartbeats. */
  STALE,

  /** It takes the replica only if it is configured with less than the default reserve. */
  IN_RESERVE,

  /** Like {@link #IN_RESERVE}, and also stale or overcommitted. */
  LAST_RESORT,

  UNSUITABLE;

  static final List<Suitability> VALUES = List.of(values());

  static Suitability classifyNode(
      StorageNode node, StorageTypeProto type, long sizeBytes, int maxStreamCount) {
    NodeUsage usage = node.getUsage();
    if (!node.isLive() || !node.isInService() || !usage.hasSpace(type, sizeBytes)) {
      return UNSUITABLE;
    }
    long scheduledBytes = node.getScheduledBytes().getBytes();
    if (!usage.hasSpaceAboveReserve(type, sizeBytes)) {
      return node.hasTimelyHeartbeats() && usage.hasSpaceAfter(type, sizeBytes, scheduledBytes, 0)
          ? IN_RESERVE
          : LAST_RESORT;
    }
    if (!node.hasTimelyHeartbeats()) {
      return STALE;
    }
    if (!usage.hasSpaceAfter(type, sizeBytes, scheduledBytes, NodeUsage.RESERVE_BYTES)) {
      return OVERCOMMITTED;
    }
    return usage.streamCount() > maxStreamCount ? BUSY : PREFERRED;
  }

  boolean isWithin(Suitability limit) {
    return ordinal() <= limit.ordinal();
  }
}
