package io.qjfs.blocks.recovery;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.recovery.RecoveryDecision.Action;
import io.qjfs.blocks.recovery.RecoveryHolder.Condition;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.store.inode.NamespaceView;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The recovery of one block under one recovery ID. Not thread-safe.
 *
 * <p>Each holder finalizes only its own replica, and the server compares the lengths. A DataNode
 * that coordinated several would wait a minute for each silent one, and would truncate the others
 * before the server could refuse the result. See journal/block-recovery.md.
 *
 * <p>The attempt ends without an absent holder only if a result provably has all synced bytes. A
 * command changes what later attempts see of a replica, so one that is known to be restarted or
 * outside the pipeline gets none until no holder can have more.
 */
final class RecoveryAttempt extends AbstractAttempt {
  /** The length from which a replica that is restarted or outside the pipeline gets a command. */
  private long minRestartedLength = Long.MAX_VALUE;

  private boolean usesCorruptReplicas;
  private boolean awaitsMovedReplica;

  RecoveryAttempt(
      NodeRegistry registry,
      Function<StorageNode, RecoveryQueue> queues,
      RecoveryTimer timer,
      long recoveryId,
      long[] targetKeys) {
    super(registry, queues, timer, recoveryId, targetKeys);
  }

  @Override
  AbstractAttempt createAttempt(long newRecoveryId, long[] newTargetKeys) {
    return new RecoveryAttempt(registry, queues, timer, newRecoveryId, newTargetKeys);
  }

  @Override
  String describeHolders() {
    return super.describeHolders()
        + (awaitsMovedReplica ? " (the replicas may have moved before a rollback)" : "");
  }

  @Override
  boolean isEligible(RecoveryHolder holder) {
    return switch (holder.getCondition()) {
      case INTACT -> true;
      case RESTARTED, OUTSIDE_PIPELINE -> holder.getLength() >= minRestartedLength;
      case CORRUPT -> usesCorruptReplicas;
      case LOST, REWRITTEN, EMPTY, RECOVERED -> false;
    };
  }

  @Override
  @Nullable RecoveryDecision findDecision(
      BlockRecord block,
      boolean isInherited,
      StoredAddresses storedAddresses,
      StoredProcesses storedProcesses) {
    if (!tryUpdateHolders(block, storedAddresses, storedProcesses)) {
      return null;
    }
    List<RecoveryHolder> awaited =
        selectHolders(holder -> isEligible(holder) && isAvailable(holder));
    List<RecoveryHolder> results =
        selectHolders(Condition.RECOVERED).stream()
            .filter(holder -> holder.getLength() >= block.length)
            .toList();
    if (results.stream().anyMatch(holder -> isTruncation(block) || holder.hasAllSyncedBytes())) {
      // Further results only save re-replication, so they get one heartbeat after their turn.
      boolean isEarly =
          results.stream().allMatch(holder -> timer.isWithinWindow(holder.getResultMillis()));
      return awaited.stream()
              .anyMatch(
                  holder -> holder.getNode().isAmong(targetKeys) && (isEarly || holder.isQueued()))
          ? null
          : chooseLength(block, results);
    }
    if (!awaited.isEmpty()) {
      return null;
    }
    RecoveryDecision decision = decideWithoutIntactReplica(block, isInherited);
    return decision != null ? decision : retryTimedOutCommands(block);
  }

  /** Returns false if the registry has no index for a target. */
  private boolean tryUpdateHolders(
      BlockRecord block, StoredAddresses storedAddresses, StoredProcesses storedProcesses) {
    for (long targetKey : targetKeys) {
      StorageNode node = registry.findOrAddNode(targetKey);
      if (node != null) {
        findOrAddHolder(node, block.blockId);
      } else if (!isForced) {
        return false;
      }
    }
    block
        .selectNodes(replica -> mayHaveContent(block, replica))
        .forEach(node -> findOrAddHolder(node, block.blockId));
    for (RecoveryHolder holder : holders) {
      holder.updateEndpoint(storedAddresses);
      holder.setOpeningProcessId(block.findOpeningProcessId(holder.getNode(), storedProcesses));
      holder.updateCondition(block);
    }
    if (holders.stream().anyMatch(holder -> hasPipelineReplica(block, holder))) {
      holders.removeIf(holder -> mayHaveMissedRecovery(block, holder));
    }
    return true;
  }

  /** Selects the replicas on nodes that the journal does not name as targets. */
  private static boolean mayHaveContent(BlockRecord block, Replica replica) {
    if (isTruncation(block)) {
      return replica.generationStamp >= block.generationStamp;
    }
    return block.isValid(replica)
        && (mayHaveMoved(block) || !isLongerWithSameStamp(block, replica));
  }

  /** A rollback may have lost the end of the block, after which its replicas left the pipeline. */
  private static boolean mayHaveMoved(BlockRecord block) {
    return block.stamps.predatesRollback(block.blockId, block.generationStamp);
  }

  /** A node that executed the last recovery late has that recovery's stamp but its own length. */
  private static boolean isLongerWithSameStamp(BlockRecord block, Replica replica) {
    return replica.state == ReplicaState.FINALIZED
        && replica.generationStamp == block.generationStamp
        && replica.length > block.length;
  }

  /** Such a replica looks like a moved one, so it is used only if no target has the block. */
  private boolean mayHaveMissedRecovery(BlockRecord block, RecoveryHolder holder) {
    Replica replica = block.findReplica(holder.getNode());
    return !isTruncation(block)
        && block.generationStamp != NamespaceView.INITIAL_GENERATION_STAMP
        && holder.getCondition() == Condition.OUTSIDE_PIPELINE
        && !holder.hasCommand()
        && replica != null
        && isLongerWithSameStamp(block, replica);
  }

  private boolean hasPipelineReplica(BlockRecord block, RecoveryHolder holder) {
    return holder.getNode().isAmong(targetKeys)
        && (holder.getCondition() == Condition.RECOVERED
            || holder.getCondition() == Condition.RESTARTED)
        && holder.getLength() >= Math.max(1, block.length);
  }

  /**
   * Replicas that were being written differ only in bytes that no writer saw acknowledged, so all
   * are kept at the shortest length. Any other may have lost its tail in a power failure.
   */
  private RecoveryDecision chooseLength(BlockRecord block, List<RecoveryHolder> results) {
    long minLength = results.stream().mapToLong(RecoveryHolder::getLength).min().orElseThrow();
    long maxLength = findMaxLength(results);
    if (minLength < maxLength && results.stream().allMatch(RecoveryHolder::wasBeingWritten)) {
      return createDecision(block, Action.TRUNCATE, minLength, results);
    }
    List<RecoveryHolder> longest =
        results.stream().filter(holder -> holder.getLength() == maxLength).toList();
    // A late holder would get the block's new stamp with other bytes than a later append writes.
    boolean needsNewStamp =
        !isTruncation(block)
            && selectHolders(this::isEligible).stream().anyMatch(RecoveryHolder::hasCommand);
    // An append will replace the lost bytes, so a rollback must find a truncation in the stamp.
    needsNewStamp |= isForced && maxLength < block.length;
    return createDecision(
        block, needsNewStamp ? Action.TRUNCATE : Action.CLOSE, maxLength, longest);
  }

  private @Nullable RecoveryDecision decideWithoutIntactReplica(
      BlockRecord block, boolean isInherited) {
    minRestartedLength = Long.MAX_VALUE;
    usesCorruptReplicas = false;
    awaitsMovedReplica = false;
    int unknownCount = selectCandidates(Condition.INTACT).size() + countUnnamedHolders(block);
    long restartedLength =
        Math.max(
            findMaxLength(selectCandidates(Condition.RESTARTED)),
            findMaxLength(selectCandidates(Condition.OUTSIDE_PIPELINE)));
    boolean hasCorruptReplica = !selectCandidates(Condition.CORRUPT).isEmpty();
    List<RecoveryHolder> results = selectHolders(Condition.RECOVERED);
    if (restartedLength == 0 && !hasCorruptReplica && results.isEmpty()) {
      // A sync needs every target, but one that has restarted may have lost its replica. Only the
      // allocating server can order a registration against the allocation, because a standby lags.
      boolean isUnsynced =
          !isInherited
              && selectHolders(Condition.EMPTY).stream()
                  .anyMatch(holder -> holder.hasRunSinceAllocation(block));
      return mayCloseWithoutReplica(block, isUnsynced, unknownCount)
          ? createDecision(block, Action.CLOSE, block.length, List.of())
          : null;
    }
    // No absent holder can add to a replica that has every byte that a truncation keeps.
    boolean hasTruncationSource =
        isTruncation(block)
            && selectCandidates(Condition.OUTSIDE_PIPELINE).isEmpty()
            && selectCandidates(Condition.RESTARTED).stream()
                .anyMatch(holder -> holder.getLength() >= block.length);
    if (unknownCount > 0 && !hasTruncationSource) {
      return null;
    }
    if (restartedLength > findMaxLength(results) && (restartedLength >= block.length || isForced)) {
      minRestartedLength = restartedLength;
      // A replica outside the pipeline may have grown since its report.
      boolean isLengthFixed =
          isTruncation(block) || selectCandidates(Condition.OUTSIDE_PIPELINE).isEmpty();
      return isLengthFixed && restartedLength < block.length
          ? createDecision(block, Action.TRUNCATE, restartedLength, selectHolders(this::isEligible))
          : null;
    }
    // An fsync names no block, so a delayed one can have journaled the length of the previous one.
    if (!results.isEmpty()
        && (isForced
            || findMaxLength(results) >= block.length
            || results.stream().anyMatch(RecoveryHolder::wasBeingWritten))) {
      return chooseLength(block, results);
    }
    usesCorruptReplicas = true;
    return null;
  }

  /** An imported block has no targets, so each replica that nobody has reported may still exist. */
  private int countUnnamedHolders(BlockRecord block) {
    return targetKeys.length == 0 && !isForced
        ? Math.max(0, block.replication - holders.size())
        : 0;
  }

  private boolean mayCloseWithoutReplica(BlockRecord block, boolean isUnsynced, int unknownCount) {
    // A node that has not reported may have synced bytes, which the closed file would invalidate.
    awaitsMovedReplica =
        mayHaveMoved(block) && !isForced && selectHolders(Condition.REWRITTEN).isEmpty();
    if (awaitsMovedReplica) {
      return false;
    }
    if (block.length == 0) {
      if (!isForced && !selectHolders(Condition.REWRITTEN).isEmpty()) {
        // Without the block, readers would miss its synced bytes and get no error.
        return false;
      }
      List<RecoveryHolder> empty = selectHolders(Condition.EMPTY);
      return unknownCount == 0 || (isUnsynced && empty.size() >= unknownCount);
    }
    // The truncated length would invalidate every replica that returns.
    return unknownCount == 0 && (!isTruncation(block) || isForced);
  }

  /** Omits the holders that the operator has given up. */
  private List<RecoveryHolder> selectCandidates(Condition condition) {
    return selectHolders(holder -> holder.getCondition() == condition && !isGivenUp(holder));
  }

  private static long findMaxLength(List<RecoveryHolder> candidates) {
    return candidates.stream().mapToLong(RecoveryHolder::getLength).max().orElse(0);
  }

  private RecoveryDecision createDecision(
      BlockRecord block, Action action, long length, List<RecoveryHolder> results) {
    long[] holderKeys = results.stream().mapToLong(holder -> holder.getNode().getKey()).toArray();
    return new RecoveryDecision(block.blockId, recoveryId, action, length, holderKeys);
  }
}
