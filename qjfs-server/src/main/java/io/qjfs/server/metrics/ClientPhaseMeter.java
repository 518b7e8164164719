package io.qjfs.server.metrics;

import io.qjfs.server.status.NamespaceServerStatus.ClientPhases;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;

/** Measures how clients move to this server in the seconds after one promotion. */
final class ClientPhaseMeter {
  private static final long NANOS_PER_MICRO = 1000;

  private final long promotionNanos;
  private final LongAccumulator firstArrivalNanos = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final LongAccumulator longestWaitNanos = new LongAccumulator(Math::max, 0);

  /** When each record number of open connections was reached. Confined to the sampling thread. */
  private final TreeMap<Integer, Long> nanosByConnectionCount = new TreeMap<>();

  ClientPhaseMeter(long promotionNanos) {
    this.promotionNanos = promotionNanos;
  }

  /** Callable from any thread. A call that was held counts from the promotion. */
  void recordRetriedCall(long arrivalNanos, long replyNanos) {
    long arrivalOffsetNanos = Math.max(0, arrivalNanos - promotionNanos);
    firstArrivalNanos.accumulate(arrivalOffsetNanos);
    longestWaitNanos.accumulate(replyNanos - promotionNanos - arrivalOffsetNanos);
  }

  void recordConnectionCount(int count, long nowNanos) {
    if (nanosByConnectionCount.isEmpty() || count > nanosByConnectionCount.lastKey()) {
      nanosByConnectionCount.put(count, nowNanos - promotionNanos);
    }
  }

  /** Requires at least one connection count. */
  ClientPhases getPhases(long compilationMicros) {
    int peakCount = nanosByConnectionCount.lastKey();
    int addedCount = peakCount - nanosByConnectionCount.firstKey();
    long redirectionNanos = firstArrivalNanos.get();
    return new ClientPhases(
        redirectionNanos == Long.MAX_VALUE ? 0 : redirectionNanos / NANOS_PER_MICRO,
        nanosByConnectionCount.tailMap(peakCount - addedCount / 10).values().iterator().next()
            / NANOS_PER_MICRO,
        longestWaitNanos.get() / NANOS_PER_MICRO,
        compilationMicros,
        addedCount);
  }
}
