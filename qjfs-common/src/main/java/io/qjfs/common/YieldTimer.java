package io.qjfs.common;

import java.util.function.LongSupplier;

/**
 * Decides when one background thread yields its CPU. Linux charges a yield like a whole time slice,
 * so at a fixed interval a saturated CPU would give the thread a tenth of its share. The interval
 * therefore grows with the duration of the last yield. Not thread-safe.
 */
final class YieldTimer {
  private static final long MIN_INTERVAL_NANOS = 100_000;
  private static final long MAX_INTERVAL_NANOS = 10_000_000;
  private static final int YIELD_DURATION_DIVISOR = 4;

  private final LongSupplier nanoClock;
  private final Runnable yieldAction;
  private long dueNanos;

  YieldTimer(LongSupplier nanoClock, Runnable yieldAction) {
    this.nanoClock = nanoClock;
    this.yieldAction = yieldAction;
    dueNanos = nanoClock.getAsLong();
  }

  void yieldIfDue() {
    long startNanos = nanoClock.getAsLong();
    if (startNanos - dueNanos >= 0) {
      yieldAction.run();
      long endNanos = nanoClock.getAsLong();
      long intervalNanos = (endNanos - startNanos) / YIELD_DURATION_DIVISOR;
      dueNanos = endNanos + Math.clamp(intervalNanos, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    }
  }
}
