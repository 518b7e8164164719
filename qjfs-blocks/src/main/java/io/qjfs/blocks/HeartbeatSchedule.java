package io.qjfs.blocks;

/**
 * Predicts a node's next heartbeat, also if its interval exceeds the configured one. Thread-safe.
 */
final class HeartbeatSchedule {
  private static final long TOLERANCE_MILLIS = 1000;

  private long lastMillis = Long.MAX_VALUE;
  private volatile long deadlineMillis;

  /** Records a heartbeat or a registration. */
  synchronized void recordArrival(long timeMillis, BlockOptions options) {
    long observedMillis = Math.min(timeMillis - lastMillis, options.staleTimeoutMillis());
    lastMillis = timeMillis;
    deadlineMillis =
        timeMillis + Math.max(observedMillis, options.heartbeatIntervalMillis()) + TOLERANCE_MILLIS;
  }

  boolean isOverdue(long timeMillis) {
    return timeMillis > deadlineMillis;
  }
}
