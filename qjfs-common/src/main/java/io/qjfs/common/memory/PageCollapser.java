package io.qjfs.common.memory;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a shared mapping huge pages with {@code MADV_COLLAPSE}, which works whatever the kernel's
 * {@code shmem_enabled} setting is. Collapsing a nearly empty range costs no more than zeroing it.
 * Thread-safe.
 */
final class PageCollapser {
  /** Each call waits for every CPU, so 2 MiB at a time take five times as long. */
  private static final int STEP_SHIFT = 24;

  private static final int SMALL_PAGE_BYTES = 4096;

  /** A concurrent page fault in the range fails an attempt. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final long address;
  private final long sizeBytes;
  private final AtomicIntegerArray finishedSteps;
  private final Object[] locks = Stream.generate(Object::new).limit(64).toArray();

  PageCollapser(long address, long sizeBytes) {
    this.address = address;
    this.sizeBytes = sizeBytes;
    finishedSteps = new AtomicIntegerArray((int) (sizeBytes >>> STEP_SHIFT) + 1);
    // A small table stays in small pages.
    finishedSteps.set(0, 1);
  }

  /** Returns once each step that overlaps the range has been attempted, by any thread. */
  void collapseRange(long offset, long lengthBytes) {
    long end = Math.min(offset + lengthBytes, sizeBytes);
    for (int step = (int) (offset >>> STEP_SHIFT); (long) step << STEP_SHIFT < end; step++) {
      if (finishedSteps.get(step) == 0) {
        collapseStep(step);
      }
    }
  }

  private void collapseStep(int step) {
    synchronized (locks[step % locks.length]) {
      if (finishedSteps.get(step) == 0) {
        long offset = (long) step << STEP_SHIFT;
        tryCollapse(address + offset, Math.min(1L << STEP_SHIFT, sizeBytes - offset));
        finishedSteps.set(step, 1);
      }
    }
  }

  /** Returns whether the aligned range has huge pages afterwards. Its content stays the same. */
  static boolean tryCollapse(long address, long lengthBytes) {
    // The kernel does not collapse a huge page's range that has no page at all.
    for (long offset = 0; offset < lengthBytes; offset += NativeRegion.HUGE_PAGE_BYTES) {
      MemorySyscalls.adviseMemory(
          address + offset, SMALL_PAGE_BYTES, MemorySyscalls.MADV_POPULATE_WRITE);
    }
    return IntStream.range(0, MAX_ATTEMPT_COUNT)
        .anyMatch(
            _ -> MemorySyscalls.adviseMemory(address, lengthBytes, MemorySyscalls.MADV_COLLAPSE));
  }
}
