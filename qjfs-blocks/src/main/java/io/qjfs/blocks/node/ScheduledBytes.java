package io.qjfs.blocks.node;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The size of the replicas that a node was chosen for, and that its last heartbeat may not reflect.
 * A DataNode subtracts a whole block from its free space once the writer has connected, which may
 * be after the next heartbeat. Thread-safe.
 */
public final class ScheduledBytes {
  private final AtomicLong currentBytes = new AtomicLong();
  private volatile long previousBytes;

  public void addBytes(long sizeBytes) {
    currentBytes.getAndAdd(sizeBytes);
  }

  public long getBytes() {
    return currentBytes.get() + previousBytes;
  }

  void recordHeartbeat() {
    previousBytes = currentBytes.getAndSet(0);
  }
}
