package io.qjfs.server.copy;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Estimates a link's capacity as the highest rate so far. Lower rates may be due to cold code or
 * busy processors. Thread-safe.
 */
final class LinkMeter {
  private static final long MIN_MEASUREMENT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final LongSupplier nanoClock;
  private final long startNanos;
  private long intervalStartNanos;
  private long intervalStartBytes;
  private long receivedBytes;
  private double maxBytesPerSecond = 1;

  LinkMeter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    startNanos = nanoClock.getAsLong();
    intervalStartNanos = startNanos;
  }

  synchronized void addReceivedBytes(int sizeBytes) {
    receivedBytes += sizeBytes;
    long elapsedNanos = nanoClock.getAsLong() - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      maxBytesPerSecond =
          Math.max(maxBytesPerSecond, (receivedBytes - intervalStartBytes) * 1e9 / elapsedNanos);
      intervalStartNanos += elapsedNanos;
      intervalStartBytes = receivedBytes;
    }
  }

  synchronized long getReceivedBytes() {
    return receivedBytes;
  }

  /** Returns infinity during the first second. */
  synchronized double getBytesPerSecond() {
    return nanoClock.getAsLong() - startNanos < MIN_MEASUREMENT_NANOS
        ? Double.POSITIVE_INFINITY
        : maxBytesPerSecond;
  }
}
