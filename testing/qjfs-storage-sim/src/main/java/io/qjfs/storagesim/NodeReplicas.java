package io.qjfs.storagesim;

import io.qjfs.storagesim.site.SiteBlocks;
import io.qjfs.storagesim.site.SiteModel;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One node's replicas: those that the site model generates, less a bitmap of removed ones, plus a
 * sorted list of those written since. Not thread-safe.
 */
final class NodeReplicas {
  /** Tag of a removed list entry. Other tags are {@link ReplicaState} ordinals. */
  private static final int TOMBSTONE = 3;

  /**
   * A copy for another thread.
   *
   * @param removedGenerated positions of generated replicas that no longer exist
   * @param written sorted by block ID and tagged with the {@link ReplicaState} ordinal
   */
  record Snapshot(int nodeIndex, BitSet removedGenerated, ReplicaList written) {}

  private final int nodeIndex;
  private final @Nullable SiteModel site;
  private final SparseBitSet removedGenerated = new SparseBitSet();
  private final long meanGeneratedLength;
  private ReplicaList written = new ReplicaList();
  private int tombstoneCount;
  private long generatedCount;
  private long writtenBytes;

  NodeReplicas(int nodeIndex, @Nullable SiteModel site) {
    this.nodeIndex = nodeIndex;
    this.site = site;
    generatedCount = site == null ? 0 : site.getBlocks().getReplicaCount(nodeIndex);
    meanGeneratedLength =
        site == null
            ? 0
            : site.newInode().getSummary().length() / Math.max(1, site.getBlockCount());
  }

  long getReplicaCount() {
    return generatedCount + written.getSize() - tombstoneCount;
  }

  /** Returns the space in use, counting generated replicas at their mean length. */
  long estimateUsedBytes() {
    return generatedCount * meanGeneratedLength + writtenBytes;
  }

  @Nullable Replica findReplica(long blockId) {
    if (site != null && findGeneratedPosition(blockId) >= 0) {
      SiteBlocks blocks = site.getBlocks();
      long rank = blocks.findRank(blockId);
      return new Replica(
          blockId,
          blocks.getGenerationStamp(rank),
          blocks.getReplicaLength(blockId),
          ReplicaState.FINALIZED);
    }
    int index = written.findLowerBound(blockId);
    return hasEntry(index, blockId) && written.getTag(index) != TOMBSTONE
        ? written.getReplica(index)
        : null;
  }

  /** Adds a replica or replaces the one with the same block ID. */
  void putReplica(Replica replica) {
    long blockId = replica.blockId();
    removeReplica(blockId);
    int index = written.findLowerBound(blockId);
    int tag = replica.state().ordinal();
    if (hasEntry(index, blockId)) {
      tombstoneCount--;
      written.setEntry(index, blockId, replica.generationStamp(), replica.length(), tag);
    } else {
      written.insertEntry(index, blockId, replica.generationStamp(), replica.length(), tag);
    }
    writtenBytes += replica.length();
  }

  void removeReplica(long blockId) {
    int position = findGeneratedPosition(blockId);
    if (position >= 0) {
      removeGeneratedReplica(position);
      return;
    }
    int index = written.findLowerBound(blockId);
    if (hasEntry(index, blockId) && written.getTag(index) != TOMBSTONE) {
      writtenBytes -= written.getLength(index);
      written.setEntry(index, blockId, 0, 0, TOMBSTONE);
      if (++tombstoneCount > written.getSize() / 2) {
        written = written.copyWithoutTag(TOMBSTONE);
        tombstoneCount = 0;
      }
    }
  }

  /** Removes the generated replicas at {@code positions}, as saved from a {@link Snapshot}. */
  void removeGeneratedReplicas(BitSet positions) {
    positions.stream().forEach(this::removeGeneratedReplica);
  }

  private void removeGeneratedReplica(int position) {
    generatedCount -= removedGenerated.getBit(position) ? 0 : 1;
    removedGenerated.setBit(position);
  }

  Snapshot createSnapshot() {
    return new Snapshot(nodeIndex, removedGenerated.toBitSet(), written.copyWithoutTag(TOMBSTONE));
  }

  private boolean hasEntry(int index, long blockId) {
    return index < written.getSize() && written.getBlockId(index) == blockId;
  }

  private int findGeneratedPosition(long blockId) {
    if (site == null) {
      return -1;
    }
    long rank = site.getBlocks().findRank(blockId);
    int position = rank < 0 ? -1 : site.getBlocks().findReplicaPosition(nodeIndex, rank);
    return position < 0
            || removedGenerated.getBit(position)
            || site.getBlocks().getReplicaId(nodeIndex, rank) != blockId
        ? -1
        : position;
  }
}
