package io.qjfs.store.heap;

import io.qjfs.common.memory.NativeMemory;

/**
 * Loads all cache lines of a node at once, instead of one per step of a binary search. Java has no
 * prefetch instruction, so these are ordinary independent loads. Not thread-safe.
 */
public final class NodePrefetcher {
  private static final int CACHE_LINE_BYTES = 64;

  /** Loaded before the size is known. Most leaves are smaller. */
  private static final int SPECULATIVE_BYTES = 4 * CACHE_LINE_BYTES;

  /** Written so that the compiler keeps the loads. */
  int loadedSum;

  public void prefetchLine(long address) {
    loadedSum += NativeMemory.getUnsignedByte(address);
  }

  public void prefetchNode(long address) {
    prefetchStart(address);
    prefetchRemainder(address);
  }

  public void prefetchStart(long address) {
    int sum = 0;
    for (int offset = 0; offset < SPECULATIVE_BYTES; offset += CACHE_LINE_BYTES) {
      sum += NativeMemory.getUnsignedByte(address + offset);
    }
    loadedSum += sum;
  }

  public void prefetchRemainder(long address) {
    long end = address + Math.min(NodeHeader.getSizeBytes(address), LeafNode.MAX_SIZE_BYTES);
    int sum = 0;
    for (long line = (address + SPECULATIVE_BYTES) & -CACHE_LINE_BYTES;
        line < end;
        line += CACHE_LINE_BYTES) {
      sum += NativeMemory.getUnsignedByte(line);
    }
    loadedSum += sum;
  }
}
