package io.qjfs.storagesim.site;

import static io.qjfs.storagesim.site.SiteModel.REPLICATION;

/** Iterates over one node's generated replicas in block ID order. Not thread-safe. */
public final class ReplicaCursor {
  private final FileTable files;
  private final ReplicaPlacement placement;
  private final int nodeIndex;
  private long nextRow;

  ReplicaCursor(FileTable files, ReplicaPlacement placement, int nodeIndex) {
    this.files = files;
    this.placement = placement;
    this.nodeIndex = nodeIndex;
  }

  /**
   * Writes the next replicas to two arrays of equal length, at least 3. Every replica has the stamp
   * {@link SiteModel#GENERATION_STAMP}.
   *
   * @return the number of replicas written, 0 at the end
   */
  public int readReplicas(long[] blockIds, int[] lengths) {
    int nodeCount = placement.getNodeCount();
    long endBlockId = SiteModel.FIRST_BLOCK_ID + files.getTotalBlockCount();
    long rowBlockId = SiteModel.FIRST_BLOCK_ID + nextRow * nodeCount;
    int count = 0;
    while (count + REPLICATION <= blockIds.length && rowBlockId < endBlockId) {
      long rowHash = placement.getRowHash(nextRow++);
      int first = placement.getColumn(rowHash, nodeIndex, 0);
      int second = placement.getColumn(rowHash, nodeIndex, 1);
      int third = placement.getColumn(rowHash, nodeIndex, 2);
      int minimum = Math.min(first, Math.min(second, third));
      int maximum = Math.max(first, Math.max(second, third));
      blockIds[count++] = rowBlockId + minimum;
      blockIds[count++] = rowBlockId + (first + second + third - minimum - maximum);
      blockIds[count++] = rowBlockId + maximum;
      rowBlockId += nodeCount;
    }
    while (count > 0 && blockIds[count - 1] >= endBlockId) {
      count--;
    }
    files.getBlockLengths(blockIds, count, lengths);
    return count;
  }
}
