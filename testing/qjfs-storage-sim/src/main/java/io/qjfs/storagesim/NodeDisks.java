package io.qjfs.storagesim;

import io.qjfs.storagesim.site.ReplicaCursor;
import io.qjfs.storagesim.site.SiteModel;
import java.util.Arrays;
import java.util.stream.LongStream;

/** One node's volumes and their space, which its replicas use evenly. Not thread-safe. */
final class NodeDisks {
  private static final long MINIMUM_CAPACITY_BYTES = 256L << 40;

  /** The space that a DataNode by default keeps free on each volume. */
  private static final long VOLUME_RESERVE_BYTES = 1L << 30;

  private static final int BATCH_SIZE = 768;

  private final NodeReplicas replicas;
  private StorageLayout layout;
  private long volumeCapacityBytes = NodeConditions.UNLIMITED;

  NodeDisks(NodeReplicas replicas, StorageLayout layout) {
    this.replicas = replicas;
    this.layout = layout;
  }

  StorageLayout getLayout() {
    return layout;
  }

  long getVolumeUsedBytes() {
    return replicas.estimateUsedBytes() / layout.getStorageCount();
  }

  long getVolumeCapacityBytes() {
    return volumeCapacityBytes != NodeConditions.UNLIMITED
        ? volumeCapacityBytes
        : Math.max(MINIMUM_CAPACITY_BYTES / layout.getStorageCount(), 2 * getVolumeUsedBytes());
  }

  void setFreeBytes(long freeBytes) {
    volumeCapacityBytes =
        freeBytes == NodeConditions.UNLIMITED
            ? freeBytes
            : getVolumeUsedBytes() + freeBytes / layout.getStorageCount();
  }

  /** A DataNode refuses a block well before it reports that no space remains. */
  boolean isFull() {
    return getVolumeCapacityBytes() - getVolumeUsedBytes()
        < SiteModel.BLOCK_SIZE + VOLUME_RESERVE_BYTES;
  }

  /** Fails the last working volume, and returns the block IDs that the caller must remove. */
  long[] failVolume() {
    StorageLayout previous = layout;
    layout = previous.addFailedStorage();
    int failedIndex = layout.getStorageCount();
    NodeReplicas.Snapshot snapshot = replicas.createSnapshot();
    LongStream.Builder lostIds = LongStream.builder();
    for (int index = 0; index < snapshot.written().getSize(); index++) {
      long blockId = snapshot.written().getBlockId(index);
      if (previous.getStorageIndex(blockId) == failedIndex) {
        lostIds.add(blockId);
      }
    }
    ReplicaCursor generated = previous.newReplicaCursor(snapshot, failedIndex);
    long[] blockIds = new long[BATCH_SIZE];
    int[] lengths = new int[BATCH_SIZE];
    long[] stamps = new long[BATCH_SIZE];
    for (int count; (count = generated.readReplicas(blockIds, lengths, stamps)) > 0; ) {
      Arrays.stream(blockIds, 0, count).forEach(lostIds);
    }
    return lostIds.build().toArray();
  }
}
