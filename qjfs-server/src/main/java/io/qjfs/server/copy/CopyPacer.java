package io.qjfs.server.copy;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.function.LongSupplier;

/**
 * Slows one transfer down while the source's clients wait longer than before it. They share its
 * network queues and processors. Thread-safe. See journal/copy-pacing.md.
 */
final class CopyPacer {
  /** A lower p99 never slows a transfer. */
  private static final long MIN_LATENCY_LIMIT_MICROS = 10_000;

  /** A higher p99 always does, because the value before it may include a takeover. */
  private static final long MAX_LATENCY_LIMIT_MICROS = 50_000;

  private static final int LATENCY_LIMIT_FACTOR = 2;

  /** The latency may have another cause, and the cluster lacks a standby until the copy ends. */
  private static final double MIN_RATE_FRACTION = 2.0 / 3;

  /** Bounds the effect of a measurement on starved processors. */
  private static final double MIN_BYTES_PER_SECOND = 16e6;

  private static final double RATE_INCREASE_FACTOR = 1.03;

  /** A rate of this multiple shows that the capacity was underestimated. */
  private static final double CAPACITY_MARGIN = 1.2;

  /** The interval at which the latency is measured. */
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  /** A whole chunk would occupy a slow link for tens of milliseconds. */
  private static final int SLICE_BYTES = 64 << 10;

  /** Lets the threads make up for a late wake-up. */
  private static final long MAX_CREDIT_NANOS = 1_000_000;

  private final LongSupplier p99Micros;
  private final LongSupplier nanoClock;
  private final long latencyLimitMicros;
  private final LinkMeter link;
  private double bytesPerSecond = Double.POSITIVE_INFINITY;

  /** The highest rate when the latency last exceeded its limit. */
  private double capacityBytesPerSecond;

  private int slowIntervalCount;
  private long adjustmentNanos;
  private long nextSendNanos;

  /** {@code p99Micros} returns the latency of the source's calls in the last second. */
  CopyPacer(LongSupplier p99Micros, LongSupplier nanoClock) {
    this.p99Micros = p99Micros;
    this.nanoClock = nanoClock;
    latencyLimitMicros =
        Math.clamp(
            LATENCY_LIMIT_FACTOR * p99Micros.getAsLong(),
            MIN_LATENCY_LIMIT_MICROS,
            MAX_LATENCY_LIMIT_MICROS);
    link = new LinkMeter(nanoClock);
    adjustmentNanos = nanoClock.getAsLong();
    nextSendNanos = adjustmentNanos;
  }

  OutputStream paceStream(OutputStream output) {
    return new FilterOutputStream(output) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int start = 0; start < length; start += SLICE_BYTES) {
          int sizeBytes = Math.min(SLICE_BYTES, length - start);
          try {
            NANOSECONDS.sleep(reserveBytes(sizeBytes));
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The copy was interrupted");
          }
          out.write(bytes, offset + start, sizeBytes);
        }
      }
    };
  }

  /** Returns the nanoseconds that the caller must wait before it sends {@code sizeBytes}. */
  synchronized long reserveBytes(int sizeBytes) {
    long nowNanos = nanoClock.getAsLong();
    link.addReceivedBytes(sizeBytes);
    if (nowNanos - adjustmentNanos >= INTERVAL_NANOS) {
      adjustmentNanos = nowNanos;
      bytesPerSecond = p99Micros.getAsLong() > latencyLimitMicros ? lowerRate() : raiseRate();
    }
    long delayNanos = Math.max(-MAX_CREDIT_NANOS, nextSendNanos - nowNanos);
    nextSendNanos = nowNanos + delayNanos + (long) (sizeBytes * 1e9 / bytesPerSecond);
    return Math.max(0, delayNanos);
  }

  /**
   * The highest rate may be that of cold code, and a paced transfer cannot measure a higher one. So
   * while pacing does not help, ever rarer intervals run unpaced.
   */
  private double lowerRate() {
    if (link.getBytesPerSecond() > CAPACITY_MARGIN * capacityBytesPerSecond) {
      slowIntervalCount = 0;
    }
    capacityBytesPerSecond = link.getBytesPerSecond();
    slowIntervalCount++;
    return slowIntervalCount > 2 && Integer.bitCount(slowIntervalCount - 1) == 1
        ? Double.POSITIVE_INFINITY
        : Math.max(MIN_BYTES_PER_SECOND, MIN_RATE_FRACTION * capacityBytesPerSecond);
  }

  private double raiseRate() {
    slowIntervalCount = 0;
    return bytesPerSecond
        * (bytesPerSecond > CAPACITY_MARGIN * capacityBytesPerSecond ? 2 : RATE_INCREASE_FACTOR);
  }
}
