package io.qjfs.bench.driver;

import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** The longest latency of the calls that were due in each 10 ms interval. Not thread-safe. */
public final class LatencyTimeline {
  public static final long INTERVAL_NANOS = 10_000_000;

  /** Service is normal while no call takes longer. */
  private static final long NORMAL_LATENCY_MICROS = 100_000;

  private long firstInterval = Math.floorDiv(System.nanoTime(), INTERVAL_NANOS);
  private long[] latencyMicros = new long[256];
  private int intervalCount;

  public void recordLatency(long dueNanos, long micros) {
    int index = (int) (Math.floorDiv(dueNanos, INTERVAL_NANOS) - firstInterval);
    if (index < 0) {
      prependIntervals(-index);
      index = 0;
    }
    if (index >= latencyMicros.length) {
      latencyMicros = Arrays.copyOf(latencyMicros, 2 * index);
    }
    latencyMicros[index] = Math.max(latencyMicros[index], micros);
    intervalCount = Math.max(intervalCount, index + 1);
  }

  private void prependIntervals(int count) {
    long[] extended = new long[latencyMicros.length + count];
    System.arraycopy(latencyMicros, 0, extended, count, intervalCount);
    latencyMicros = extended;
    firstInterval -= count;
    intervalCount += count;
  }

  void addTimeline(LatencyTimeline other) {
    for (int index = 0; index < other.intervalCount; index++) {
      recordLatency(other.getStartNanos(index), other.latencyMicros[index]);
    }
  }

  /** Returns the longest latency in the intervals whose start time satisfies {@code filter}. */
  public double getMaximumMillis(LongPredicate filter) {
    return IntStream.range(0, intervalCount)
            .filter(index -> filter.test(getStartNanos(index)))
            .mapToLong(index -> latencyMicros[index])
            .max()
            .orElse(0)
        / 1e3;
  }

  /**
   * Returns the time from {@code originNanos} until the reply to the last call of more than 100 ms,
   * in the intervals whose start time satisfies {@code filter}, or 0 if none ended later.
   */
  public double getNormalServiceMillis(long originNanos, LongPredicate filter) {
    return IntStream.range(0, intervalCount)
            .filter(index -> latencyMicros[index] > NORMAL_LATENCY_MICROS)
            .filter(index -> filter.test(getStartNanos(index)))
            .mapToLong(index -> getStartNanos(index) - originNanos + 1000 * latencyMicros[index])
            .reduce(0, Math::max)
        / 1e6;
  }

  public int getIntervalCount() {
    return intervalCount;
  }

  /** Returns the {@link System#nanoTime} at which an interval starts. */
  public long getStartNanos(int index) {
    return (firstInterval + index) * INTERVAL_NANOS;
  }

  /** Returns 0 for an interval without calls. */
  public long getLatencyMicros(int index) {
    return latencyMicros[index];
  }
}
