package io.qjfs.common.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The state that an event loop's thread shares with {@link CpuPlacement}. */
public final class LoopThread {
  /** What a loop does when it has no work. */
  public enum IdleAction {
    SLEEP,
    /** The loop has a CPU to itself. */
    POLL,
    /** The loop shares a CPU with its partner only. */
    POLL_AND_YIELD
  }

  // The unused elements keep other objects out of the cache line of the counters.
  private static final int WORK_NANOS_INDEX = 8;
  private static final int POLL_COUNT_INDEX = 9;

  final int groupIndex;
  final int groupSize;
  final BooleanSupplier mayPoll;

  /** The first loop of this loop's subgroup, which may be this loop. */
  final LoopThread subgroupLeader;

  /** Whether a backlog moves the loop to the unreserved CPUs instead of pausing placement. */
  volatile boolean maySpill;

  private final AtomicLongArray counters = new AtomicLongArray(2 * POLL_COUNT_INDEX);
  private volatile IdleAction idleAction = IdleAction.SLEEP;
  private long lastPollCount;
  private int slowTickCount;

  private LoopThread(
      int groupIndex, int groupSize, BooleanSupplier mayPoll, @Nullable LoopThread partner) {
    this.groupIndex = groupIndex;
    this.groupSize = groupSize;
    this.mayPoll = mayPoll;
    subgroupLeader = partner == null ? this : partner.subgroupLeader;
  }

  /**
   * Describes loops with similar loads, of which {@code subgroupSize} can share a CPU. They reserve
   * CPUs only while {@code mayPoll} holds.
   */
  public static List<LoopThread> createGroup(int size, int subgroupSize, BooleanSupplier mayPoll) {
    BooleanSupplier condition = CpuPlacement.BACKGROUND_SCOPE.isBound() ? () -> false : mayPoll;
    List<LoopThread> loops = new ArrayList<>();
    for (int index = 0; index < size; index++) {
      loops.add(
          new LoopThread(
              index, size, condition, index % subgroupSize == 0 ? null : loops.getLast()));
    }
    return loops;
  }

  /** For a loop on which no read waits, and whose load has frequent bursts. */
  public void enableSpilling() {
    maySpill = true;
  }

  public IdleAction getIdleAction() {
    return idleAction;
  }

  /**
   * Adds the duration of an iteration that had work. The loop's thread calls this while it polls.
   */
  public void addWorkNanos(long nanos) {
    counters.setOpaque(WORK_NANOS_INDEX, counters.getPlain(WORK_NANOS_INDEX) + nanos);
  }

  /** Counts one poll of the sockets. The loop's thread calls this while it polls. */
  public void recordPoll() {
    counters.setOpaque(POLL_COUNT_INDEX, counters.getPlain(POLL_COUNT_INDEX) + 1);
  }

  long getWorkNanos() {
    return counters.getOpaque(WORK_NANOS_INDEX);
  }

  /** Ends a tick. Returns the number of consecutive ticks with fewer than minPollCount polls. */
  int countSlowTicks(int minPollCount) {
    long pollCount = counters.getOpaque(POLL_COUNT_INDEX);
    boolean wasSlow = idleAction != IdleAction.SLEEP && pollCount - lastPollCount < minPollCount;
    lastPollCount = pollCount;
    slowTickCount = wasSlow ? slowTickCount + 1 : 0;
    return slowTickCount;
  }

  void setIdleAction(IdleAction action) {
    idleAction = action;
  }
}
