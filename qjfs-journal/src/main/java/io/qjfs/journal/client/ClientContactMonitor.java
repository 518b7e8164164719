package io.qjfs.journal.client;

import io.qjfs.journal.io.TickClock;
import java.time.Duration;

/** Detects an active that reaches the journal servers but that no client can reach. */
final class ClientContactMonitor {
  private static final int MAX_BACKOFF_SHIFT = 6;

  private final TickClock clock;
  private final long timeoutNanos;
  private final long retryGraceNanos;
  private long contactNanos;
  private long noPeerRetriesNanos;
  private long retriedCallNanos;
  private int backoffShift;

  ClientContactMonitor(TickClock clock, Duration timeout, long retryGraceNanos) {
    this.clock = clock;
    this.timeoutNanos = timeout.toNanos();
    this.retryGraceNanos = retryGraceNanos;
    this.retriedCallNanos = -timeoutNanos;
  }

  void reportClientContact() {
    restartTimeout();
    backoffShift = 0;
  }

  void restartTimeout() {
    contactNanos = clock.getNanos();
  }

  /**
   * Called at each tick of the active. An active is idle if its clients read from the standbys, so
   * a retried call gets a grace period to reach it.
   */
  boolean pollTimeout(boolean hasPeerRetries) {
    if (!hasPeerRetries) {
      noPeerRetriesNanos = clock.getNanos();
    }
    return clock.hasElapsed(contactNanos, timeoutNanos << backoffShift)
        && clock.hasElapsed(noPeerRetriesNanos, retryGraceNanos);
  }

  /** Doubles the timeout until a client reaches this server as the active. */
  void backOff() {
    backoffShift = Math.min(backoffShift + 1, MAX_BACKOFF_SHIFT);
  }

  void reportRetriedCalls() {
    retriedCallNanos = clock.getNanos();
  }

  /** Expires before the active's timeout, so a call that went on to reach it causes no handover. */
  boolean hasRetriedCalls() {
    return !clock.hasElapsed(retriedCallNanos, timeoutNanos / 2);
  }
}
