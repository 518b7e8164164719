package io.qjfs.blocks.index;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import java.lang.invoke.VarHandle;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * For each node and range of slots, the sum of keyed 64-bit hashes of the node's index entries. A
 * report whose entries in a range have the same sum changes nothing there. Thread-safe.
 */
public final class ReplicaChecksums implements AutoCloseable {
  /** Ranges that are this far apart share a checksum. */
  public static final int RANGE_COUNT = 1024;

  private static final int RANGE_SLOT_BITS = 20;

  /** The padding spreads one range of all nodes over the cache sets. */
  private static final long NODE_BYTES = RANGE_COUNT * Long.BYTES + 64;

  // No result depends on the keys, so a seeded simulation stays deterministic.
  private static final SecureRandom KEY_SOURCE = new SecureRandom();
  private static final long ID_KEY = KEY_SOURCE.nextLong() | 1;
  private static final long LENGTH_KEY = KEY_SOURCE.nextLong() | 1;
  private static final long STAMP_KEY = KEY_SOURCE.nextLong() | 1;

  private final NativeRegion region =
      NativeRegion.reserve((StorageNode.MAX_INDEX + 1) * NODE_BYTES);
  private final long baseAddress = region.getAddress();

  static long getUsedBytes(int nodeCount) {
    return nodeCount * NODE_BYTES;
  }

  /** Returns the number of the block's range, not yet reduced modulo {@link #RANGE_COUNT}. */
  static int getRangeNumber(long blockId) {
    return (int) (BlockIds.getSlot(InternalIds.getRowId(blockId)) >>> RANGE_SLOT_BITS);
  }

  public static int getRangeIndex(long blockId) {
    return getRangeNumber(blockId) & (RANGE_COUNT - 1);
  }

  /** Returns the end of the run of blocks that are in the range of {@code blockIds[startIndex]}. */
  static int findRangeEnd(long[] blockIds, int startIndex, int endIndex) {
    int rangeNumber = getRangeNumber(blockIds[startIndex]);
    for (int i = startIndex + 1; i < endIndex; i++) {
      if (getRangeNumber(blockIds[i]) != rangeNumber) {
        return i;
      }
    }
    return endIndex;
  }

  public static long hashReplica(
      long blockId, long generationStamp, long length, int stateOrdinal) {
    return BlockIds.mixBits(
        blockId * ID_KEY + length * LENGTH_KEY + generationStamp * STAMP_KEY + stateOrdinal);
  }

  static void hashBatch(ReplicaBatch batch) {
    for (int i = 0; i < batch.count; i++) {
      batch.hashes[i] =
          hashReplica(
              batch.blockIds[i], batch.generationStamps[i], batch.lengths[i], batch.states[i]);
    }
  }

  /** Returns the term of an index entry. A valid target, which a report may predate, has none. */
  public static long hashEntry(BlockRecord block, @Nullable Replica replica) {
    return replica == null || (replica.state == ReplicaState.EXPECTED && block.isValid(replica))
        ? 0
        : hashReplica(
            block.getReplicaId(replica),
            replica.generationStamp,
            replica.length,
            replica.state.ordinal());
  }

  public long getChecksum(int nodeIndex, int rangeIndex) {
    long checksum = NativeMemory.getLong(getAddress(nodeIndex, rangeIndex));
    VarHandle.acquireFence();
    return checksum;
  }

  public void addToChecksum(int nodeIndex, int rangeIndex, long delta) {
    if (delta == 0) {
      return;
    }
    long address = getAddress(nodeIndex, rangeIndex);
    long checksum;
    do {
      checksum = NativeMemory.getLong(address);
    } while (!NativeMemory.compareAndSetLong(address, checksum, checksum + delta));
  }

  /** Accounts for the difference between two versions of a block. */
  void replaceEntries(BlockRecord previous, BlockRecord current) {
    int rangeIndex = getRangeIndex(current.blockId);
    for (int i = 0; i < current.getReplicaCount(); i++) {
      Replica replica = current.getReplica(i);
      addToChecksum(
          replica.node.getIndex(),
          rangeIndex,
          hashEntry(current, replica)
              - hashEntry(previous, previous.findReplica(replica.node, replica.index)));
    }
    for (int i = 0; i < previous.getReplicaCount(); i++) {
      Replica replica = previous.getReplica(i);
      if (current.findReplica(replica.node, replica.index) == null) {
        addToChecksum(replica.node.getIndex(), rangeIndex, -hashEntry(previous, replica));
      }
    }
  }

  private long getAddress(int nodeIndex, int rangeIndex) {
    return baseAddress + nodeIndex * NODE_BYTES + (long) rangeIndex * Long.BYTES;
  }

  @Override
  public void close() {
    region.close();
  }
}
