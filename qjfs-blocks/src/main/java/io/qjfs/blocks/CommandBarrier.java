package io.qjfs.blocks;

/**
 * Tracks whether a node may still have this server's deletions of live replicas queued.
 * Thread-safe.
 *
 * <p>A node checks the sender's role when it executes a command, not when it receives it. A command
 * from an earlier epoch would therefore become valid again if its sender announced a new one. Until
 * the queue is known to be drained, the server answers as a standby and sends register commands:
 * they pass through the same queue, and their execution is visible.
 */
final class CommandBarrier {
  private static final int RESEND_HEARTBEATS = 2;

  /** Further register commands that have had no effect are presumed lost. */
  private static final int MAX_QUEUED_REGISTER_COUNT = 16;

  /** An upper bound, because a heartbeat reply may be lost. */
  private int queuedRegisterCount;

  private int heartbeatsUntilResend;
  private int requiredRegistrationCount;
  private long outstandingDeletionCount;
  private long deletionEpoch;
  private boolean hasAbandonedDeletion;

  /** Records a register command. Returns false if the previous one is too recent. */
  synchronized boolean trySendRegisterCommand() {
    if (heartbeatsUntilResend-- > 0) {
      return false;
    }
    heartbeatsUntilResend = RESEND_HEARTBEATS;
    queuedRegisterCount = Math.min(queuedRegisterCount + 1, MAX_QUEUED_REGISTER_COUNT);
    return true;
  }

  synchronized void recordRegistration() {
    heartbeatsUntilResend = 0;
    queuedRegisterCount = Math.max(0, queuedRegisterCount - 1);
    requiredRegistrationCount = Math.max(0, requiredRegistrationCount - 1);
    hasAbandonedDeletion &= requiredRegistrationCount > 0;
  }

  synchronized void recordDeletionCommand(long epoch) {
    outstandingDeletionCount++;
    deletionEpoch = epoch;

    requiredRegistrationCount = queuedRegisterCount + 1;
  }

  /** Stops tracking a command that may be lost or still queued. */
  synchronized void abandonDeletion() {
    outstandingDeletionCount--;
    hasAbandonedDeletion = requiredRegistrationCount > 0;
  }

  synchronized void finishDeletion() {
    outstandingDeletionCount--;
  }

  /**
   * Returns whether the node must not yet learn that this server is the active of {@code epoch}.
   */
  synchronized boolean blocksEpoch(long epoch) {
    return hasAbandonedDeletion
        || (epoch > deletionEpoch && outstandingDeletionCount > 0 && requiredRegistrationCount > 0);
  }
}
