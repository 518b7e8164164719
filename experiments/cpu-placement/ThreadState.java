package io.qjfs.common.placement;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** What {@link PlacementPolicy} knows of one thread. */
final class ThreadState {
  static final int NO_CPU = -1;

  /** Load of a polling loop, relative to that of a loop that sleeps between the same calls. */
  private static final double POLLING_LOAD_FACTOR = 0.7;

  static final int SPILL_TICK_COUNT = 50;
  private static final int SLOW_TICK_LIMIT = 2;

  final int threadId;
  @Nullable LoopThread loop;
  @Nullable BitSet affinity;
  int reservedCpu = NO_CPU;
  boolean sharesCpu;
  boolean isAuxiliary;

  /** Work of the last period, in CPUs. Polling, sleeping and waking do not count. */
  double load;

  /** Share of the last period that the thread spent in a run queue, not counting its partner. */
  double waitingShare;

  private CpuSystem.ThreadTimes times = new CpuSystem.ThreadTimes(0, 0);
  private long workNanos;
  private int periodCount;
  private int remainingSpillTicks;
  private boolean hasSpilledInPeriod;

  ThreadState(int threadId) {
    this.threadId = threadId;
  }

  boolean hasReservedCpu() {
    return reservedCpu != NO_CPU;
  }

  /** A spilled loop keeps its reservation, but does not poll and also uses unreserved CPUs. */
  boolean isSpilled() {
    return remainingSpillTicks > 0;
  }

  /** Ends a tick. Returns whether {@link #isSpilled} has changed. */
  boolean updateSpilling() {
    boolean wasSpilled = isSpilled();
    if (loop != null && loop.maySpill) {
      boolean hasBacklog = loop.countSlowTicks(PauseControl.MIN_POLLS_PER_TICK) >= SLOW_TICK_LIMIT;
      remainingSpillTicks = hasBacklog ? SPILL_TICK_COUNT : Math.max(0, remainingSpillTicks - 1);
    }
    hasSpilledInPeriod |= isSpilled();
    return isSpilled() != wasSpilled;
  }

  boolean mayPoll() {
    return loop != null && loop.mayPoll.getAsBoolean();
  }

  void measurePeriod(CpuSystem system, long periodNanos) {
    // A thread sets its name and its policy only after it has started.
    if (periodCount < 2) {
      periodCount++;
      isAuxiliary = system.isAuxiliaryThread(threadId);
    }
    if (loop == null) {
      return;
    }
    CpuSystem.ThreadTimes startTimes = times;
    long startWorkNanos = workNanos;
    times = system.getThreadTimes(threadId);
    workNanos = loop.getWorkNanos();
    if (hasSpilledInPeriod) {
      // Neither counter covers the whole period, so the previous load remains.
      hasSpilledInPeriod = isSpilled();
      waitingShare = 0;
      return;
    }
    double busyNanos =
        hasReservedCpu()
            ? (double) (workNanos - startWorkNanos)
            : POLLING_LOAD_FACTOR * (times.runningNanos() - startTimes.runningNanos());
    load = busyNanos / periodNanos;
    waitingShare =
        (double) (times.waitingNanos() - startTimes.waitingNanos()) / periodNanos
            - (sharesCpu ? 0.5 : 0);
  }
}
