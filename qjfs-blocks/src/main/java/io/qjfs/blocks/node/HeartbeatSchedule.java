package io.qjfs.blocks.node;

import io.qjfs.blocks.config.BlockOptions;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Predicts a node's next heartbeat, also if its interval exceeds the configured one. Thread-safe.
 */
public final class HeartbeatSchedule {
  private static final long TOLERANCE_MILLIS = 1000;

  private final AtomicInteger queuedReportCount = new AtomicInteger();
  private long lastMillis = Long.MAX_VALUE;
  private long previousMillis = Long.MAX_VALUE;
  private volatile long deadlineMillis = -1;

  /** Records a heartbeat or a registration. */
  public synchronized void recordArrival(long timeMillis, BlockOptions options) {
    long observedMillis = Math.min(timeMillis - lastMillis, options.staleTimeoutMillis());
    previousMillis = lastMillis;
    lastMillis = timeMillis;
    deadlineMillis =
        timeMillis + Math.max(observedMillis, options.heartbeatIntervalMillis()) + TOLERANCE_MILLIS;
  }

  /** A DataNode sends no heartbeat while it waits for the reply to a report. */
  public void recordQueuedReport() {
    queuedReportCount.incrementAndGet();
  }

  public synchronized void recordFinishedReport(long timeMillis) {
    if (hasArrival()) {
      deadlineMillis = Math.max(deadlineMillis, timeMillis + TOLERANCE_MILLIS);
    }
    queuedReportCount.decrementAndGet();
  }

  /** Returns whether the last two arrivals are both later than {@code sinceMillis}. */
  public synchronized boolean hasIntervalSince(long sinceMillis) {
    return previousMillis != Long.MAX_VALUE && previousMillis > sinceMillis;
  }

  public boolean isOverdue(long timeMillis) {
    return queuedReportCount.get() == 0 && timeMillis > deadlineMillis;
  }

  boolean hasArrival() {
    return deadlineMillis >= 0;
  }

  public synchronized void clearArrivals() {
    previousMillis = Long.MAX_VALUE;
    lastMillis = Long.MAX_VALUE;
    deadlineMillis = -1;
  }
}
