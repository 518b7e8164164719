package io.qjfs.storagesim.site;

import java.util.SplittableRandom;

/**
 * The aged site's storage nodes as positions on a ring. From 30 nodes, every tenth is large: it has
 * two adjacent positions, and so twice the replicas.
 */
record NodeRing(NodeTopology topology) {
  private static final int LARGE_NODE_INTERVAL = 10;

  /** Each chosen position excludes up to three. */
  private static final int MINIMUM_NODE_COUNT_FOR_LARGE_NODES = 3 * SiteModel.MAXIMUM_REPLICATION;

  int getSize() {
    return getFirstPosition(topology.nodeCount());
  }

  int getFirstPosition(int nodeIndex) {
    return hasLargeNodes() ? nodeIndex + nodeIndex / LARGE_NODE_INTERVAL : nodeIndex;
  }

  int getPositionCount(int nodeIndex) {
    return getFirstPosition(nodeIndex + 1) - getFirstPosition(nodeIndex);
  }

  int getNodeIndex(int position) {
    return hasLargeNodes() ? position - (position + 1) / (LARGE_NODE_INTERVAL + 1) : position;
  }

  /**
   * Fills a range of {@code positions} for one block. After any rotation of the ring, they are on
   * different nodes, and the first two are in different racks, or zones if there are any. With
   * zones, the third is within one rack size of the second.
   */
  void choosePositions(int[] positions, int start, int end, SplittableRandom random) {
    int size = getSize();
    int nodeDistance = hasLargeNodes() ? 2 : 1;
    int domainSize =
        topology.zoneCount() == 1 ? topology.getNodesPerRack() : topology.getNodesPerZone();
    int domainDistance = getFirstPosition(domainSize) + nodeDistance - 1;
    if (2 * domainDistance > size) {
      throw new IllegalArgumentException(
          "A zone would have more than half of the storage nodes: nodeCount="
              + topology.nodeCount());
    }
    for (int index = start; index < end; ) {
      positions[index] = random.nextInt(size);
      if (topology.zoneCount() > 1 && index == start + 2) {
        int maximumOffset = Math.max(nodeDistance, topology.getNodesPerRack() / 2);
        int offset = random.nextInt(-maximumOffset, maximumOffset + 1);
        positions[index] = Math.floorMod(positions[index - 1] + offset, size);
      }
      int minimumDistance = size;
      for (int earlierIndex = start; earlierIndex < index; earlierIndex++) {
        int distance = Math.abs(positions[index] - positions[earlierIndex]);
        minimumDistance = Math.min(minimumDistance, Math.min(distance, size - distance));
      }
      if (minimumDistance >= (index == start + 1 ? domainDistance : nodeDistance)) {
        index++;
      }
    }
  }

  /**
   * Like {@link #choosePositions} for a block group. Each internal block has its own ninth of the
   * ring and is in the first half of it, so a rack has at most three.
   */
  void chooseGroupPositions(int[] positions, int start, int end, SplittableRandom random) {
    int size = getSize();
    int sectorCount = SiteModel.STRIPE_LAYOUT.getTotalUnits();
    int origin = random.nextInt(size);
    int[] sectors = PseudoRandom.createPermutation(sectorCount, random);
    for (int index = start; index < end; index++) {
      int offset =
          sectors[index - start] * size / sectorCount
              + random.nextInt(Math.max(1, size / sectorCount / 2));
      positions[index] = (origin + offset) % size;
    }
  }

  private boolean hasLargeNodes() {
    return topology.nodeCount() >= MINIMUM_NODE_COUNT_FOR_LARGE_NODES;
  }
}
