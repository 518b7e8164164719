package io.qjfs.blocks.node;

import java.util.concurrent.atomic.AtomicLongFieldUpdater;

/**
 * The size of the replicas that a node was chosen for, and that its last heartbeat may not reflect.
 * A DataNode subtracts a whole block from its free space once the writer has connected, which may
 * be after the next heartbeat. Thread-safe.
 */
public final class ScheduledBytes {
  /** An AtomicLong would cost each target another cache miss. */
  private static final AtomicLongFieldUpdater<ScheduledBytes> CURRENT_BYTES =
      AtomicLongFieldUpdater.newUpdater(ScheduledBytes.class, "currentBytes");

  private volatile long currentBytes;
  private volatile long previousBytes;

  public void addBytes(long sizeBytes) {
    CURRENT_BYTES.getAndAdd(this, sizeBytes);
  }

  public long getBytes() {
    return currentBytes + previousBytes;
  }

  void recordHeartbeat() {
    previousBytes = CURRENT_BYTES.getAndSet(this, 0);
  }
}
