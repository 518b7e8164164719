package io.qjfs.storagesim;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Lets few of all nodes' retries reach a server that accepts no connection. 4,000 failed attempts
 * per second would take the CPU time that the other servers' sessions need. The effect is that of a
 * server that returns one probe interval later. Thread-safe.
 */
final class ConnectionThrottle {
  static final long PROBE_INTERVAL_NANOS = 10_000_000;

  private final AtomicLong probeNanos = new AtomicLong();
  private volatile boolean isUnreachable;

  void recordFailure(long nowNanos) {
    if (!isUnreachable) {
      probeNanos.set(nowNanos);
      isUnreachable = true;
    }
  }

  void recordReply() {
    if (isUnreachable) {
      isUnreachable = false;
    }
  }

  boolean tryBeginRetry(long nowNanos) {
    long previousNanos = probeNanos.get();
    return !isUnreachable
        || (nowNanos - previousNanos >= PROBE_INTERVAL_NANOS
            && probeNanos.compareAndSet(previousNanos, nowNanos));
  }
}
