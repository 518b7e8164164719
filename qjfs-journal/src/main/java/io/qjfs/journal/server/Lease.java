package io.qjfs.journal.server;

import io.qjfs.journal.io.TickClock;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Keeps other candidates away from a live writer. It affects availability, never safety. */
final class Lease {
  private final TickClock clock;
  private final Duration timeout;
  private @Nullable String holderId;
  private long renewedNanos;

  Lease(TickClock clock, Duration timeout) {
    this.clock = clock;
    this.timeout = timeout;
    this.renewedNanos = clock.getNanos();
  }

  /** Grants or renews the lease. */
  void grantTo(String clientId) {
    holderId = clientId;
    renewedNanos = clock.getNanos();
  }

  void release() {
    holderId = null;
  }

  boolean isExpired() {
    return holderId != null && clock.hasElapsed(renewedNanos, timeout);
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
