package io.qjfs.blocks.report;

import java.util.concurrent.TimeUnit;

/**
 * Estimates how many cores background work can use without delaying requests. Idle time overstates
 * it, because a scheduler may leave CPUs unused while threads wait. So the estimate also falls
 * while over 3% of a timer's wake-ups are late. Not thread-safe. See journal/report-storm.md.
 */
public final class SpareCores {
  /** A saturated server still admits 3 billion replicas within 10 minutes. */
  static final double MIN_CORES = 0.5;

  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final double DECREASE_FACTOR = 0.85;
  private static final double INCREASE_FACTOR = 1.005;

  private final int processorCount;
  private double limitCores;
  private double idleCores;

  public SpareCores(int processorCount) {
    this.processorCount = processorCount;
    limitCores = processorCount;
    idleCores = processorCount;
  }

  public void setIdleCores(double idleCores) {
    this.idleCores = idleCores;
  }

  /** Takes one wake-up of a thread with the normal priority, and returns the new estimate. */
  public double recordWakeUp(long delayNanos) {
    limitCores =
        delayNanos > MAX_DELAY_NANOS
            ? Math.min(limitCores, idleCores) * DECREASE_FACTOR
            : limitCores * INCREASE_FACTOR;
    limitCores = Math.clamp(limitCores, MIN_CORES, processorCount);
    return Math.min(limitCores, idleCores);
  }
}
