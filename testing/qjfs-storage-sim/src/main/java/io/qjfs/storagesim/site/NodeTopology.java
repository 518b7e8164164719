package io.qjfs.storagesim.site;

import io.netty.buffer.ByteBuf;
import java.util.Locale;

/** Identities, racks and zones of the simulated storage nodes 0 to {@code nodeCount - 1}. */
public record NodeTopology(int nodeCount, int zoneCount) {
  private static final int MAXIMUM_NODES_PER_RACK = 20;
  private static final int MINIMUM_RACK_COUNT = 4;
  private static final int MINIMUM_RACKS_PER_ZONE = 3;
  private static final String UUID_PREFIX = "51a70000-0000-4000-8000-000000";
  private static final int INDEX_DIGIT_COUNT = 6;

  /** A topology without zones. */
  public NodeTopology(int nodeCount) {
    this(nodeCount, 1);
  }

  /** Returns the rack size. A rack is a range of consecutive node indexes. */
  public int getNodesPerRack() {
    return Math.clamp(
        nodeCount / Math.max(MINIMUM_RACK_COUNT, MINIMUM_RACKS_PER_ZONE * zoneCount),
        1,
        MAXIMUM_NODES_PER_RACK);
  }

  public int getRackIndex(int nodeIndex) {
    return nodeIndex / getNodesPerRack();
  }

  /** Returns the size of the first zone, which is the largest. A zone is a range of racks. */
  public int getNodesPerZone() {
    int rackCount = Math.ceilDiv(nodeCount, getNodesPerRack());
    return Math.min(nodeCount, Math.ceilDiv(rackCount, zoneCount) * getNodesPerRack());
  }

  public int getZoneIndex(int nodeIndex) {
    return getRackIndex(nodeIndex) * zoneCount / Math.ceilDiv(nodeCount, getNodesPerRack());
  }

  /** Returns the host name. It includes the rack, for which a registration has no field. */
  public String getHostName(int nodeIndex) {
    String zone = zoneCount == 1 ? "" : "zone" + getZoneIndex(nodeIndex) + "/";
    return String.format(
        Locale.ROOT, "node-%05d.rack-%s%03d", nodeIndex, zone, getRackIndex(nodeIndex));
  }

  /** Returns the DataNode UUID, whose last six digits are the decimal node index. */
  public static String getUuid(int nodeIndex) {
    return String.format(Locale.ROOT, "%s%06d", UUID_PREFIX, nodeIndex);
  }

  /** Returns the ID of one of the node's storages. */
  public static String getStorageId(int nodeIndex, int storageIndex) {
    return "DS-" + (storageIndex == 0 ? "" : storageIndex + "-") + getUuid(nodeIndex);
  }

  /** Returns the index of the node with {@code uuid}, or -1 if it is not a simulated node. */
  public static int parseNodeIndex(String uuid) {
    return uuid.startsWith(UUID_PREFIX)
        ? Integer.parseInt(uuid, UUID_PREFIX.length(), uuid.length(), 10)
        : -1;
  }

  /** Returns the index of the simulated node whose UUID or storage ID ends at {@code endOffset}. */
  public static int parseNodeIndex(ByteBuf buffer, int endOffset) {
    int nodeIndex = 0;
    for (int offset = endOffset - INDEX_DIGIT_COUNT; offset < endOffset; offset++) {
      nodeIndex = nodeIndex * 10 + buffer.getByte(offset) - '0';
    }
    return nodeIndex;
  }
}
