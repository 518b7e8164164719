package io.qjfs.blocks.health;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.format.ReplicaClass;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Finds complete blocks whose replicas a failed append has left open. Thread-safe.
 *
 * <p>The Go client appends without a new stamp, and closes the file even if its pipeline setup has
 * failed. A DataNode copies no open replica, and serves none after its restart. Only an append that
 * adds bytes finalizes them, so the append has failed if the block keeps its stamp and length.
 *
 * <p>A RECEIVING entry of the original write looks the same if it is resent, or if a full report
 * has overtaken it. Its RECEIVED entry then follows before the node's second heartbeat.
 */
public final class FailedAppends {
  private static final int MAX_REPLICA_COUNT = 1 << 15;
  private static final int CONFIRMING_HEARTBEAT_COUNT = 2;

  /** A replica that its node has reported as open, with its last finalized length. */
  public record OpenReplica(StorageNode node, long blockId, long generationStamp, long length) {
    static OpenReplica fromBlock(StorageNode node, BlockRecord block) {
      return new OpenReplica(node, block.blockId, block.generationStamp, block.length);
    }
  }

  /** The node's heartbeat count at the report, and the last epoch that has polled the replica. */
  private record Observation(long heartbeatCount, long epoch) {}

  /** Oldest first. */
  private final SequencedMap<OpenReplica, Observation> observations = new LinkedHashMap<>();

  /** Lets incremental reports skip the lock. */
  private volatile boolean isEmpty = true;

  /** Records that {@code replica}, with its last reported length, is open. */
  public void addReplica(BlockRecord block, Replica replica) {
    if (block.layout != null) {
      // Nothing appends to a group.
      return;
    }
    addReplica(
        new OpenReplica(replica.node, block.blockId, replica.generationStamp, replica.length));
  }

  public synchronized void addReplica(OpenReplica replica) {
    observations.putIfAbsent(
        replica,
        new Observation(replica.node().getReports().getHeartbeatCount(), StorageNode.NO_EPOCH));
    isEmpty = false;
    if (observations.size() > MAX_REPLICA_COUNT) {
      observations.pollFirstEntry();
    }
  }

  /**
   * Drops the finalized replicas of {@code batch} from {@code startIndex} until {@code endIndex}.
   */
  public void removeFinalizedReplicas(
      StorageNode node, ReplicaBatch batch, int startIndex, int endIndex) {
    for (int i = startIndex; i < endIndex && !isEmpty; i++) {
      if (batch.getState(i) == ReplicaState.FINALIZED) {
        removeReplica(
            new OpenReplica(node, batch.blockIds[i], batch.generationStamps[i], batch.lengths[i]));
      }
    }
  }

  /** Returns whether an append has failed, and a responsive node has reported the block's bytes. */
  public boolean canRepairBlock(BlockRecord block) {
    return !isEmpty
        && block.isComplete()
        && block.countReplicas(replica -> isConfirmed(OpenReplica.fromBlock(replica.node, block)))
            > 0
        && (block
                .selectHolders(EnumSet.of(ReplicaClass.VALID, ReplicaClass.EXTENDED)::contains)
                .stream()
                .anyMatch(StorageNode::isResponsive)
            || block.selectNodes(block::isLeftOpen).stream().anyMatch(StorageNode::isResponsive));
  }

  /** Drops outdated replicas. Returns whether a failed append is new to {@code epoch}. */
  public boolean pollFailures(BlockIndex index, long epoch) {
    BlockRecord block = new BlockRecord();
    boolean hasNewFailure = false;
    for (OpenReplica replica : getReplicas()) {
      if (!index.snapshotBlock(replica.blockId(), block)
          || block.isUnderRecovery()
          || (block.isComplete()
              && !replica.equals(OpenReplica.fromBlock(replica.node(), block)))) {
        removeReplica(replica);
      } else if (canRepairBlock(block)) {
        hasNewFailure |= tryChangeEpoch(replica, epoch);
      } else {
        // No repair can start until the append has ended and a holder is present.
        tryChangeEpoch(replica, StorageNode.NO_EPOCH);
      }
    }
    return hasNewFailure;
  }

  private synchronized boolean isConfirmed(OpenReplica replica) {
    Observation observation = observations.get(replica);
    return observation != null
        && replica.node().getReports().getHeartbeatCount() - observation.heartbeatCount()
            >= CONFIRMING_HEARTBEAT_COUNT;
  }

  public synchronized List<OpenReplica> getReplicas() {
    return List.copyOf(observations.keySet());
  }

  private synchronized void removeReplica(OpenReplica replica) {
    observations.remove(replica);
    isEmpty = observations.isEmpty();
  }

  private synchronized boolean tryChangeEpoch(OpenReplica replica, long epoch) {
    Observation observation = observations.get(replica);
    if (observation == null || observation.epoch() == epoch) {
      return false;
    }
    observations.put(replica, new Observation(observation.heartbeatCount(), epoch));
    return true;
  }
}
