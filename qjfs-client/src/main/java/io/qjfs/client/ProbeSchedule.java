package io.qjfs.client;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the probes for one silent server. A server that answers late is overloaded rather than
 * lost, and the probes of all its clients would then load the standby. Not thread-safe.
 */
final class ProbeSchedule {
  private static final long FIRST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** The time without a late reply after which every check may probe again. */
  private static final long RESET_NANOS = TimeUnit.SECONDS.toNanos(2);

  private long intervalNanos;
  private long lateReplyNanos;
  private long probeNanos;

  ProbeSchedule(long nowNanos) {
    lateReplyNanos = nowNanos;
    probeNanos = nowNanos;
  }

  void recordLateReply(long nowNanos) {
    intervalNanos = Math.min(MAX_INTERVAL_NANOS, Math.max(FIRST_INTERVAL_NANOS, 2 * intervalNanos));
    lateReplyNanos = nowNanos;
  }

  /** Returns whether a probe is due, and if so counts it as sent. */
  boolean pollProbe(long nowNanos) {
    boolean isDue = nowNanos - probeNanos >= intervalNanos;
    if (isDue) {
      probeNanos = nowNanos;
    }
    return isDue;
  }

  boolean hasExpired(long nowNanos) {
    return nowNanos - lateReplyNanos >= RESET_NANOS;
  }
}
