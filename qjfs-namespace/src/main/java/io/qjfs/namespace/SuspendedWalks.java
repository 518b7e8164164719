package io.qjfs.namespace;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The states of unfinished subtree walks. Each execution of a call runs one slice and yields, and
 * the walk survives its client's RPC timeout and reconnection. Thread-safe.
 */
final class SuspendedWalks<K, S> {
  /**
   * Bounds the time for which a slice delays the other calls of its event loop. A file counts 1.
   */
  static final int WORK_PER_SLICE = 4096;

  /** Lets small walks finish while the table is full. */
  private static final int WORK_WITHOUT_ADMISSION = 256;

  private static final int MAX_WALK_COUNT = 32;
  private static final long IDLE_MILLIS = 5000;

  /** Advances a walk. */
  @FunctionalInterface
  interface Slice<S> {
    /** Returns whether the call can reply. */
    boolean runSlice(S state, int workLimit);
  }

  private record Suspension<S>(S state, long sliceCount, long timeMillis) {}

  private final Map<K, Suspension<S>> suspensions = new ConcurrentHashMap<>();

  /**
   * Continues the walk for {@code key}, or starts one from {@code initialState}. Returns its final
   * state.
   *
   * @throws NotReadyException if the walk needs another slice. No timeout applies.
   */
  S finishWalk(CallContext context, K key, S initialState, Slice<S> slice)
      throws NotReadyException {
    Suspension<S> suspension = suspensions.remove(key);
    S state = suspension == null ? initialState : suspension.state();
    boolean isAdmitted = suspension != null || suspensions.size() < MAX_WALK_COUNT;
    if (slice.runSlice(state, isAdmitted ? WORK_PER_SLICE : WORK_WITHOUT_ADMISSION)) {
      return state;
    }
    if (isAdmitted) {
      long sliceCount = suspension == null ? 1 : suspension.sliceCount() + 1;
      // An equal call on another event loop may be further ahead.
      suspensions.merge(
          key,
          new Suspension<>(state, sliceCount, context.leaseTimers.getTimeMillis()),
          (stored, own) -> stored.sliceCount() > own.sliceCount() ? stored : own);
    }
    throw new NotReadyException(isAdmitted);
  }

  void removeIdleWalks(long nowMillis) {
    suspensions.values().removeIf(entry -> nowMillis - entry.timeMillis() > IDLE_MILLIS);
  }
}
