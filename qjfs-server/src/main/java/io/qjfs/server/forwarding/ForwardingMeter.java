package io.qjfs.server.forwarding;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.qjfs.server.failover.FailoverMonitor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures the calls that a standby serves for clients that cannot reach the active. An overloaded
 * active also makes calls return, but it refuses some, and then the rate counts as 0.
 */
final class ForwardingMeter {
  private static final int SAMPLES_PER_SECOND =
      (int) (SECONDS.toNanos(1) / FailoverMonitor.PERIOD_NANOS);
  private static final int WINDOW_SAMPLE_COUNT = 4;

  private final LongAdder servedCount = new LongAdder();
  private final AtomicBoolean hasRefusal = new AtomicBoolean();
  private final long[] totals = new long[WINDOW_SAMPLE_COUNT];
  private int oldestIndex;
  private int suppressedSampleCount;

  /** Callable from any thread. */
  void recordServedCall() {
    servedCount.increment();
  }

  /** Callable from any thread. */
  void recordRefusal() {
    hasRefusal.set(true);
  }

  /** Returns calls per second. One thread calls it every {@link FailoverMonitor#PERIOD_NANOS}. */
  long sampleRate() {
    long total = servedCount.sum();
    long windowCount = total - totals[oldestIndex];
    totals[oldestIndex] = total;
    oldestIndex = (oldestIndex + 1) % WINDOW_SAMPLE_COUNT;
    suppressedSampleCount =
        hasRefusal.getAndSet(false) ? SAMPLES_PER_SECOND : Math.max(0, suppressedSampleCount - 1);
    return suppressedSampleCount > 0 ? 0 : windowCount * SAMPLES_PER_SECOND / WINDOW_SAMPLE_COUNT;
  }
}
