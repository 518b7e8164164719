package io.qjfs.blocks.recovery;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.recovery.RecoveryDecision.Action;
import io.qjfs.blocks.recovery.RecoveryHolder.Condition;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.store.inode.BlockConstruction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The recovery of one block under one recovery ID. Not thread-safe.
 *
 * <p>Each holder finalizes only its own replica, and the server compares the lengths. A DataNode
 * that coordinated several would wait a minute for each silent one, and would truncate the others
 * before the server could refuse the result. See journal/block-recovery.md.
 *
 * <p>A replica that a command has finalized counts as intact in later attempts, on any server. One
 * that may lack synced bytes therefore gets no command until no holder can have more.
 */
final class RecoveryAttempt {
  private final NodeRegistry registry;
  private final NodeEndpoints endpoints;
  private final RecoveryTimer timer;
  private final BlockConstruction recovery;
  private final List<RecoveryHolder> holders = new ArrayList<>(BlockRecord.INLINE_REPLICA_COUNT);

  /** The length from which a restarted replica gets a command. */
  private long minRestartedLength = Long.MAX_VALUE;

  private boolean usesCorruptReplicas;
  private boolean isForced;

  RecoveryAttempt(
      NodeRegistry registry,
      NodeEndpoints endpoints,
      RecoveryTimer timer,
      BlockConstruction recovery) {
    this.registry = registry;
    this.endpoints = endpoints;
    this.timer = timer;
    this.recovery = recovery;
  }

  long getRecoveryId() {
    return recovery.recoveryId();
  }

  RecoveryAttempt createSuccessor(BlockConstruction newRecovery) {
    timer.doubleTimeout();
    var successor = new RecoveryAttempt(registry, endpoints, timer, newRecovery);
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
        + (recovery.targetKeys().length == 0
            ? " (an imported block may have further holders)"
            : "");
  }

  /** Gives up the holders that are absent or do not answer, and the journaled length. */
  void acceptDataLoss() {
    isForced = true;
    timer.resetTimeout();
  }

  /** Returns the nodes that are due a command. */
  List<StorageNode> selectRecipients() {
    return holders.stream().filter(this::needsCommand).map(RecoveryHolder::getNode).toList();
  }

  /** Records a command. Returns false if the node must not get one now. */
  boolean tryBeginCommand(BlockRecord block, StorageNode node) {
    RecoveryHolder holder = findOrAddHolder(node);
    holder.updateCondition(block, endpoints, isLengthFinal(block));
    if (!needsCommand(holder)) {
      return false;
    }
    holder.recordCommand(block);
    return true;
  }

  boolean tryRecordResult(long nodeIndex, Caller sender, long length) {
    for (RecoveryHolder holder : selectHolders(RecoveryHolder::hasCommand)) {
      StorageNode node = holder.getNode();
      if (node.getIndex() == nodeIndex && node.getLocation().isRegisteredBy(sender)) {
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

  private boolean isEligible(RecoveryHolder holder) {
    return switch (holder.getCondition()) {
      case INTACT -> true;
      case RESTARTED -> holder.getLength() >= minRestartedLength;
      case CORRUPT -> usesCorruptReplicas;
      case LOST, EMPTY, RECOVERED -> false;
    };
  }

  /** Returns whether a command, sent or still to be sent, is likely to be answered. */
  private boolean isAvailable(RecoveryHolder holder) {
    return holder.isResponsive()
        && !holder.isTimedOut()
        && (!isForced || holder.getNode().getReports().hasReported());
  }

  /**
   * Returns null while the attempt waits for a result, a node or the operator.
   *
   * @param isInherited whether an earlier epoch has allocated the block
   */
  @Nullable RecoveryDecision findDecision(
      BlockRecord block, boolean isInherited, StoredAddresses storedAddresses) {
    if (!tryUpdateHolders(block, storedAddresses)) {
      return null;
    }
    List<RecoveryHolder> awaited =
        selectHolders(holder -> isEligible(holder) && isAvailable(holder));
    boolean expectsResult = !awaited.isEmpty();
    List<RecoveryHolder> results =
        selectHolders(Condition.RECOVERED).stream()
            .filter(holder -> holder.getLength() >= block.length)
            .toList();
    if (!results.isEmpty()) {
      // A holder that takes no part loses its replica, so each gets one heartbeat for its result.
      boolean isEarly =
          results.stream().allMatch(holder -> timer.isWithinWindow(holder.getResultMillis()))
              || awaited.stream().anyMatch(RecoveryHolder::needsMoreTime);
      return expectsResult && isEarly ? null : chooseLength(block, results);
    }
    if (expectsResult) {
      return null;
    }
    RecoveryDecision decision = decideWithoutIntactReplica(block, isInherited);
    return decision != null ? decision : retryTimedOutCommands(block);
  }

  /** Returns false if the registry has no index for a target. */
  private boolean tryUpdateHolders(BlockRecord block, StoredAddresses storedAddresses) {
    for (long targetKey : recovery.targetKeys()) {
      StorageNode node = registry.findOrAddNode(targetKey);
      if (node != null) {
        findOrAddHolder(node);
      } else if (!isForced) {
        return false;
      }
    }
    block.selectNodes(replica -> mayHaveContent(block, replica)).forEach(this::findOrAddHolder);
    for (RecoveryHolder holder : holders) {
      holder.setEndpoint(NodeEndpoints.findEndpoint(holder.getNode(), storedAddresses));
      holder.updateCondition(block, endpoints, isLengthFinal(block));
    }
    return true;
  }

  /** Selects the replicas on nodes that the journal does not name as targets. */
  private static boolean mayHaveContent(BlockRecord block, Replica replica) {
    if (isTruncation(block)) {
      return replica.generationStamp >= block.generationStamp;
    }
    // A node that executed the last recovery late has that recovery's stamp but its own length.
    boolean missedLastRecovery =
        replica.state == ReplicaState.FINALIZED
            && replica.generationStamp == block.generationStamp
            && replica.length != block.length;
    return block.isValid(replica) && !missedLastRecovery;
  }

  private RecoveryHolder findOrAddHolder(StorageNode node) {
    for (RecoveryHolder holder : holders) {
      if (holder.getNode().equals(node)) {
        return holder;
      }
    }
    holders.add(new RecoveryHolder(node, timer));
    return holders.getLast();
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
    return createDecision(block, Action.CLOSE, maxLength, longest);
  }

  private @Nullable RecoveryDecision decideWithoutIntactReplica(
      BlockRecord block, boolean isInherited) {
    minRestartedLength = Long.MAX_VALUE;
    usesCorruptReplicas = false;
    int unknownCount = selectCandidates(Condition.INTACT).size() + countUnnamedHolders(block);
    long restartedLength = findMaxLength(selectCandidates(Condition.RESTARTED));
    boolean hasCorruptReplica = !selectCandidates(Condition.CORRUPT).isEmpty();
    List<RecoveryHolder> shortResults = selectHolders(Condition.RECOVERED);
    if (restartedLength == 0 && !hasCorruptReplica && shortResults.isEmpty()) {
      return mayCloseWithoutReplica(block, isInherited, unknownCount)
          ? createDecision(block, Action.CLOSE, block.length, List.of())
          : null;
    }
    if (unknownCount > 0) {
      return null;
    }
    if (restartedLength > findMaxLength(shortResults)
        && (restartedLength >= block.length || isForced)) {
      minRestartedLength = restartedLength;
      return isTruncation(block) && restartedLength < block.length
          ? createDecision(block, Action.TRUNCATE, restartedLength, selectHolders(this::isEligible))
          : null;
    }
    // An fsync names no block, so a delayed one can have journaled the length of the previous one.
    if (!shortResults.isEmpty()
        && (isForced || shortResults.stream().anyMatch(RecoveryHolder::wasBeingWritten))) {
      return chooseLength(block, shortResults);
    }
    usesCorruptReplicas = true;
    return null;
  }

  /** An imported block has no targets, so each replica that nobody has reported may still exist. */
  private int countUnnamedHolders(BlockRecord block) {
    return recovery.targetKeys().length == 0 && !isForced
        ? Math.max(0, block.replication - holders.size())
        : 0;
  }

  private boolean mayCloseWithoutReplica(BlockRecord block, boolean isInherited, int unknownCount) {
    if (block.length == 0) {
      // A sync needs every target, but one that has restarted may have lost its replica. Only the
      // allocating server can order a registration against the allocation, because a standby lags.
      List<RecoveryHolder> empty = selectHolders(Condition.EMPTY);
      boolean isUnsynced =
          !isInherited && empty.stream().anyMatch(holder -> holder.hasRunSinceAllocation(block));
      return unknownCount == 0 || (isUnsynced && empty.size() >= unknownCount);
    }
    // The truncated length would invalidate every replica that returns.
    return unknownCount == 0 && (!isTruncation(block) || isForced);
  }

  /** A writer that appends calls updatePipeline or fsync before its first sync returns. */
  private boolean isLengthFinal(BlockRecord block) {
    return recovery.isUnwritten() || isTruncation(block);
  }

  private static boolean isTruncation(BlockRecord block) {
    return block.constructionState == BlockConstruction.State.UNDER_TRUNCATION;
  }

  private @Nullable RecoveryDecision retryTimedOutCommands(BlockRecord block) {
    List<RecoveryHolder> timedOut =
        selectHolders(holder -> isEligible(holder) && holder.isResponsive() && holder.isTimedOut());
    if (timedOut.isEmpty() || isForced) {
      return null;
    }
    // Only a report shows that the replica has an outdated stamp.
    timedOut.forEach(holder -> holder.getNode().getReports().requireReport());
    return createDecision(block, Action.RETRY, block.length, List.of());
  }

  /** Omits the holders that the operator has given up. */
  private List<RecoveryHolder> selectCandidates(Condition condition) {
    return selectHolders(
        holder -> holder.getCondition() == condition && (!isForced || isAvailable(holder)));
  }

  private List<RecoveryHolder> selectHolders(Condition condition) {
    return selectHolders(holder -> holder.getCondition() == condition);
  }

  private List<RecoveryHolder> selectHolders(Predicate<RecoveryHolder> filter) {
    return holders.stream().filter(filter).toList();
  }

  private static long findMaxLength(List<RecoveryHolder> candidates) {
    return candidates.stream().mapToLong(RecoveryHolder::getLength).max().orElse(0);
  }

  private RecoveryDecision createDecision(
      BlockRecord block, Action action, long length, List<RecoveryHolder> results) {
    long[] holderKeys = results.stream().mapToLong(holder -> holder.getNode().getKey()).toArray();
    return new RecoveryDecision(block.blockId, getRecoveryId(), action, length, holderKeys);
  }
}
