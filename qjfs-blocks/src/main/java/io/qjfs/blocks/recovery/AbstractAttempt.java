package io.qjfs.blocks.recovery;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.recovery.RecoveryDecision.Action;
import io.qjfs.blocks.recovery.RecoveryHolder.Condition;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.store.history.BlockCopy;
import io.qjfs.store.inode.BlockConstruction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The commands and results of one block or group under one recovery ID. Not thread-safe. */
abstract sealed class AbstractAttempt permits RecoveryAttempt, GroupRecoveryAttempt {
  final NodeRegistry registry;
  final Function<StorageNode, RecoveryQueue> queues;
  final RecoveryTimer timer;
  final long recoveryId;
  final long[] targetKeys;
  final List<RecoveryHolder> holders = new ArrayList<>(BlockRecord.INLINE_REPLICA_COUNT);
  boolean isForced;

  /** Set before the first command, if the replicas are copied from a block of a snapshot. */
  @Nullable BlockCopy copy;

  AbstractAttempt(
      NodeRegistry registry,
      Function<StorageNode, RecoveryQueue> queues,
      RecoveryTimer timer,
      long recoveryId,
      long[] targetKeys) {
    this.registry = registry;
    this.queues = queues;
    this.timer = timer;
    this.recoveryId = recoveryId;
    this.targetKeys = targetKeys;
  }

  /** Returns an attempt of the same kind, with the same timer. */
  abstract AbstractAttempt createAttempt(long newRecoveryId, long[] newTargetKeys);

  /** Returns whether the holder's result would be of use. */
  abstract boolean isEligible(RecoveryHolder holder);

  /**
   * Returns null while the attempt waits for a result, a node or the operator.
   *
   * @param isInherited whether an earlier epoch has allocated the block
   */
  abstract @Nullable RecoveryDecision findDecision(
      BlockRecord block,
      boolean isInherited,
      StoredAddresses storedAddresses,
      StoredProcesses storedProcesses);

  long getRecoveryId() {
    return recoveryId;
  }

  AbstractAttempt createSuccessor(long newRecoveryId, long[] newTargetKeys) {
    timer.doubleTimeout();
    AbstractAttempt successor = createAttempt(newRecoveryId, newTargetKeys);
    successor.isForced = isForced;
    return successor;
  }

  boolean isOverdue() {
    return timer.isOverdue();
  }

  List<StorageNode> getHolderNodes() {
    return holders.stream().map(RecoveryHolder::getNode).toList();
  }

  String describeHolders() {
    return holders.stream().map(RecoveryHolder::toString).collect(Collectors.joining(", "))
        + (targetKeys.length == 0 ? " (an imported block may have further holders)" : "");
  }

  /** Gives up the unreachable holders and the journaled length. */
  void acceptDataLoss() {
    isForced = true;
  }

  /** Adds the replicas that are due a command to the queues of their nodes. */
  void queueCommands() {
    selectHolders(this::needsCommand).forEach(RecoveryHolder::queueCommand);
  }

  void cancelQueuedCommands() {
    holders.forEach(RecoveryHolder::cancelQueuedCommand);
  }

  /** Records a command for a block or an internal block. Returns false if it is not due now. */
  boolean tryBeginCommand(BlockRecord block, StorageNode node) {
    RecoveryHolder holder = findOrAddHolder(node, block.blockId);
    holder.updateCondition(block);
    if (!needsCommand(holder)) {
      return false;
    }
    holder.recordCommand(block);
    return true;
  }

  boolean tryRecordResult(long replicaId, long nodeIndex, Caller sender, long length) {
    for (RecoveryHolder holder : selectHolders(RecoveryHolder::hasCommand)) {
      StorageNode node = holder.getNode();
      if (node.getIndex() == nodeIndex
          && holder.getReplicaId() == replicaId
          && node.getLocation().isRegisteredBy(sender)) {
        holder.recordResult(length);
        return true;
      }
    }
    return false;
  }

  /** A DataNode refuses a recovery ID that it has seen, so each gets one command per attempt. */
  private boolean needsCommand(RecoveryHolder holder) {
    return isEligible(holder) && !holder.hasCommand();
  }

  /** Returns whether a command, sent or still to be sent, is likely to be answered. */
  boolean isAvailable(RecoveryHolder holder) {
    return holder.isResponsive() && !holder.isTimedOut();
  }

  boolean isGivenUp(RecoveryHolder holder) {
    // The nodes may still be registering with a new active.
    return isForced && holder.isUnreachable() && isOverdue();
  }

  RecoveryHolder findOrAddHolder(StorageNode node, long replicaId) {
    for (RecoveryHolder holder : holders) {
      if (holder.getNode().equals(node) && holder.getReplicaId() == replicaId) {
        return holder;
      }
    }
    holders.add(new RecoveryHolder(node, replicaId, queues.apply(node), timer, targetKeys));
    return holders.getLast();
  }

  static boolean isTruncation(BlockRecord block) {
    return block.constructionState == BlockConstruction.State.UNDER_TRUNCATION;
  }

  @Nullable RecoveryDecision retryTimedOutCommands(BlockRecord block) {
    List<RecoveryHolder> timedOut =
        selectHolders(
            holder ->
                isEligible(holder)
                    && holder.isResponsive()
                    && holder.isTimedOut()
                    && !isGivenUp(holder));
    if (timedOut.isEmpty()) {
      return null;
    }
    // Only a report shows that the replica has an outdated stamp.
    timedOut.forEach(holder -> holder.getNode().getReports().requireReport());
    return new RecoveryDecision(block.blockId, recoveryId, Action.RETRY, block.length, new long[0]);
  }

  List<RecoveryHolder> selectHolders(Condition condition) {
    return selectHolders(holder -> holder.getCondition() == condition);
  }

  List<RecoveryHolder> selectHolders(Predicate<RecoveryHolder> filter) {
    return holders.stream().filter(filter).toList();
  }
}
