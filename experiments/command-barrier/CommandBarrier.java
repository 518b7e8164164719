package io.qjfs.blocks;

/**
 * Tracks whether a node may still have this server's deletions of live replicas queued.
 * Thread-safe.
 *
 * <p>A node checks the sender's role when it executes a command, not when it receives it. A command
 * from an earlier epoch would therefore become valid again if its sender announced a new one. Until
 * the queue is known to be drained, the server answers as a standby and sends register commands:
 * they pass through the same queue, and their execution is visible. A reported deletion is no such
 * proof, because another active may have caused it.
 */
final class CommandBarrier {
  /**
   * The resend interval doubles, so that a stalled queue takes long to exceed the tracked count.
   */
  private static final int MIN_RESEND_HEARTBEATS = 2;

  private static final int MAX_RESEND_HEARTBEATS = 64;

  /** Further register commands that have had no effect are presumed lost. */
  private static final int MAX_QUEUED_REGISTER_COUNT = 16;

  /** An upper bound, because a heartbeat reply may be lost. */
  private int queuedRegisterCount;

  private int heartbeatsUntilResend;
  private int resendHeartbeats = MIN_RESEND_HEARTBEATS;
  private int requiredRegistrationCount;
  private long drainCount;
  private long deletionEpoch;
  private boolean isDrainRequired;

  /** Records a register command. Returns false if the previous one is too recent. */
  synchronized boolean trySendRegisterCommand() {
    if (heartbeatsUntilResend-- > 0) {
      return false;
    }
    heartbeatsUntilResend = resendHeartbeats;
    resendHeartbeats = Math.min(2 * resendHeartbeats, MAX_RESEND_HEARTBEATS);
    queuedRegisterCount = Math.min(queuedRegisterCount + 1, MAX_QUEUED_REGISTER_COUNT);
    return true;
  }

  synchronized void recordRegistration() {
    heartbeatsUntilResend = 0;
    resendHeartbeats = MIN_RESEND_HEARTBEATS;
    queuedRegisterCount = Math.max(0, queuedRegisterCount - 1);
    if (requiredRegistrationCount > 0 && --requiredRegistrationCount == 0) {
      drainCount++;
      isDrainRequired = false;
    }
  }

  /** Returns the number of the drain after which the command is no longer queued. */
  synchronized long recordDeletionCommand(long epoch) {
    deletionEpoch = epoch;
    requiredRegistrationCount = queuedRegisterCount + 1;
    return drainCount + 1;
  }

  synchronized boolean hasDrained(long drainNumber) {
    return drainCount >= drainNumber;
  }

  /** Blocks every epoch until the drain with {@code drainNumber} has happened. */
  synchronized void requireDrain(long drainNumber) {
    isDrainRequired |= !hasDrained(drainNumber);
  }

  /**
   * Returns whether the node must not yet learn that this server is the active of {@code epoch}.
   */
  synchronized boolean blocksEpoch(long epoch) {
    return isDrainRequired || (epoch > deletionEpoch && requiredRegistrationCount > 0);
  }
}
