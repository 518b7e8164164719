package io.qjfs.common.placement;

import java.util.Collection;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when placement is paused. A burst needs every CPU within milliseconds, long before {@link
 * PlacementPolicy} could measure it. A process pauses all processes of its machine by holding the
 * pause lock. Only {@link #requestPause} is thread-safe.
 */
final class PauseControl {
  private static final Logger LOG = LoggerFactory.getLogger(CpuPlacement.class);
  static final long TICK_NANOS = 4_000_000;
  static final long MIN_PAUSE_NANOS = 40_000_000;
  static final long MAX_PAUSE_NANOS = 2_000_000_000;

  /** A loop that polls less often has long iterations, or has lost its CPU to another thread. */
  static final int MIN_POLLS_PER_TICK = 6;

  /** Counted in ticks, not in time, so that a safepoint or a stopped machine is no backlog. */
  static final int BACKLOG_TICK_LIMIT = 3;

  /** A backlog this soon after a pause makes the next pause BACKOFF_FACTOR times as long. */
  private static final long BACKOFF_WINDOW_NANOS = 1_000_000_000;

  private static final int BACKOFF_FACTOR = 4;

  private final CpuSystem system;
  private final AtomicBoolean isRequested = new AtomicBoolean();
  private long pauseNanos;
  private long pauseEndNanos;
  private boolean holdsLock;

  PauseControl(CpuSystem system, long nowNanos) {
    this.system = system;
    pauseEndNanos = nowNanos;
  }

  /** Makes the next tick start a pause of MAX_PAUSE_NANOS. */
  void requestPause() {
    isRequested.set(true);
  }

  /** Returns whether placement is paused until the next tick. */
  boolean runTick(Collection<LoopThread> loops, long nowNanos) {
    boolean hasBacklog = false;
    for (LoopThread loop : loops) {
      if (!loop.maySpill && loop.countSlowTicks(MIN_POLLS_PER_TICK) >= BACKLOG_TICK_LIMIT) {
        LOG.debug("Backlog: groupSize={}, groupIndex={}", loop.groupSize, loop.groupIndex);
        hasBacklog = true;
      }
    }
    if (isRequested.getAndSet(false)) {
      startPause(MAX_PAUSE_NANOS, nowNanos);
    } else if (hasBacklog) {
      // The longest pause ends the series, because new reservations can cause one backlog.
      boolean isRepeated =
          pauseNanos < MAX_PAUSE_NANOS && nowNanos - pauseEndNanos < BACKOFF_WINDOW_NANOS;
      startPause(isRepeated ? pauseNanos * BACKOFF_FACTOR : MIN_PAUSE_NANOS, nowNanos);
    }
    if (nowNanos - pauseEndNanos < 0) {
      holdsLock = holdsLock || system.tryLock(CpuSystem.PAUSE_LOCK_ID);
      return true;
    }
    if (holdsLock) {
      holdsLock = false;
      system.unlock(CpuSystem.PAUSE_LOCK_ID);
    }
    return system.isLocked(CpuSystem.PAUSE_LOCK_ID);
  }

  private void startPause(long durationNanos, long nowNanos) {
    pauseNanos = Math.clamp(durationNanos, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS);
    pauseEndNanos = nowNanos + pauseNanos;
  }
}
