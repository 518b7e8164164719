package io.qjfs.blocks.config;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Time that advances only while the server runs, so that its own pause expires no timeout. */
public final class ServiceClock {
  private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final LongSupplier nanoClock;
  private long previousNanos;
  private long serviceNanos;
  private volatile long timeMillis;

  public ServiceClock(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    previousNanos = nanoClock.getAsLong();
  }

  /** Maintenance thread only. */
  public void advanceTime() {
    long nowNanos = nanoClock.getAsLong();
    serviceNanos += Math.clamp(nowNanos - previousNanos, 0, MAX_STEP_NANOS);
    previousNanos = nowNanos;
    timeMillis = TimeUnit.NANOSECONDS.toMillis(serviceNanos);
  }

  public long getTimeMillis() {
    return timeMillis;
  }
}
