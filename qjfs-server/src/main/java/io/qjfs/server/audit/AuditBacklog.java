package io.qjfs.server.audit;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Tells a disk that is slower than the load from one that has stalled. Thread-safe. */
final class AuditBacklog {
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LongSupplier nanoClock;
  private volatile long syncNanos;
  private volatile boolean isHalfFull;

  AuditBacklog(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Call it after each sync. */
  void recordSync(AuditBuffer buffer) {
    syncNanos = nanoClock.getAsLong();
    isHalfFull = buffer.getUsedBytes() > buffer.getCapacityBytes() / 2;
  }

  /** Returns whether a recent sync has left more than half of the buffer in use. */
  boolean isCongested() {
    return isHalfFull && nanoClock.getAsLong() - syncNanos < STALL_TIMEOUT_NANOS;
  }
}
