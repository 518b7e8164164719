package io.qjfs.namespace.subtree;

import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.NotReadyException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The states of unfinished subtree walks. Each execution of a call runs one slice and yields, and
 * the walk survives its client's RPC timeout and reconnection. Thread-safe.
 */
public final class SuspendedWalks<K, S> implements BackgroundTask {
  /**
   * Bounds the time for which a slice delays the other calls of its event loop. A file counts 1.
   */
  static final int WORK_PER_SLICE = 4096;

  /** A walk waits only for walks of at most this multiple of its own size. */
  private static final int MAX_SIZE_RATIO = 8;

  private static final int MAX_WALK_COUNT = 32;
  private static final int MAX_WALK_COUNT_PER_USER = 4;
  private static final long IDLE_MILLIS = 5000;

  /** Advances a walk. */
  @FunctionalInterface
  public interface Slice<S> {
    /** Returns whether the call can reply. */
    boolean runSlice(S state, int workLimit);
  }

  /**
   * Whoever holds {@code lock} may advance {@code state}. It stays held once the walk has ended.
   */
  private record Walk<S>(
      S state, String user, long size, Semaphore lock, AtomicLong lastSliceMillis) {}

  private final LongSupplier clockMillis;
  private final Map<K, Walk<S>> walks = new ConcurrentHashMap<>();

  public SuspendedWalks(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  /**
   * Continues the walk for {@code key}, or starts one from {@code initialState}. Returns its final
   * state.
   *
   * @param size the number of inodes in the subtree
   * @throws NotReadyException if the walk needs another slice. No timeout applies.
   */
  public S finishWalk(
      CallContext context, String user, long size, K key, S initialState, Slice<S> slice)
      throws NotReadyException {
    if (context.isStandbyRead()) {
      return finishInOneSlice(context, initialState, slice);
    }
    long nowMillis = clockMillis.getAsLong();
    Walk<S> walk = walks.get(key);
    if (walk == null) {
      boolean isAdmitted = context.allowsWork(WORK_PER_SLICE) && hasCapacity(user, size);
      if (slice.runSlice(initialState, isAdmitted ? WORK_PER_SLICE : CallContext.MAX_SHORT_WORK)) {
        return initialState;
      }
      context.requestWork(WORK_PER_SLICE);
      walk = new Walk<>(initialState, user, size, new Semaphore(1), new AtomicLong(nowMillis));
      throw isAdmitted && tryAddWalk(key, walk)
          ? new NotReadyException(WORK_PER_SLICE)
          : new NotReadyException();
    }
    context.requestWork(WORK_PER_SLICE);
    if (!walk.lock().tryAcquire()) {
      // An equal call is running a slice on another event loop.
      throw new NotReadyException();
    }
    walk.lastSliceMillis().set(nowMillis);
    if (slice.runSlice(walk.state(), WORK_PER_SLICE)) {
      walks.remove(key, walk);
      return walk.state();
    }
    walk.lock().release();
    throw new NotReadyException(WORK_PER_SLICE);
  }

  /** A standby does not log what replayed edits change, so it cannot resume a walk. */
  private S finishInOneSlice(CallContext context, S state, Slice<S> slice)
      throws NotReadyException {
    if (slice.runSlice(
        state, context.allowsWork(WORK_PER_SLICE) ? WORK_PER_SLICE : CallContext.MAX_SHORT_WORK)) {
      return state;
    }
    context.requestWork(WORK_PER_SLICE);
    throw new NotReadyException();
  }

  private boolean hasCapacity(String user, long size) {
    List<String> users =
        walks.values().stream()
            .filter(walk -> walk.size() <= MAX_SIZE_RATIO * size)
            .map(Walk::user)
            .toList();
    return users.size() < MAX_WALK_COUNT
        && Collections.frequency(users, user) < MAX_WALK_COUNT_PER_USER;
  }

  private synchronized boolean tryAddWalk(K key, Walk<S> walk) {
    return hasCapacity(walk.user(), walk.size()) && walks.putIfAbsent(key, walk) == null;
  }

  /** Removes idle walks. */
  @Override
  public List<Change> collectChanges(CallContext context, long elapsedMillis) {
    long nowMillis = clockMillis.getAsLong();
    walks.values().removeIf(walk -> nowMillis - walk.lastSliceMillis().get() > IDLE_MILLIS);
    return List.of();
  }
}
