package io.qjfs.blocks.repair;

import io.qjfs.blocks.event.CurrentIndex;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.health.ScanRequests;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.ExclusionTable;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.policy.ReplicaExclusion.Reason;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.Collection;
import java.util.function.BiPredicate;

/**
 * Keeps the corrupt replicas of the index and of the {@link ExclusionTable} in step. Thread-safe.
 */
public final class CorruptReplicas {
  private final CurrentIndex index;
  private final NodeRegistry registry;
  private final ExclusionTable exclusions;
  private final ScanRequests scans;

  public CorruptReplicas(
      CurrentIndex index, NodeRegistry registry, ExclusionTable exclusions, ScanRequests scans) {
    this.index = index;
    this.registry = registry;
    this.exclusions = exclusions;
    this.scans = scans;
  }

  /** Ignores unknown replicas and outdated generation stamps. */
  public void markCorrupt(ReplicaExclusion exclusion) {
    if (registry.findNode(exclusion.nodeKey()) == null) {
      return;
    }
    updateBlock(
        exclusion,
        (block, node) -> {
          boolean isMarked = trySetCorruptState(block, node, exclusion);
          if (isMarked) {
            // Before the state is stored, so that a reader that sees it waits for the commit.
            exclusions.requestAddition(exclusion);
          }
          return isMarked;
        });
  }

  /**
   * Adopts the committed exclusions at a takeover. Any other corrupt state may concern a replica
   * that has been replaced since, so it becomes one of the {@code suspects}.
   */
  public void loadExclusions(Collection<ReplicaExclusion> committed, SuspectedReplicas suspects) {
    for (ReplicaExclusion exclusion : exclusions.replaceEntries(committed)) {
      if (exclusion.reason() == Reason.CORRUPT && clearCorruptState(exclusion)) {
        suspects.addReplica(Long.toHexString(exclusion.nodeKey()), exclusion);
      }
    }
    committed.stream()
        .filter(exclusion -> exclusion.reason() == Reason.CORRUPT)
        .forEach(this::restoreCorruptState);
  }

  /** Call it when a node registers: the index has dropped its entries if it was dead. */
  public void restoreCorruptStates(long nodeKey) {
    exclusions.getExclusions(Reason.CORRUPT, nodeKey).forEach(this::restoreCorruptState);
  }

  /** Adds the entry if its report is still to come, because a report keeps the state CORRUPT. */
  private void restoreCorruptState(ReplicaExclusion exclusion) {
    updateBlock(
        exclusion,
        (block, node) -> {
          if (block.findReplica(node) != null) {
            return trySetCorruptState(block, node, exclusion);
          }
          block
              .putReplica(node)
              .setContent(ReplicaState.CORRUPT, exclusion.generationStamp(), block.length);
          node.getReports().requireReport();
          return true;
        });
  }

  /** Returns whether the entry was corrupt. It may be outdated, so its node must report. */
  private boolean clearCorruptState(ReplicaExclusion exclusion) {
    return updateBlock(
        exclusion,
        (block, node) -> {
          Replica replica = block.findReplica(node);
          if (replica == null
              || replica.state != ReplicaState.CORRUPT
              || replica.generationStamp != exclusion.generationStamp()) {
            return false;
          }
          replica.state = ReplicaState.EXPECTED;
          node.getReports().requireReport();
          return true;
        });
  }

  private static boolean trySetCorruptState(
      BlockRecord block, StorageNode node, ReplicaExclusion exclusion) {
    Replica replica = block.findReplica(node);
    if (replica == null || replica.generationStamp != exclusion.generationStamp()) {
      return false;
    }
    replica.state = ReplicaState.CORRUPT;
    return true;
  }

  /** Stores the block if it exists and {@code update} returns true. Returns whether it did. */
  private boolean updateBlock(
      ReplicaExclusion exclusion, BiPredicate<BlockRecord, StorageNode> update) {
    StorageNode node = registry.findOrAddNode(exclusion.nodeKey());
    BlockRecord block = new BlockRecord();
    if (node == null || !index.lockBlock(exclusion.blockId(), block)) {
      return false;
    }
    try {
      boolean isUpdated = !block.isGroup() && update.test(block, node);
      if (isUpdated) {
        scans.storeAndCheckBlock(block);
      }
      return isUpdated;
    } finally {
      index.unlockBlock(block);
    }
  }
}
