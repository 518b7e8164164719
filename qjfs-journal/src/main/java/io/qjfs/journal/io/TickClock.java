package io.qjfs.journal.io;

import java.time.Duration;

/**
 * Periodic timer, and a clock that excludes the pauses of its own thread: each tick advances it by
 * at most two periods. A process that wakes from a pause therefore reads its sockets before it
 * declares any peer silent.
 */
public final class TickClock {
  private final Scheduler scheduler;
  private final long tickNanos;
  private long runningNanos;

  public TickClock(Scheduler scheduler, long tickNanos) {
    this.scheduler = scheduler;
    this.tickNanos = tickNanos;
  }

  /** Runs {@code tickHandler} once per period, for as long as the scheduler runs. */
  public void startTicks(Runnable tickHandler) {
    long scheduledNanos = scheduler.getTimeNanos();
    scheduler.schedule(
        tickNanos,
        () -> {
          runningNanos += Math.clamp(scheduler.getTimeNanos() - scheduledNanos, 0, 2 * tickNanos);
          startTicks(tickHandler);
          tickHandler.run();
        });
  }

  /** Returns the running time at the latest tick. */
  public long getNanos() {
    return runningNanos;
  }

  /** Returns whether {@code timeoutNanos} of running time have passed since {@code startNanos}. */
  public boolean hasElapsed(long startNanos, long timeoutNanos) {
    return runningNanos - startNanos >= timeoutNanos;
  }

  /** Returns whether {@code timeout} of running time has passed since {@code startNanos}. */
  public boolean hasElapsed(long startNanos, Duration timeout) {
    return hasElapsed(startNanos, timeout.toNanos());
  }
}
