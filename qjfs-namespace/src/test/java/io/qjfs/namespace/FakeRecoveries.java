package io.qjfs.namespace;

import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.recovery.BlockRecoveries;
import io.qjfs.blocks.recovery.RecoveryDecision;
import io.qjfs.store.inode.BlockConstruction;
import java.util.ArrayList;
import java.util.List;

/** Recoveries that stay pending until the test adds a decision. */
public final class FakeRecoveries implements BlockRecoveries {
  public final List<RecoveryDecision> decisions = new ArrayList<>();

  @Override
  public boolean tryContinueRecovery(long blockId, BlockConstruction recovery) {
    return true;
  }

  @Override
  public List<RecoveryDecision> collectDecisions(StoredAddresses storedAddresses) {
    List<RecoveryDecision> result = List.copyOf(decisions);
    decisions.clear();
    return result;
  }

  @Override
  public String findOverdueReason(long blockId) {
    return null;
  }

  @Override
  public void forceRecovery(long blockId) {
    throw new UnsupportedOperationException();
  }
}
