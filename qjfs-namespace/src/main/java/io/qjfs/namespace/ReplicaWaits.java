package io.qjfs.namespace;

import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * The start times of long waits for a replica report. A client's RPC timeout can be shorter than
 * such a wait, so the time must outlive each attempt of the call. Thread-safe.
 */
final class ReplicaWaits {
  /** Nearly every report arrives sooner, and every RPC timeout is longer. */
  static final long UNTRACKED_NANOS = 50_000_000;

  private static final long TIMEOUT_MILLIS = 10_000;

  /** Longer than a client's backoff between two attempts. */
  private static final long IDLE_MILLIS = 5_000;

  private static final int MAX_WAIT_COUNT = 100_000;

  private record Wait(long startMillis, long lastPollMillis) {}

  /** By block ID or call key, least recently polled first. */
  private final SequencedMap<Long, Wait> waits = new LinkedHashMap<>();

  /** Starts or continues the wait for {@code blockId}, and returns whether it has timed out. */
  boolean pollTimeout(long blockId, long nowMillis) {
    return pollElapsedMillis(blockId, nowMillis).orElse(TIMEOUT_MILLIS) >= TIMEOUT_MILLIS;
  }

  /** Starts or continues the wait for {@code key}. The result is empty if too many calls wait. */
  synchronized OptionalLong pollElapsedMillis(long key, long nowMillis) {
    Wait wait = waits.get(key);
    if (wait == null && waits.size() >= MAX_WAIT_COUNT) {
      return OptionalLong.empty();
    }
    long startMillis = wait == null ? nowMillis : wait.startMillis();
    waits.putLast(key, new Wait(startMillis, nowMillis));
    return OptionalLong.of(nowMillis - startMillis);
  }

  synchronized void removeIdleWaits(long nowMillis) {
    while (!waits.isEmpty()
        && nowMillis - waits.firstEntry().getValue().lastPollMillis() > IDLE_MILLIS) {
      waits.pollFirstEntry();
    }
  }

  synchronized void removeAllWaits() {
    waits.clear();
  }
}
