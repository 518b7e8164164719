package io.qjfs.blocks;

/**
 * Upper bounds on the bytes that an edit adds to the block index, apart from the rounding of its
 * tables to pages. They include the locations that storage nodes report later.
 */
public final class BlockIndexCosts {
  /** A row and the fields of a block under recovery. */
  private static final int OPEN_BLOCK_BYTES = 80;

  /** A replica whose state, stamp and length all differ from those of its block. */
  private static final int OPEN_REPLICA_BYTES = 28;

  /** A row of the block table with two bytes of the lap column. */
  private static final int ROW_BYTES = 13;

  private BlockIndexCosts() {}

  /** Returns the size of a complete block that has a slot and the initial stamp. */
  static int getCompleteBlockBytes(int replication) {
    return ROW_BYTES + (int) getReplicationChangeBytes(1, 0, replication);
  }

  /** Like {@link #getCompleteBlockBytes}, for any stamp and length. */
  static int getMaxCompleteBlockBytes(int replication) {
    return getCompleteBlockBytes(Math.max(replication, BlockRecord.INLINE_REPLICA_COUNT + 1))
        + 2 * Long.BYTES;
  }

  /** Returns the cost of adding, reopening or recovering a block, or of changing its pipeline. */
  public static long getOpenBlockBytes(int replicaCount) {
    return OPEN_BLOCK_BYTES + (long) OPEN_REPLICA_BYTES * replicaCount;
  }

  /** Returns the cost of changing the replication of {@code blockCount} blocks. */
  public static long getReplicationChangeBytes(
      long blockCount, int oldReplication, int newReplication) {
    if (newReplication <= Math.max(oldReplication, BlockRecord.INLINE_REPLICA_COUNT)) {
      return 0;
    }
    // Size classes add at most an eighth.
    return Math.ceilDiv(blockCount * newReplication * Character.BYTES * 9, 8);
  }
}
