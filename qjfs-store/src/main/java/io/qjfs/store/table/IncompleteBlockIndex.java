package io.qjfs.store.table;

import org.agrona.collections.Long2LongHashMap;

/**
 * Maps the ID of each incomplete block to its file's ID. Block IDs mostly ascend and most blocks
 * are completed soon, so a direct-mapped table takes nearly all updates with sequential accesses.
 * Sequencer only.
 */
final class IncompleteBlockIndex {
  static final int SLOT_COUNT = 1 << 15;
  private static final long NO_ID = 0;

  /** Pairs of block ID and inode ID. */
  private final long[] recentBlocks = new long[2 * SLOT_COUNT];

  private final Long2LongHashMap evictedBlocks = new Long2LongHashMap(NO_ID);

  void addBlock(long blockId, long inodeId) {
    int index = getIndex(blockId);
    if (recentBlocks[index + 1] != NO_ID) {
      evictedBlocks.put(recentBlocks[index], recentBlocks[index + 1]);
    }
    recentBlocks[index] = blockId;
    recentBlocks[index + 1] = inodeId;
  }

  void removeBlock(long blockId) {
    if (isRecent(blockId)) {
      recentBlocks[getIndex(blockId) + 1] = NO_ID;
    } else {
      evictedBlocks.remove(blockId);
    }
  }

  /** Returns 0 if the block is absent. */
  long findInodeId(long blockId) {
    return isRecent(blockId) ? recentBlocks[getIndex(blockId) + 1] : evictedBlocks.get(blockId);
  }

  private boolean isRecent(long blockId) {
    return recentBlocks[getIndex(blockId)] == blockId
        && recentBlocks[getIndex(blockId) + 1] != NO_ID;
  }

  private static int getIndex(long blockId) {
    return 2 * ((int) blockId & (SLOT_COUNT - 1));
  }
}
