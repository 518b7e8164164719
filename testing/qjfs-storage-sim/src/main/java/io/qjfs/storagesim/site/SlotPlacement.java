package io.qjfs.storagesim.site;

import static io.qjfs.storagesim.site.SiteModel.REPLICATION;

import java.util.SplittableRandom;

/**
 * Invertible mapping between the fresh site's block slots and storage nodes. Immutable.
 *
 * <p>Slots form rows of {@code nodeCount} columns. Three random permutations map a column to three
 * nodes, and each row rotates both the columns and the nodes by hashed offsets. The first two nodes
 * are at least one rack size apart on the ring of node indexes, so they are in different racks
 * after any rotation. Each node holds exactly three replicas per row.
 */
final class SlotPlacement {
  private static final int SWAP_ATTEMPTS_PER_ENTRY = 8;

  private final int nodeCount;
  private final int nodesPerRack;
  private final long rowSeed;
  private final int[] nodesByColumn;
  private final int[] columnsByNode;

  SlotPlacement(NodeTopology topology, SplittableRandom random) {
    nodeCount = topology.nodeCount();
    nodesPerRack = topology.getNodesPerRack();
    rowSeed = random.nextLong();
    nodesByColumn = new int[nodeCount * REPLICATION];
    columnsByNode = new int[nodeCount * REPLICATION];
    for (int column = 0; column < nodeCount; column++) {
      nodesByColumn[column * REPLICATION] = column;
      nodesByColumn[column * REPLICATION + 1] = (column + nodeCount / 2) % nodeCount;
      nodesByColumn[column * REPLICATION + 2] = subtractOnRing(column, 1);
    }
    for (int attempt = 0; attempt < nodesByColumn.length * SWAP_ATTEMPTS_PER_ENTRY; attempt++) {
      int firstColumn = random.nextInt(nodeCount);
      int secondColumn = random.nextInt(nodeCount);
      swapNodes(firstColumn, secondColumn, attempt % REPLICATION);
      if (!isValidColumn(firstColumn) || !isValidColumn(secondColumn)) {
        swapNodes(firstColumn, secondColumn, attempt % REPLICATION);
      }
    }
    for (int entry = 0; entry < nodesByColumn.length; entry++) {
      columnsByNode[nodesByColumn[entry] * REPLICATION + entry % REPLICATION] = entry / REPLICATION;
    }
  }

  private int getNodeIndex(long rowHash, int slotInRow, int replicaIndex) {
    int column = addOnRing(slotInRow, getColumnRotation(rowHash));
    return addOnRing(nodesByColumn[column * REPLICATION + replicaIndex], getNodeRotation(rowHash));
  }

  void getNodeIndexes(long slot, int[] nodeIndexes) {
    long row = slot / nodeCount;
    long rowHash = getRowHash(row);
    for (int index = 0; index < REPLICATION; index++) {
      nodeIndexes[index] = getNodeIndex(rowHash, (int) (slot - row * nodeCount), index);
    }
  }

  long getRowHash(long row) {
    return PseudoRandom.computeHash(rowSeed, row);
  }

  /** Returns the column of the row whose replica {@code replicaIndex} is on {@code nodeIndex}. */
  int getColumn(long rowHash, int nodeIndex, int replicaIndex) {
    int node = subtractOnRing(nodeIndex, getNodeRotation(rowHash));
    return subtractOnRing(
        columnsByNode[node * REPLICATION + replicaIndex], getColumnRotation(rowHash));
  }

  private int getColumnRotation(long rowHash) {
    return PseudoRandom.reduceHash(rowHash, nodeCount);
  }

  private int getNodeRotation(long rowHash) {
    return PseudoRandom.reduceHash(rowHash >>> 32, nodeCount);
  }

  private int addOnRing(int value, int offset) {
    return subtractOnRing(value + offset, nodeCount);
  }

  // Branch-free, because the sign of the difference is unpredictable.
  private int subtractOnRing(int value, int offset) {
    int difference = value - offset;
    return difference + ((difference >> 31) & nodeCount);
  }

  private void swapNodes(int firstColumn, int secondColumn, int replicaIndex) {
    int firstEntry = firstColumn * REPLICATION + replicaIndex;
    int secondEntry = secondColumn * REPLICATION + replicaIndex;
    int node = nodesByColumn[firstEntry];
    nodesByColumn[firstEntry] = nodesByColumn[secondEntry];
    nodesByColumn[secondEntry] = node;
  }

  private boolean isValidColumn(int column) {
    int first = nodesByColumn[column * REPLICATION];
    int second = nodesByColumn[column * REPLICATION + 1];
    int third = nodesByColumn[column * REPLICATION + 2];
    int distance = Math.min(subtractOnRing(first, second), subtractOnRing(second, first));
    return distance >= nodesPerRack && third != first && third != second;
  }
}
