package io.qjfs.blocks;

import java.util.Arrays;

/** Bounded buffer of removed block IDs. Thread-safe. */
final class RemovalQueue {
  private static final int INITIAL_CAPACITY = 64;
  private static final int MAX_CAPACITY = 1 << 18;

  private long[] blockIds = new long[INITIAL_CAPACITY];
  private int count;

  /** Returns false if the queue is full. */
  synchronized boolean offerBlock(long blockId) {
    if (count == blockIds.length) {
      if (count == MAX_CAPACITY) {
        return false;
      }
      blockIds = Arrays.copyOf(blockIds, 2 * count);
    }
    blockIds[count++] = blockId;
    return true;
  }

  synchronized long[] takeBlocks() {
    long[] taken = Arrays.copyOf(blockIds, count);
    count = 0;
    return taken;
  }
}
