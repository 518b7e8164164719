package io.qjfs.storagesim.site;

import static io.qjfs.storagesim.site.SiteModel.FIRST_BLOCK_ID;
import static io.qjfs.storagesim.site.SiteModel.GENERATION_STAMP;
import static io.qjfs.storagesim.site.SiteModel.REPLICATION;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;

/** Blocks with consecutive IDs, the initial stamp and three replicas, reported in ID order. */
final class FreshBlocks implements SiteBlocks {
  private final FileTable files;
  private final int nodeCount;
  private final SlotPlacement placement;

  FreshBlocks(FileTable files, NodeTopology topology, SplittableRandom random) {
    this.files = files;
    nodeCount = topology.nodeCount();
    placement = new SlotPlacement(topology, random);
  }

  @Override
  public long getBlockId(long rank) {
    return FIRST_BLOCK_ID + rank;
  }

  @Override
  public long findRank(long blockId) {
    long rank = blockId - FIRST_BLOCK_ID;
    return rank >= 0 && rank < files.getTotalBlockCount() ? rank : -1;
  }

  @Override
  public int getLength(long rank) {
    return files.getBlockLength(rank);
  }

  @Override
  public long getGenerationStamp(long rank) {
    return GENERATION_STAMP;
  }

  @Override
  public int getReplicaNodes(long rank, int[] nodeIndexes) {
    placement.getNodeIndexes(rank, nodeIndexes);
    return REPLICATION;
  }

  @Override
  public int getStorageIndex(long rank) {
    return 0;
  }

  @Override
  public int findReplicaPosition(int nodeIndex, long rank) {
    long position = countReplicasBefore(nodeIndex, rank);
    return countReplicasBefore(nodeIndex, rank + 1) > position ? Math.toIntExact(position) : -1;
  }

  @Override
  public long getReplicaCount(int nodeIndex) {
    return countReplicasBefore(nodeIndex, files.getTotalBlockCount());
  }

  @Override
  public ReplicaCursor newReplicaCursor(int nodeIndex, int storageIndex, BitSet removedPositions) {
    return new Cursor(nodeIndex, removedPositions);
  }

  private long countReplicasBefore(int nodeIndex, long rank) {
    long row = rank / nodeCount;
    long column = rank % nodeCount;
    long rowHash = placement.getRowHash(row);
    long count = row * REPLICATION;
    for (int replicaIndex = 0; replicaIndex < REPLICATION; replicaIndex++) {
      count += placement.getColumn(rowHash, nodeIndex, replicaIndex) < column ? 1 : 0;
    }
    return count;
  }

  private final class Cursor implements ReplicaCursor {
    private final int nodeIndex;
    private final BitSet removedPositions;
    private int nextRow;

    Cursor(int nodeIndex, BitSet removedPositions) {
      this.nodeIndex = nodeIndex;
      this.removedPositions = removedPositions;
    }

    @Override
    public int readReplicas(long[] blockIds, int[] lengths, long[] stamps) {
      long endBlockId = getBlockId(files.getTotalBlockCount());
      long rowBlockId = getBlockId((long) nextRow * nodeCount);
      int count = 0;
      while (count + REPLICATION <= blockIds.length && rowBlockId < endBlockId) {
        int position = nextRow * REPLICATION;
        long rowHash = placement.getRowHash(nextRow++);
        int first = placement.getColumn(rowHash, nodeIndex, 0);
        int second = placement.getColumn(rowHash, nodeIndex, 1);
        int third = placement.getColumn(rowHash, nodeIndex, 2);
        int minimum = Math.min(first, Math.min(second, third));
        int maximum = Math.max(first, Math.max(second, third));
        blockIds[count] = rowBlockId + minimum;
        count += removedPositions.get(position) ? 0 : 1;
        blockIds[count] = rowBlockId + (first + second + third - minimum - maximum);
        count += removedPositions.get(position + 1) ? 0 : 1;
        blockIds[count] = rowBlockId + maximum;
        count += removedPositions.get(position + 2) ? 0 : 1;
        rowBlockId += nodeCount;
      }
      while (count > 0 && blockIds[count - 1] >= endBlockId) {
        count--;
      }
      files.getBlockLengths(blockIds, count, lengths);
      Arrays.fill(stamps, GENERATION_STAMP);
      return count;
    }
  }
}
