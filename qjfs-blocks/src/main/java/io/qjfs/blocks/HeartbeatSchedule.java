package io.qjfs.blocks;

/**
 * Predicts a node's next heartbeat, also if its interval exceeds the configured one. Thread-safe.
 */
final class HeartbeatSchedule {
  private static final long TOLERANCE_MILLIS = 1000;

  private long lastMillis = Long.MAX_VALUE;
  private long previousMillis = Long.MAX_VALUE;
  private volatile long deadlineMillis;

  /** Records a heartbeat or a registration. */
  synchronized void recordArrival(long timeMillis, BlockOptions options) {
    long observedMillis = Math.min(timeMillis - lastMillis, options.staleTimeoutMillis());
    previousMillis = lastMillis;
    lastMillis = timeMillis;
    deadlineMillis =
        timeMillis + Math.max(observedMillis, options.heartbeatIntervalMillis()) + TOLERANCE_MILLIS;
  }

  /** Returns whether the last two arrivals are both later than {@code sinceMillis}. */
  synchronized boolean hasIntervalSince(long sinceMillis) {
    return previousMillis != Long.MAX_VALUE && previousMillis > sinceMillis;
  }

  boolean isOverdue(long timeMillis) {
    return timeMillis > deadlineMillis;
  }
}
