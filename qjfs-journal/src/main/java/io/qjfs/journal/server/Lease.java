package io.qjfs.journal.server;

import io.qjfs.journal.io.TickClock;
import org.jspecify.annotations.Nullable;

/** Keeps other candidates away from a live writer. It affects availability, never safety. */
final class Lease {
  private final TickClock clock;
  private long timeoutNanos;
  private @Nullable String holderId;
  private long renewedNanos;

  Lease(TickClock clock) {
    this.clock = clock;
    this.renewedNanos = clock.getNanos();
  }

  /** Grants or renews the lease. */
  void grantTo(String clientId, long leaseTimeoutNanos) {
    timeoutNanos = leaseTimeoutNanos;
    holderId = clientId;
    renewedNanos = clock.getNanos();
  }

  void release() {
    holderId = null;
  }

  boolean isExpired() {
    return holderId != null && clock.hasElapsed(renewedNanos, timeoutNanos);
  }

  boolean isAvailableTo(String clientId) {
    return holderId == null || holderId.equals(clientId);
  }

  @Nullable String getHolderId() {
    return holderId;
  }

  long getSilenceNanos() {
    return clock.getNanos() - renewedNanos;
  }
}
