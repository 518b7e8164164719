package io.qjfs.server.audit;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Admits records to an {@link AuditBuffer}. While it is full, they wait on the heap, which
 * compensates for a small tmpfs. A record that fits neither, or that is on the heap at a kill,
 * counts as dropped. Thread-safe, except for {@link #refillBuffer}.
 */
final class AuditQueue {
  /** The array header and the queue node. */
  private static final int RECORD_OVERHEAD_BYTES = 56;

  private final Queue<byte[]> heapRecords = new ConcurrentLinkedQueue<>();
  private final AtomicLong freeHeapBytes;
  private final AtomicLong droppedCount;
  private final AuditBuffer buffer;
  private long reportedCount;

  AuditQueue(AuditBuffer buffer, long maxHeapBytes) {
    this.buffer = buffer;
    freeHeapBytes = new AtomicLong(maxHeapBytes);
    droppedCount = new AtomicLong(buffer.getMissingCount());
  }

  void addRecord(byte[] record) {
    if (heapRecords.isEmpty() && buffer.offerRecord(record)) {
      return;
    }
    buffer.addMissingCount(1);
    int sizeBytes = record.length + RECORD_OVERHEAD_BYTES;
    if (freeHeapBytes.addAndGet(-sizeBytes) >= 0) {
      heapRecords.add(record);
    } else {
      freeHeapBytes.addAndGet(sizeBytes);
      droppedCount.incrementAndGet();
    }
  }

  /** Adds a record for new drops to the buffer, then the waiting records. One thread calls it. */
  void refillBuffer() {
    long count = droppedCount.get() - reportedCount;
    if (count > 0
        && buffer.offerRecord(AuditRecords.encodeDrop(System.currentTimeMillis(), count))) {
      buffer.addMissingCount(-count);
      reportedCount += count;
    }
    byte[] record;
    while ((record = heapRecords.peek()) != null && buffer.offerRecord(record)) {
      buffer.addMissingCount(-1);
      freeHeapBytes.addAndGet(heapRecords.remove().length + (long) RECORD_OVERHEAD_BYTES);
    }
  }

  long getDroppedCount() {
    return droppedCount.get();
  }
}
