package io.qjfs.blocks.recovery;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.GroupIndexes;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.recovery.RecoveryDecision.Action;
import io.qjfs.blocks.recovery.RecoveryHolder.Condition;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.StripeLayout;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The recovery of one block group under one recovery ID. Not thread-safe.
 *
 * <p>Each holder finalizes its own internal block and returns the length. The group gets the full
 * stripes that enough of them have, and a second attempt truncates those that are longer. A writer
 * cannot sync a group, so only the journaled length makes the attempt wait for an absent holder.
 */
final class GroupRecoveryAttempt extends AbstractAttempt {
  private static final long NO_LENGTH = -1;

  GroupRecoveryAttempt(
      NodeRegistry registry,
      Function<StorageNode, RecoveryQueue> queues,
      RecoveryTimer timer,
      long recoveryId,
      long[] targetKeys) {
    super(registry, queues, timer, recoveryId, targetKeys);
  }

  @Override
  AbstractAttempt createAttempt(long newRecoveryId, long[] newTargetKeys) {
    return new GroupRecoveryAttempt(registry, queues, timer, newRecoveryId, newTargetKeys);
  }

  /** No edit appends to a group, so any replica with its stamp is a prefix of the right bytes. */
  @Override
  boolean isEligible(RecoveryHolder holder) {
    return switch (holder.getCondition()) {
      case INTACT, RESTARTED, OUTSIDE_PIPELINE -> true;
      case CORRUPT, LOST, REWRITTEN, EMPTY, RECOVERED -> false;
    };
  }

  @Override
  @Nullable RecoveryDecision findDecision(
      BlockRecord group,
      boolean isInherited,
      StoredAddresses storedAddresses,
      StoredProcesses storedProcesses) {
    if (!tryUpdateHolders(group, storedAddresses)) {
      return null;
    }
    StripeLayout layout = group.getLayout();
    long[] lengths = new long[layout.getTotalUnits()];
    for (RecoveryHolder result : selectHolders(Condition.RECOVERED)) {
      lengths[getIndex(result)] = Math.max(lengths[getIndex(result)], result.getLength());
    }
    long length = chooseLength(group, lengths);
    List<RecoveryHolder> awaited =
        selectHolders(holder -> isEligible(holder) && isAvailable(holder));
    if (!awaited.isEmpty()
        && (length <= 0 || !isOverdue() || awaited.stream().anyMatch(RecoveryHolder::isQueued))) {
      return null;
    }
    if (length == NO_LENGTH && isForced && selectHolders(this::mayAnswer).isEmpty()) {
      if (isTruncation(group)) {
        // The group is missing.
        return new RecoveryDecision(
            group.blockId, recoveryId, Action.CLOSE, group.length, new long[0]);
      }
      length = computeSafeLength(layout, lengths, 0);
    }
    return length == NO_LENGTH ? retryTimedOutCommands(group) : createDecision(group, length);
  }

  private boolean mayAnswer(RecoveryHolder holder) {
    return isEligible(holder) && !isGivenUp(holder);
  }

  /** Returns false if the registry has no index for a target. */
  private boolean tryUpdateHolders(BlockRecord group, StoredAddresses storedAddresses) {
    boolean hasAllTargets = true;
    for (int index : GroupIndexes.toArray(group.getIndexMask())) {
      group.selectInternalBlock(index);
      if (index < targetKeys.length && targetKeys[index] != GroupIndexes.NO_NODE_KEY) {
        StorageNode node = registry.findOrAddNode(targetKeys[index]);
        hasAllTargets &= node != null;
        if (node != null) {
          findOrAddHolder(node, group.blockId);
        }
      }
      // A target that a writer has given up keeps its entry, which says nothing.
      group
          .selectNodes(
              replica ->
                  group.isValid(replica)
                      && replica.state != ReplicaState.EXPECTED
                      && (!isTruncation(group) || replica.length >= group.length))
          .forEach(node -> findOrAddHolder(node, group.blockId));
      for (RecoveryHolder holder : selectHolders(each -> each.getReplicaId() == group.blockId)) {
        holder.updateEndpoint(storedAddresses);
        holder.updateCondition(group);
      }
    }
    group.selectWholeBlock();
    return hasAllTargets || isForced;
  }

  private static int getIndex(RecoveryHolder holder) {
    return InternalIds.getInternalIndex(holder.getReplicaId());
  }

  /** Returns {@link #NO_LENGTH} if the results do not suffice. */
  private long chooseLength(BlockRecord group, long[] lengths) {
    StripeLayout layout = group.getLayout();
    boolean hasJournaledBytes = group.length > 0 && canDecode(layout, lengths, group.length);
    if (isTruncation(group)) {
      return hasJournaledBytes || group.length == 0 ? group.length : NO_LENGTH;
    }
    long safeLength = computeSafeLength(layout, lengths, group.length);
    if (hasJournaledBytes) {
      // The parity of a partial stripe is valid only for the length at which the writer stopped.
      boolean isFinalLength =
          IntStream.range(0, lengths.length)
              .allMatch(
                  index -> lengths[index] <= layout.getInternalBlockLength(group.length, index));
      return isFinalLength ? group.length : safeLength;
    }
    if (group.length > 0) {
      return NO_LENGTH;
    }
    long resultCount = Arrays.stream(lengths).filter(length -> length > 0).count();
    return resultCount >= layout.dataUnits() || countPossibleIndexes(layout) < layout.dataUnits()
        ? safeLength
        : NO_LENGTH;
  }

  /** Counts the internal blocks that have bytes or may have. An imported group has no targets. */
  private long countPossibleIndexes(StripeLayout layout) {
    int possibleMask = targetKeys.length == 0 ? (1 << layout.getTotalUnits()) - 1 : 0;
    for (RecoveryHolder holder : holders) {
      possibleMask &= ~(1 << getIndex(holder));
    }
    for (RecoveryHolder holder : holders) {
      if (isEligible(holder) || holder.getCondition() == Condition.RECOVERED) {
        possibleMask |= 1 << getIndex(holder);
      }
    }
    return Integer.bitCount(possibleMask);
  }

  private static boolean canDecode(StripeLayout layout, long[] lengths, long groupLength) {
    return Arrays.stream(GroupIndexes.toArray(GroupIndexes.getMask(layout, groupLength)))
            .filter(index -> lengths[index] >= layout.getInternalBlockLength(groupLength, index))
            .count()
        >= layout.countDataBlocks(groupLength);
  }

  /**
   * Returns the bytes of the full stripes that can be decoded from blocks with {@code lengths}.
   *
   * <p>The parity cells of a partial stripe are full if its first cell is. Counting them would
   * append zeros to the file, so the last stripe needs its last data cell, a later byte or {@code
   * journaledLength} as proof.
   */
  static long computeSafeLength(StripeLayout layout, long[] lengths, long journaledLength) {
    long[] sortedLengths = lengths.clone();
    Arrays.sort(sortedLengths);
    long stripeBytes = (long) layout.cellSize() * layout.dataUnits();
    long stripeCount = sortedLengths[layout.parityUnits()] / layout.cellSize();
    long blockLength = stripeCount * layout.cellSize();
    boolean isLastStripeFull =
        lengths[layout.dataUnits() - 1] >= blockLength
            || sortedLengths[lengths.length - 1] > blockLength
            || journaledLength >= stripeCount * stripeBytes;
    return (isLastStripeFull ? stripeCount : stripeCount - 1) * stripeBytes;
  }

  private RecoveryDecision createDecision(BlockRecord group, long length) {
    long[] holderKeys = new long[length == 0 ? 0 : group.getLayout().getTotalUnits()];
    boolean needsTruncation = false;
    for (RecoveryHolder result : selectHolders(Condition.RECOVERED)) {
      long requiredLength = group.getLayout().getInternalBlockLength(length, getIndex(result));
      if (requiredLength > 0 && result.getLength() >= requiredLength) {
        holderKeys[getIndex(result)] = result.getNode().getKey();
        needsTruncation |= result.getLength() > requiredLength;
      }
    }
    return new RecoveryDecision(
        group.blockId,
        recoveryId,
        needsTruncation ? Action.TRUNCATE : Action.CLOSE,
        length,
        holderKeys);
  }
}
