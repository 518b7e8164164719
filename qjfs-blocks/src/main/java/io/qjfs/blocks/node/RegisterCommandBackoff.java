package io.qjfs.blocks.node;

/**
 * Limits the register commands sent to one node. Each one that accumulates in a stalled command
 * queue later causes a full report. Thread-safe.
 */
public final class RegisterCommandBackoff {
  private static final int MIN_RESEND_HEARTBEATS = 2;
  private static final int MAX_RESEND_HEARTBEATS = 64;

  private int heartbeatsUntilResend;
  private int resendHeartbeats = MIN_RESEND_HEARTBEATS;

  /** Records a register command. Returns false if the previous one is too recent. */
  public synchronized boolean trySendCommand() {
    if (heartbeatsUntilResend-- > 0) {
      return false;
    }
    heartbeatsUntilResend = resendHeartbeats;
    resendHeartbeats = Math.min(2 * resendHeartbeats, MAX_RESEND_HEARTBEATS);
    return true;
  }

  synchronized void recordRegistration() {
    heartbeatsUntilResend = 0;
    resendHeartbeats = MIN_RESEND_HEARTBEATS;
  }
}
