package io.qjfs.namespace;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The states of unfinished subtree walks. Each execution of a call runs one slice and yields, and
 * the walk survives its client's RPC timeout and reconnection. Thread-safe.
 */
final class SuspendedWalks<K, S> {
  /**
   * Bounds the time for which a slice delays the other calls of its event loop. A file counts 1.
   */
  static final int WORK_PER_SLICE = 4096;

  /** Lets small walks finish while the table or the user's share of it is full. */
  private static final int WORK_WITHOUT_ADMISSION = 256;

  private static final int MAX_WALK_COUNT = 32;
  private static final int MAX_WALK_COUNT_PER_USER = 4;
  private static final long IDLE_MILLIS = 5000;

  /** Advances a walk. */
  @FunctionalInterface
  interface Slice<S> {
    /** Returns whether the call can reply. */
    boolean runSlice(S state, int workLimit);
  }

  /**
   * Whoever holds {@code lock} may advance {@code state}. It stays held once the walk has ended.
   */
  private record Walk<S>(S state, String user, Semaphore lock, AtomicLong lastSliceMillis) {}

  private final Map<K, Walk<S>> walks = new ConcurrentHashMap<>();

  /**
   * Continues the walk for {@code key}, or starts one from {@code initialState}. Returns its final
   * state.
   *
   * @throws NotReadyException if the walk needs another slice. No timeout applies.
   */
  S finishWalk(CallContext context, String user, K key, S initialState, Slice<S> slice)
      throws NotReadyException {
    long nowMillis = context.leaseTimers.getTimeMillis();
    Walk<S> walk = walks.get(key);
    if (walk == null) {
      boolean isAdmitted = hasCapacity(user);
      if (slice.runSlice(initialState, isAdmitted ? WORK_PER_SLICE : WORK_WITHOUT_ADMISSION)) {
        return initialState;
      }
      walk = new Walk<>(initialState, user, new Semaphore(1), new AtomicLong(nowMillis));
      throw new NotReadyException(isAdmitted && tryAddWalk(key, walk));
    }
    if (!walk.lock().tryAcquire()) {
      // An equal call is running a slice on another event loop.
      throw new NotReadyException(true);
    }
    walk.lastSliceMillis().set(nowMillis);
    if (slice.runSlice(walk.state(), WORK_PER_SLICE)) {
      walks.remove(key, walk);
      return walk.state();
    }
    walk.lock().release();
    throw new NotReadyException(true);
  }

  private boolean hasCapacity(String user) {
    return walks.size() < MAX_WALK_COUNT
        && walks.values().stream().filter(walk -> walk.user().equals(user)).count()
            < MAX_WALK_COUNT_PER_USER;
  }

  private synchronized boolean tryAddWalk(K key, Walk<S> walk) {
    return hasCapacity(walk.user()) && walks.putIfAbsent(key, walk) == null;
  }

  void removeIdleWalks(long nowMillis) {
    walks.values().removeIf(walk -> nowMillis - walk.lastSliceMillis().get() > IDLE_MILLIS);
  }
}
