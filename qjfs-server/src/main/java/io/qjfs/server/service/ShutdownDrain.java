package io.qjfs.server.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.qjfs.protocol.server.RpcServer;
import java.util.concurrent.locks.LockSupport;

/**
 * Delays a stop until the clients without retry counts have left. The Go client resends a call
 * after a {@code StandbyException}, but not after its connection has closed. Thread-safe.
 */
final class ShutdownDrain {
  /** The Go client renews its lease every second, even without open files. */
  private static final long IDLE_NANOS = SECONDS.toNanos(3);

  /** A former active forwards these calls for 6 s, and then rejects them. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(6) + IDLE_NANOS;

  /** Exceeds the time for which a standby holds the call of a new connection. */
  private static final long REJECTION_NANOS = MILLISECONDS.toNanos(300);

  private volatile boolean hasCalls;
  private volatile long lastCallNanos;
  private volatile long stepDownNanos = System.nanoTime() - TIMEOUT_NANOS;

  void recordUncountedCall() {
    lastCallNanos = System.nanoTime();
    hasCalls = true;
  }

  void recordStepDown() {
    stepDownNanos = System.nanoTime();
  }

  void waitForClients(RpcServer server) {
    if (!hasCalls) {
      return;
    }
    while (System.nanoTime() - stepDownNanos < TIMEOUT_NANOS
        && lastCallNanos - stepDownNanos > -IDLE_NANOS) {
      LockSupport.parkNanos(REJECTION_NANOS);
    }
    server.stopAccepting();
    LockSupport.parkNanos(REJECTION_NANOS);
  }
}
