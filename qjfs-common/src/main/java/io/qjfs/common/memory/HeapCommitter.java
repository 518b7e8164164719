package io.qjfs.common.memory;

import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;

/**
 * Grows the heap before requests do. While ZGC commits one page of up to 32 MiB, every thread that
 * needs a new page waits, on a busy machine for longer than the lease timeout. {@code -Xms} avoids
 * that too, but delays the start by over a second per GiB. See journal/process-start.md.
 */
public final class HeapCommitter {
  /** Arrays below 256 KiB use ZGC's smallest pages, of 2 MiB. */
  private static final int ARRAY_BYTES = (128 << 10) - 64;

  private HeapCommitter() {}

  /**
   * Blocks until a quarter more than {@code -XX:SoftMaxHeapSize} is committed, or half of the
   * maximum heap. The margin is for fragmentation.
   */
  public static synchronized void commitHeap() {
    long sizeBytes =
        Math.min(SoftHeapLimit.CONFIGURED_BYTES / 4 * 5, Runtime.getRuntime().maxMemory() / 2);
    if (Runtime.getRuntime().totalMemory() < sizeBytes) {
      allocateUntilCommitted(sizeBytes);
      System.gc();
    }
  }

  private static void allocateUntilCommitted(long sizeBytes) {
    List<byte[]> arrays = new ArrayList<>();
    try {
      while (Runtime.getRuntime().totalMemory() < sizeBytes) {
        arrays.add(new byte[ARRAY_BYTES]);
      }
    } finally {
      Reference.reachabilityFence(arrays);
    }
  }
}
