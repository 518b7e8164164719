package io.qjfs.namespace.subtree;

import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.NotReadyException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The states of unfinished subtree walks. Each execution of a call runs one slice and yields, and
 * the walk survives its client's RPC timeout and reconnection. Thread-safe.
 */
public final class SuspendedWalks<K, S> implements BackgroundTask {
  /**
   * Bounds the time for which a slice delays the other calls of its event loop. A file counts 1.
   */
  static final int WORK_PER_SLICE = 4096;

  /** A new walk waits only for running walks of at most this multiple of its own size. */
  private static final int MAX_SIZE_RATIO = 8;

  private static final int MAX_WALK_COUNT = 32;
  private static final int MAX_WALK_COUNT_PER_USER = 4;

  /** Beyond this size of the table, a new walk evicts one that is not running. */
  private static final int MAX_RETAINED_COUNT = 256;

  /** A walk without a slice for this long has no waiting call. */
  private static final long RUNNING_MILLIS = 1000;

  /** Exceeds a client's longest backoff, 22.5 s, at each of five servers. */
  private static final long IDLE_MILLIS = 120_000;

  /** Advances a walk. */
  @FunctionalInterface
  public interface Slice<S> {
    /** Returns whether the call can reply. */
    boolean runSlice(S state, int workLimit);

    /** If true, equal calls continue from the final state, so the caller must not use it. */
    default boolean retainsFinalState() {
      return false;
    }
  }

  private static final class Walk<S> {
    final S state;
    final String user;
    final long inodeCount;

    /** Its holder may advance {@code state}. It stays held once the caller owns that state. */
    final Semaphore lock = new Semaphore(1);

    volatile long lastSliceMillis;
    volatile boolean isFinished;

    Walk(S state, String user, long inodeCount, long nowMillis) {
      this.state = state;
      this.user = user;
      this.inodeCount = inodeCount;
      lastSliceMillis = nowMillis;
    }

    boolean isRunning(long nowMillis) {
      return !isFinished && nowMillis - lastSliceMillis <= RUNNING_MILLIS;
    }
  }

  private final LongSupplier clockMillis;
  private final int maxRetainedCount;

  /** Least recently used first. Guarded by this object. */
  private final Map<K, Walk<S>> walks = new LinkedHashMap<>(16, 0.75f, true);

  public SuspendedWalks(LongSupplier clockMillis) {
    this(clockMillis, MAX_RETAINED_COUNT);
  }

  /** For large states, of which the table holds at most {@code maxRetainedCount}. */
  public SuspendedWalks(LongSupplier clockMillis, int maxRetainedCount) {
    this.maxRetainedCount = maxRetainedCount;
    this.clockMillis = clockMillis;
  }

  /**
   * Continues the walk for {@code key}, or starts one from {@code initialState}. Returns its final
   * state.
   *
   * @param inodeCount the size of the subtree
   * @throws NotReadyException if the walk needs another slice. No timeout applies.
   */
  public S finishWalk(
      CallContext context, String user, long inodeCount, K key, S initialState, Slice<S> slice)
      throws NotReadyException {
    if (context.isStandbyRead()) {
      return finishInOneSlice(context, initialState, slice);
    }
    long nowMillis = clockMillis.getAsLong();
    Walk<S> walk = findWalk(key);
    if (walk == null) {
      walk = new Walk<>(initialState, user, inodeCount, nowMillis);
      boolean isAdmitted = context.allowsWork(WORK_PER_SLICE) && hasCapacity(walk);
      if (slice.runSlice(initialState, isAdmitted ? WORK_PER_SLICE : CallContext.MAX_SHORT_WORK)) {
        return initialState;
      }
      context.requestWork(WORK_PER_SLICE);
      throw isAdmitted && tryAddWalk(key, walk)
          ? new NotReadyException(WORK_PER_SLICE)
          : new NotReadyException();
    }
    context.requestWork(WORK_PER_SLICE);
    if (!walk.lock.tryAcquire()) {
      // An equal call is running a slice on another event loop.
      throw new NotReadyException();
    }
    walk.lastSliceMillis = nowMillis;
    boolean isFinished = slice.runSlice(walk.state, WORK_PER_SLICE);
    walk.isFinished = isFinished;
    if (isFinished && !slice.retainsFinalState()) {
      removeWalk(key, walk);
    } else {
      walk.lock.release();
    }
    if (!isFinished) {
      throw new NotReadyException(WORK_PER_SLICE);
    }
    return walk.state;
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

  private synchronized @Nullable Walk<S> findWalk(K key) {
    return walks.get(key);
  }

  private synchronized void removeWalk(K key, Walk<S> walk) {
    walks.remove(key, walk);
  }

  private synchronized boolean hasCapacity(Walk<S> newWalk) {
    List<String> users =
        walks.values().stream()
            .filter(walk -> walk.isRunning(newWalk.lastSliceMillis))
            .filter(walk -> walk.inodeCount <= MAX_SIZE_RATIO * newWalk.inodeCount)
            .map(walk -> walk.user)
            .toList();
    return users.size() < MAX_WALK_COUNT
        && Collections.frequency(users, newWalk.user) < MAX_WALK_COUNT_PER_USER;
  }

  private synchronized boolean tryAddWalk(K key, Walk<S> newWalk) {
    if (!hasCapacity(newWalk) || walks.containsKey(key)) {
      return false;
    }
    if (walks.size() >= maxRetainedCount
        && !evictWalk(walk -> walk.isFinished)
        && !evictWalk(walk -> !walk.isRunning(newWalk.lastSliceMillis))) {
      return false;
    }
    walks.put(key, newWalk);
    return true;
  }

  private boolean evictWalk(Predicate<Walk<S>> filter) {
    return walks.values().stream()
        .filter(filter)
        .findFirst()
        .map(walks.values()::remove)
        .orElse(false);
  }

  /** Removes idle walks. */
  @Override
  public synchronized List<Change> collectChanges(CallContext context, long elapsedMillis) {
    long nowMillis = clockMillis.getAsLong();
    walks.values().removeIf(walk -> nowMillis - walk.lastSliceMillis > IDLE_MILLIS);
    return List.of();
  }
}
