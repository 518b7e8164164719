package io.qjfs.blocks.recovery;

import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The block recoveries that this server has journaled in its current epoch. Thread-safe. */
public interface BlockRecoveries {
  /**
   * Returns whether an earlier epoch journaled {@code recoveryId}, and a storage node has
   * registered that could execute a new attempt.
   */
  boolean needsNewId(long blockId, long recoveryId);

  /** Returns the decisions that are due. Each recurs until its edit is committed. */
  List<RecoveryDecision> collectDecisions(
      StoredAddresses storedAddresses, StoredProcesses storedProcesses, CopySources copySources);

  /** The same for a namespace without snapshots. */
  default List<RecoveryDecision> collectDecisions(
      StoredAddresses storedAddresses, StoredProcesses storedProcesses) {
    return collectDecisions(storedAddresses, storedProcesses, CopySources.NONE);
  }

  /**
   * Returns what a recovery waits for, or null if this epoch has begun it and it is not overdue.
   */
  @Nullable String findOverdueReason(long blockId);

  int getAttemptCount();

  /** Returns whether a block with a lost append has been seen since the previous call. */
  boolean pollLostAppends();

  /** Replaces the blocks that {@link #pollLostAppends} ignores. */
  void setUnrepairableBlocks(Set<Long> blockIds);

  /** Returns whether a complete block only has replicas that lost edits may have rewritten. */
  boolean hasOnlyUnverifiedReplicas(long blockId);

  /**
   * Ends a recovery with the replicas that are reachable now. It can lose synced bytes. For a
   * complete block, accepts the replicas that lost edits may have rewritten.
   */
  void forceRecovery(long blockId);
}
