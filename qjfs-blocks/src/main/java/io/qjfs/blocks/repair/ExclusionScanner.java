package io.qjfs.blocks.repair;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.DeletionPolicy;
import io.qjfs.blocks.policy.ExclusionTable;
import io.qjfs.blocks.policy.ExclusionTable.State;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.policy.ReplicaExclusion.Reason;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Consumer;

/**
 * Paced scan of the {@link ExclusionTable} in one epoch. It removes obsolete exclusions, and
 * proposes the blocks of the others for repair, because their index rows may look healthy.
 * Maintenance thread only.
 */
public final class ExclusionScanner {
  private static final int EXCLUSIONS_PER_STEP = 1024;

  private final ExclusionTable exclusions;
  private final BlockIndex index;
  private final NodeRegistry registry;
  private final DeletionPolicy deletionPolicy;
  private final long epoch;
  private final long inheritedDeadlineMillis;
  private final BlockRecord block = new BlockRecord();
  private Iterator<ReplicaExclusion> pass = Collections.emptyIterator();

  public ExclusionScanner(
      ExclusionTable exclusions,
      BlockIndex index,
      NodeRegistry registry,
      DeletionPolicy deletionPolicy,
      long epoch) {
    this.exclusions = exclusions;
    this.index = index;
    this.registry = registry;
    this.deletionPolicy = deletionPolicy;
    this.epoch = epoch;
    inheritedDeadlineMillis = deletionPolicy.getHistoryDeadlineMillis();
  }

  /** Has no effect while a pass is running. */
  void beginPass() {
    if (!pass.hasNext()) {
      pass = exclusions.getExclusions().iterator();
    }
  }

  void runStep(Consumer<BlockRecord> repairProposer) {
    for (int i = 0; i < EXCLUSIONS_PER_STEP && pass.hasNext(); i++) {
      ReplicaExclusion exclusion = pass.next();
      State state = exclusions.getState(exclusion);
      if (state == null || state == State.ADDING || state == State.REMOVING) {
        continue;
      }
      StorageNode node = registry.findNode(exclusion.nodeKey());
      // Before the snapshot, because a report changes the index before it changes this.
      boolean isAbsenceConclusive = node != null && isAbsenceConclusive(exclusion, state, node);
      if (!index.snapshotBlock(exclusion.blockId(), block)
          || block.generationStamp > exclusion.generationStamp()
          || ((node != null && node.isLive())
              ? isObsolete(exclusion, state, node, isAbsenceConclusive)
              : exclusions.isHalfFull(exclusion.reason()))) {
        exclusions.requestRemoval(exclusion, state);
      } else if (block.isComplete() && exclusion.reason() != Reason.REPEATED_DELETION) {
        repairProposer.accept(block);
      }
    }
  }

  /** Another active may have deleted a replica whose report has not reached this server yet. */
  private boolean isAbsenceConclusive(ReplicaExclusion exclusion, State state, StorageNode node) {
    return !node.mayHaveUnreportedReplicas()
        && (exclusion.reason() != Reason.DELETION
            || state != State.INHERITED
            || node.getReports().isVerifiedIn(epoch));
  }

  /** Asks the node for a full report if the result depends on one. */
  private boolean isObsolete(
      ReplicaExclusion exclusion, State state, StorageNode node, boolean isAbsenceConclusive) {
    if (exclusion.reason() == Reason.REPEATED_DELETION) {
      return deletionPolicy.isRepetitionExpired(
          block, node, state == State.INHERITED ? inheritedDeadlineMillis : Long.MIN_VALUE);
    }
    Replica replica = block.findReplica(node);
    if (replica != null) {
      return exclusion.reason() == Reason.DELETION
          && state == State.COMMITTED
          && !deletionPolicy.isDeletable(block, replica, epoch);
    }
    if (!isAbsenceConclusive) {
      DeletionPolicy.requestVerification(node, epoch);
    }
    return isAbsenceConclusive;
  }
}
