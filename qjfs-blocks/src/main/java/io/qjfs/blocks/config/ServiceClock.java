package io.qjfs.blocks.config;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Time that advances only while the server runs, so that its own pause expires no timeout. */
public final class ServiceClock {
  private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long LONG_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LongSupplier nanoClock;
  private volatile long previousNanos;
  private volatile long resumeMillis;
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
    timeMillis = TimeUnit.NANOSECONDS.toMillis(serviceNanos);
    if (nowNanos - previousNanos > LONG_PAUSE_NANOS) {
      resumeMillis = timeMillis;
    }
    previousNanos = nowNanos;
  }

  /**
   * Returns the time at which the last long pause ended, 0 if there was none, or {@link
   * Long#MAX_VALUE} if the clock has not advanced since one.
   */
  public long getResumeMillis() {
    return nanoClock.getAsLong() - previousNanos > LONG_PAUSE_NANOS ? Long.MAX_VALUE : resumeMillis;
  }

  public long getTimeMillis() {
    return timeMillis;
  }
}
