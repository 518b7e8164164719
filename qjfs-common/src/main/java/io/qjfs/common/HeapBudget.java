package io.qjfs.common;

/** Limits pools that are sized by the processor count and whose threads hold large buffers. */
public final class HeapBudget {
  /** The buffers of one pool may occupy this fraction of the maximum heap. */
  private static final int HEAP_DIVISOR = 8;

  private HeapBudget() {}

  /** Returns how many of {@code threadCount} threads fit the budget, and at least 1. */
  public static int limitThreadCount(int threadCount, long heapBytesPerThread) {
    long budgetBytes = Runtime.getRuntime().maxMemory() / HEAP_DIVISOR;
    return Math.clamp(budgetBytes / Math.max(heapBytesPerThread, 1), 1, threadCount);
  }
}
