package io.qjfs.namespace;

import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.recovery.BlockRecoveries;
import io.qjfs.blocks.recovery.CopySources;
import io.qjfs.blocks.recovery.RecoveryDecision;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Recoveries that stay pending until the test adds a decision. */
public final class FakeRecoveries implements BlockRecoveries {
  public final List<RecoveryDecision> decisions = new ArrayList<>();

  @Override
  public boolean needsNewId(long blockId, long recoveryId) {
    return false;
  }

  @Override
  public List<RecoveryDecision> collectDecisions(
      StoredAddresses storedAddresses, StoredProcesses storedProcesses, CopySources copySources) {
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

  @Override
  public boolean hasOnlyUnverifiedReplicas(long blockId) {
    return false;
  }

  @Override
  public int getAttemptCount() {
    return 0;
  }

  @Override
  public void setUnrepairableBlocks(Set<Long> blockIds) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean pollLostAppends() {
    return false;
  }
}
