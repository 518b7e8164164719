package io.qjfs.server.report;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Measures the time for which this server sees no lease holder. Not thread-safe. */
final class OutageObserver {
  /**
   * A time without service.
   *
   * @param lastServiceMillis when this server last saw a lease holder, or 0 if it never has
   * @param isStartObserved false if the time began before this server had loaded its namespace
   * @param noQuorumReason the first reason for which the journal servers allowed no claim, or null
   */
  record Outage(
      long startMillis,
      long lastServiceMillis,
      boolean isStartObserved,
      @Nullable String noQuorumReason) {}

  /** A server that starts or steps down needs a moment to connect to the journal servers. */
  private static final long MIN_NO_QUORUM_MILLIS = 1000;

  private long lastServiceMillis;
  private boolean sawService;
  private @Nullable Outage outage;

  OutageObserver(long lastServiceMillis) {
    this.lastServiceMillis = lastServiceMillis;
  }

  void recordService(long timeMillis) {
    lastServiceMillis = timeMillis;
    sawService = true;
    outage = null;
  }

  /** Call it while this server has no connection to the journal, because it is loading. */
  void recordGap() {
    sawService = false;
  }

  /** Returns the current outage. */
  Outage recordOutage(long timeMillis, @Nullable String noQuorumReason) {
    Outage current =
        Objects.requireNonNullElse(
            outage, new Outage(timeMillis, lastServiceMillis, sawService, null));
    if (current.noQuorumReason() == null
        && timeMillis - current.startMillis() >= MIN_NO_QUORUM_MILLIS) {
      current =
          new Outage(
              current.startMillis(), lastServiceMillis, current.isStartObserved(), noQuorumReason);
    }
    outage = current;
    return current;
  }
}
