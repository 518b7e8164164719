package io.qjfs.storagesim.site;

import java.util.BitSet;

/**
 * The IDs, stamps and locations of the generated blocks. A block's <em>rank</em> is a number below
 * {@link SiteModel#getBlockCount}. Immutable.
 */
public sealed interface SiteBlocks permits AgedBlocks, FreshBlocks {
  long getBlockId(long rank);

  /** Returns the rank of a block or of the group of an internal block, or -1 if there is none. */
  long findRank(long blockId);

  int getLength(long rank);

  long getGenerationStamp(long rank);

  /** Stores the nodes that hold a block in {@code nodeIndexes}, and returns their number. */
  int getReplicaNodes(long rank, int[] nodeIndexes);

  /** Returns the ID of the node's replica, which for a group is that of an internal block. */
  default long getReplicaId(int nodeIndex, long rank) {
    return getBlockId(rank);
  }

  /** Returns the length of a replica or internal block. */
  default int getReplicaLength(long replicaId) {
    return getLength(findRank(replicaId));
  }

  /** Returns the storage in which any node keeps the block. */
  int getStorageIndex(long rank);

  /**
   * Returns a small number that identifies the block among the node's generated replicas, or -1 if
   * the node has none of it.
   */
  int findReplicaPosition(int nodeIndex, long rank);

  long getReplicaCount(int nodeIndex);

  /** Returns a cursor over one storage's replicas, except those at {@code removedPositions}. */
  ReplicaCursor newReplicaCursor(int nodeIndex, int storageIndex, BitSet removedPositions);
}
