package io.qjfs.blocks;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Finds complete blocks whose replicas a failed append has left open. Thread-safe.
 *
 * <p>The Go client appends without a new stamp, and closes the file even if its pipeline setup has
 * failed. A DataNode copies no open replica, and serves none after its restart. Only an append that
 * adds bytes finalizes them, so the append has failed if the block keeps its stamp and length.
 */
final class FailedAppends {
  private static final int MAX_BLOCK_COUNT = 1 << 15;

  private record BlockVersion(long blockId, long generationStamp, long length) {
    static BlockVersion fromBlock(BlockRecord block) {
      return new BlockVersion(block.blockId, block.generationStamp, block.length);
    }
  }

  /**
   * The versions with a reopened replica, oldest first, and the last epoch that has polled each.
   */
  private final SequencedMap<BlockVersion, Long> epochsByVersion = new LinkedHashMap<>();

  /** Records that {@code replica}, with its last reported length, is open. */
  synchronized void addReplica(BlockRecord block, Replica replica) {
    epochsByVersion.putIfAbsent(
        new BlockVersion(block.blockId, replica.generationStamp, replica.length),
        StorageNode.NO_EPOCH);
    if (epochsByVersion.size() > MAX_BLOCK_COUNT) {
      epochsByVersion.pollFirstEntry();
    }
  }

  synchronized boolean containsBlock(BlockRecord block) {
    return block.isComplete() && epochsByVersion.containsKey(BlockVersion.fromBlock(block));
  }

  /** Drops outdated versions. Returns whether a failed append is new to {@code epoch}. */
  boolean pollFailures(BlockIndex index, long epoch) {
    BlockRecord block = new BlockRecord();
    boolean hasNewFailure = false;
    for (BlockVersion version : getVersions()) {
      if (!index.snapshotBlock(version.blockId(), block)
          || block.isUnderRecovery()
          || (block.isComplete() && !version.equals(BlockVersion.fromBlock(block)))) {
        removeVersion(version);
      } else if (block.isComplete() && block.hasRepairSource()) {
        hasNewFailure |= tryChangeEpoch(version, epoch);
      } else {
        // No repair can start until the append has ended and a holder is present.
        tryChangeEpoch(version, StorageNode.NO_EPOCH);
      }
    }
    return hasNewFailure;
  }

  private synchronized List<BlockVersion> getVersions() {
    return List.copyOf(epochsByVersion.keySet());
  }

  private synchronized void removeVersion(BlockVersion version) {
    epochsByVersion.remove(version);
  }

  private synchronized boolean tryChangeEpoch(BlockVersion version, long epoch) {
    Long oldEpoch = epochsByVersion.replace(version, epoch);
    return oldEpoch != null && oldEpoch != epoch;
  }
}
