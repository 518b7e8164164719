package io.qjfs.blocks.recovery;

import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.store.inode.BlockConstruction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The block recoveries of this server's current epoch. Thread-safe. */
public interface BlockRecoveries {
  /**
   * Adopts a recovery that an earlier epoch has journaled, if a holder has already executed it.
   *
   * @return false if it needs a new recovery ID instead, and a storage node has registered
   */
  boolean tryContinueRecovery(long blockId, BlockConstruction recovery);

  /** Returns the decisions that are due. Each recurs until its edit is committed. */
  List<RecoveryDecision> collectDecisions(StoredAddresses storedAddresses);

  /** Returns what an overdue recovery waits for, or null if it is not overdue. */
  @Nullable String findOverdueReason(long blockId);

  /** Ends a recovery with the replicas that are reachable now. It can lose synced bytes. */
  void forceRecovery(long blockId);
}
