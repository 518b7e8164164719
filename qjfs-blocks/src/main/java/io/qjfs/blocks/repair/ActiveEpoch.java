package io.qjfs.blocks.repair;

import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.recovery.PendingRecoveries;
import org.jspecify.annotations.Nullable;

/**
 * The state that exists only while this server is the active.
 *
 * @param startMillis the service time of the takeover
 */
public record ActiveEpoch(
    long epoch,
    long startMillis,
    EpochConfirmer confirmer,
    PendingRecoveries recoveries,
    RepairScheduler repairs) {
  /** Returns {@link StorageNode#NO_EPOCH} on a standby, where {@code active} is null. */
  public static long getEpoch(@Nullable ActiveEpoch active) {
    return active == null ? StorageNode.NO_EPOCH : active.epoch;
  }

  /** Adds the node's commands. The caller must confirm the epoch before it sends them. */
  public void collectCommands(StorageNode node, int runningTransferCount, NodeCommands commands) {
    // The journal names the holders of a block under recovery, so no other node's report matters.
    recoveries.collectCommands(node, commands::addRecovery);
    repairs.collectCommands(node, runningTransferCount, commands);
  }
}
