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

  /** Keeps other objects out of the cache line of the counter. */
  private static final int COUNTER_INDEX = 8;

  final int groupIndex;
  final int groupSize;
  final BooleanSupplier mayPoll;

  /** The first loop of this loop's pair, which may be this loop. */
  final LoopThread pairLeader;

  private final AtomicLongArray workNanos = new AtomicLongArray(2 * COUNTER_INDEX);
  private volatile IdleAction idleAction = IdleAction.SLEEP;

  private LoopThread(
      int groupIndex, int groupSize, BooleanSupplier mayPoll, @Nullable LoopThread partner) {
    this.groupIndex = groupIndex;
    this.groupSize = groupSize;
    this.mayPoll = mayPoll;
    pairLeader = partner == null ? this : partner;
  }

  /** Describes loops with similar loads. They reserve CPUs only while {@code mayPoll} holds. */
  public static List<LoopThread> createGroup(int size, BooleanSupplier mayPoll) {
    BooleanSupplier condition = CpuPlacement.BACKGROUND_SCOPE.isBound() ? () -> false : mayPoll;
    List<LoopThread> loops = new ArrayList<>();
    for (int index = 0; index < size; index++) {
      loops.add(new LoopThread(index, size, condition, index % 2 == 0 ? null : loops.getLast()));
    }
    return loops;
  }

  public IdleAction getIdleAction() {
    return idleAction;
  }

  /**
   * Adds the duration of an iteration that had work. The loop's thread calls this while it polls.
   */
  public void addWorkNanos(long nanos) {
    workNanos.setOpaque(COUNTER_INDEX, workNanos.getPlain(COUNTER_INDEX) + nanos);
  }

  long getWorkNanos() {
    return workNanos.getOpaque(COUNTER_INDEX);
  }

  void setIdleAction(IdleAction action) {
    idleAction = action;
  }
}
