package io.qjfs.namespace.storage;

import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides how long a call waits for storage nodes' reports. A client's RPC timeout can be shorter
 * than such a wait, so its start time must outlive each attempt of the call. Thread-safe.
 */
public final class ReplicaWaits implements BackgroundTask {
  /** Nearly every report arrives sooner, and every RPC timeout is longer. */
  public static final long UNTRACKED_NANOS = 50_000_000;

  private static final long TIMEOUT_MILLIS =
      TimeUnit.NANOSECONDS.toMillis(CallContext.WAIT_TIMEOUT_NANOS);

  /** Longer than a client's backoff between two attempts. */
  private static final long IDLE_MILLIS = 5_000;

  private static final int MAX_WAIT_COUNT = 100_000;

  private record Wait(long startMillis, long lastPollMillis) {}

  private final BlockService blocks;
  private final LongSupplier clockMillis;

  /** By block ID or call key, least recently polled first. */
  private final SequencedMap<Long, Wait> waits = new LinkedHashMap<>();

  public ReplicaWaits(BlockService blocks, LongSupplier clockMillis) {
    this.blocks = blocks;
    this.clockMillis = clockMillis;
  }

  public static RemoteError createUnknownLocationsError() {
    return new RemoteError(
        ErrorType.RETRIABLE,
        "Block locations are not known yet: the server is waiting for storage node reports");
  }

  /** Waits for {@code hasLocations}. Fails after the wait unless the server has its reports. */
  public void waitForLocations(CallContext context, boolean hasLocations)
      throws NotReadyException, RemoteError {
    context.waitUntil(hasLocations);
    if (!hasLocations && blocks.isAwaitingReports()) {
      throw createUnknownLocationsError();
    }
  }

  /** Waits for a holder of the block, whose reports only the previous active may have received. */
  public void waitForHolder(CallContext context, long blockId) throws NotReadyException {
    context.waitUntil(
        blocks.getSourceNodeKeys(blockId).length > 0 || !mayWaitForReplica(context, blockId));
  }

  /** Waits for {@code hasTargets}, with a timeout that all attempts to extend a pipeline share. */
  public void waitForTargets(CallContext context, long blockId, boolean hasTargets)
      throws NotReadyException {
    // The complement keeps this timeout apart from that of the block's replica report.
    context.waitUntil(
        hasTargets
            || (context.getWaitedNanos() >= UNTRACKED_NANOS
                && blocks.hasInitialReports()
                && pollTimeout(~blockId)));
  }

  /** Returns the waiting time of the current call, including earlier attempts that polled it. */
  public long pollTotalWaitedMillis(CallContext context) {
    return Math.max(
        context.getWaitedNanos() / 1_000_000, pollElapsedMillis(context.getCallKey()).orElse(0));
  }

  /** Returns false after a timeout that all attempts of the call share. */
  public boolean mayWaitForReplica(CallContext context, long blockId) {
    if (context.getWaitedNanos() < UNTRACKED_NANOS) {
      return context.isWaitingAllowed();
    }
    blocks.prioritizeReports(blockId);
    boolean isTimedOut = blocks.hasInitialReports() && pollTimeout(blockId);
    return !isTimedOut && context.isWaitingAllowed();
  }

  /** Starts or continues the wait for {@code blockId}, and returns whether it has timed out. */
  private boolean pollTimeout(long blockId) {
    return pollElapsedMillis(blockId).orElse(TIMEOUT_MILLIS) >= TIMEOUT_MILLIS;
  }

  /** Starts or continues the wait for {@code key}. The result is empty if too many calls wait. */
  private synchronized OptionalLong pollElapsedMillis(long key) {
    long nowMillis = clockMillis.getAsLong();
    Wait wait = waits.get(key);
    if (wait == null && waits.size() >= MAX_WAIT_COUNT) {
      return OptionalLong.empty();
    }
    long startMillis = wait == null ? nowMillis : wait.startMillis();
    waits.putLast(key, new Wait(startMillis, nowMillis));
    return OptionalLong.of(nowMillis - startMillis);
  }

  /** Removes idle waits. */
  @Override
  public synchronized List<Change> collectChanges(CallContext context, long elapsedMillis) {
    long nowMillis = clockMillis.getAsLong();
    while (!waits.isEmpty()
        && nowMillis - waits.firstEntry().getValue().lastPollMillis() > IDLE_MILLIS) {
      waits.pollFirstEntry();
    }
    return List.of();
  }

  @Override
  public synchronized void becomeActive() {
    waits.clear();
  }
}
