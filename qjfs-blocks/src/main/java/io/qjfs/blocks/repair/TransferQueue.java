package io.qjfs.blocks.repair;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;

/** The blocks that one node should copy, those with the fewest replicas first. Not thread-safe. */
final class TransferQueue {
  /** For blocks with one replica, with two, and with more. */
  private static final int PRIORITY_COUNT = 3;

  static final int ALL_PRIORITIES = (1 << PRIORITY_COUNT) - 1;
  static final long NO_TRANSFER = -1;

  private static final int MIN_CAPACITY = 128;
  private static final int MAX_CAPACITY = 1024;

  /** Longer than the time between two scans. */
  private static final int CAPACITY_HEARTBEATS = 8;

  /** The size that one of the node's permitted transfers stands for. */
  private static final long FULL_BLOCK_BYTES = 128L << 20;

  private static final int MAX_SMALL_BLOCKS_PER_TRANSFER = 8;

  private final int maxTransferCount;
  private final List<LongHashSet> blockIdsByPriority =
      Stream.generate(LongHashSet::new).limit(PRIORITY_COUNT).toList();
  private int lastTransferCount;

  TransferQueue(int maxTransferCount) {
    this.maxTransferCount = maxTransferCount;
  }

  static int getPriority(int holderCount) {
    return Math.clamp(holderCount, 1, PRIORITY_COUNT) - 1;
  }

  private boolean hasFreeEntry(int priority) {
    int capacity =
        Math.clamp(
            (long) CAPACITY_HEARTBEATS * Math.max(maxTransferCount, lastTransferCount),
            MIN_CAPACITY,
            Math.max(MAX_CAPACITY, maxTransferCount));
    for (int earlierPriority = 0; earlierPriority <= priority; earlierPriority++) {
      capacity -= blockIdsByPriority.get(earlierPriority).size();
    }
    return capacity > 0;
  }

  /** Returns one bit for each priority that accepts another block. */
  int getFreePriorities() {
    int bits = 0;
    for (int priority = 0; priority < PRIORITY_COUNT; priority++) {
      bits |= hasFreeEntry(priority) ? 1 << priority : 0;
    }
    return bits;
  }

  boolean tryAddBlock(long blockId, int holderCount) {
    boolean isAccepted = hasFreeEntry(getPriority(holderCount));
    if (isAccepted) {
      blockIdsByPriority.get(getPriority(holderCount)).add(blockId);
    }
    return isAccepted;
  }

  boolean isEmpty() {
    return blockIdsByPriority.stream().allMatch(LongHashSet::isEmpty);
  }

  /**
   * Removes the blocks for one heartbeat reply. A node that has finished all its transfers may get
   * twice as many as before, up to the bytes of {@code maxTransferCount} full blocks.
   *
   * @param startTransfer maps a block ID to the length that is copied, or to {@link #NO_TRANSFER}
   */
  void drainBlocks(int runningCount, LongUnaryOperator startTransfer) {
    int minLimit = maxTransferCount - Math.max(0, runningCount);
    int maxLimit =
        runningCount > 0
            ? minLimit
            : Math.min(2 * lastTransferCount, MAX_SMALL_BLOCKS_PER_TRANSFER * maxTransferCount);
    long remainingBytes = maxTransferCount * FULL_BLOCK_BYTES;
    lastTransferCount = 0;
    for (LongHashSet blockIds : blockIdsByPriority) {
      LongHashSet.LongIterator iterator = blockIds.iterator();
      while (iterator.hasNext()
          && lastTransferCount < Math.max(minLimit, remainingBytes > 0 ? maxLimit : 0)) {
        long length = startTransfer.applyAsLong(iterator.nextValue());
        iterator.remove();
        if (length != NO_TRANSFER) {
          lastTransferCount++;
          remainingBytes -= length;
        }
      }
    }
  }
}
