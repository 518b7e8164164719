package io.qjfs.blocks.report;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.wire.ReplicaState;

/**
 * Bounds the memory that reports add to the index: excess replicas and those with a wrong stamp,
 * length or state. A valid replica that its block needs is always admitted. Thread-safe.
 */
final class ReplicaAdmission {
  /** The excess may grow by one byte for this many blocks. */
  private static final int BLOCKS_PER_EXCESS_BYTE = 4;

  /** Former pipeline members that a block under construction keeps beyond twice its replication. */
  private static final int MAX_FORMER_TARGETS = 16;

  private final BlockIndex index;
  private final long minExcessBytes;

  ReplicaAdmission(BlockIndex index, long minExcessBytes) {
    this.index = index;
    this.minExcessBytes = minExcessBytes;
  }

  /** Returns whether a locked block may be stored with {@code replica}, which a report has set. */
  boolean isAdmissible(BlockRecord block, Replica replica, boolean isNewReplica) {
    if (isNewReplica && block.getReplicaCount() > RecordFormat.MAX_REPLICA_COUNT / 2) {
      return isNeeded(block, replica);
    }
    if (!block.isComplete()) {
      // Counted apart, so that invalid replicas cannot displace one that a recovery needs.
      return !isNewReplica
          || block.countReplicas(other -> block.isValid(other) == block.isValid(replica))
              <= 2 * block.replication + MAX_FORMER_TARGETS;
    }
    return hasExcessCapacity() || isNeeded(block, replica) || !index.needsLargerRecord(block);
  }

  private boolean hasExcessCapacity() {
    long bytesAboveMinimum = index.getExcessBytes() - minExcessBytes;
    return bytesAboveMinimum < 0
        || bytesAboveMinimum < index.getBlockCount() / BLOCKS_PER_EXCESS_BYTE;
  }

  private static boolean isNeeded(BlockRecord block, Replica replica) {
    // Targets do not count: they may never have received the block.
    // Nor do the replicas that a copy on a node in service replaces.
    return block.isValid(replica)
        && block.countReplicas(
                other ->
                    other.state != ReplicaState.EXPECTED
                        && block.isReadable(other)
                        && (other.node.isInService() || !replica.node.isInService()))
            <= block.replication;
  }
}
