package io.qjfs.blocks.index;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaBatch;

/**
 * Stores the finalized replicas of a report directly in row words. The caller applies the other
 * entries through a {@code BlockRecord}. Reusable, not thread-safe.
 */
public final class ReplicaBatchWriter {
  private final BlockPrefetcher prefetcher = new BlockPrefetcher();
  private final Row row = new Row();
  private final long[] batchExtensions = new long[ReplicaBatch.CAPACITY];
  private final long[] batchOldWords = new long[ReplicaBatch.CAPACITY];
  private final long[] batchNewWords = new long[ReplicaBatch.CAPACITY];
  private final int[] batchOldCodes = new int[ReplicaBatch.CAPACITY];
  private boolean hasAddedReplicas;

  /** Must precede {@link #storeFinalizedReplicas}. Also hashes the batch. */
  public void prepareBatch(BlockIndex index, StorageNode node, ReplicaBatch batch) {
    ReplicaChecksums.hashBatch(batch);
    prefetcher.prefetchBlocks(index, batch.blockIds, batch.count);
    computeWords(index.getTable(), node, batch);
  }

  /** Returns whether the last {@link #storeFinalizedReplicas} has added an index entry. */
  public boolean hasAddedReplicas() {
    return hasAddedReplicas;
  }

  /** A separate loop, because an atomic instruction keeps iterations from overlapping. */
  private void computeWords(BlockTable table, StorageNode node, ReplicaBatch batch) {
    long[] blockIds = batch.blockIds;
    long[] lengths = batch.lengths;
    long[] rowAddresses = prefetcher.rowAddresses;
    long[] oldWords = batchOldWords;
    long[] newWords = batchNewWords;
    long[] extensions = batchExtensions;
    int[] oldCodes = batchOldCodes;
    int nodeIndex = node.getIndex();
    int code = getFinalizedCode(node);
    int count = batch.count;
    for (int i = 0; i < count; i++) {
      long word = BlockTable.getWord(rowAddresses[i]);
      long extension = BlockTable.getExtension(rowAddresses[i]);
      int position = RowFormat.findOwnOrFreePosition(word, nodeIndex);
      if (position < RowFormat.getReplication(word)
          && !InternalIds.isInternalId(blockIds[i])
          && batch.isFinalizedWithInitialStamp(i)
          && RowFormat.matchesLowBits(
              word,
              extension,
              BlockIds.getWrapCount(blockIds[i]),
              RowFormat.encodeLength(lengths[i]))
          && table.matchesHighWrapCount(blockIds[i])) {
        oldWords[i] = word;
        extensions[i] = extension;
        oldCodes[i] = RowFormat.getCode(word, position);
        newWords[i] = RowFormat.setCode(word, position, code);
      } else {
        oldWords[i] = 0;
      }
    }
  }

  private static int getFinalizedCode(StorageNode node) {
    return RowFormat.encodeReplica(node.getIndex(), node.getReportParity(), true);
  }

  /**
   * Stores the entries of a prepared batch, from {@code startIndex} up to the first one that is not
   * a finalized copy of its block within the replication. Returns that entry's index.
   */
  public int storeFinalizedReplicas(
      BlockIndex index, StorageNode node, ReplicaBatch batch, int startIndex, long lastBlockId) {
    int code = getFinalizedCode(node);
    int endIndex = storeWords(batch, startIndex, lastBlockId);
    while (endIndex < batch.count
        && batch.getRowId(endIndex) <= lastBlockId
        && batch.isFinalized(endIndex)
        && tryStoreCode(index, batch, endIndex, code)) {
      endIndex = storeWords(batch, endIndex + 1, lastBlockId);
    }
    updateNodeCounters(index.getChecksums(), node, batch, startIndex, endIndex, code);
    return endIndex;
  }

  /** Stops where {@link #computeWords} has no result, or where the row has changed since. */
  private int storeWords(ReplicaBatch batch, int startIndex, long lastBlockId) {
    long[] blockIds = batch.blockIds;
    long[] rowAddresses = prefetcher.rowAddresses;
    long[] extensions = batchExtensions;
    long[] oldWords = batchOldWords;
    long[] newWords = batchNewWords;
    int count = batch.count;
    int i = startIndex;
    while (i < count
        && oldWords[i] != 0
        && blockIds[i] <= lastBlockId
        && (oldWords[i] == newWords[i]
            ? BlockTable.getWord(rowAddresses[i]) == oldWords[i]
                && BlockTable.getExtension(rowAddresses[i]) == extensions[i]
            : BlockTable.tryReplaceWord(
                rowAddresses[i], oldWords[i], extensions[i], newWords[i]))) {
      i++;
    }
    return i;
  }

  private boolean tryStoreCode(BlockIndex index, ReplicaBatch batch, int entryIndex, int code) {
    batchOldCodes[entryIndex] =
        index.tryReplaceCode(
            batch.blockIds[entryIndex],
            batch.generationStamps[entryIndex],
            batch.lengths[entryIndex],
            code,
            row);
    return batchOldCodes[entryIndex] != BlockIndex.NOT_REPLACED;
  }

  private void updateNodeCounters(
      ReplicaChecksums checksums,
      StorageNode node,
      ReplicaBatch batch,
      int startIndex,
      int endIndex,
      int code) {
    long[] blockIds = batch.blockIds;
    long[] hashes = batch.hashes;
    int[] oldCodes = batchOldCodes;
    int addedCount = 0;
    int flippedCount = 0;
    int nodeIndex = node.getIndex();
    for (int runStart = startIndex; runStart < endIndex; ) {
      int runEnd = ReplicaChecksums.findRangeEnd(blockIds, runStart, endIndex);
      long addedSum = 0;
      for (int i = runStart; i < runEnd; i++) {
        int oldCode = oldCodes[i];
        int addedBit = (oldCode - 1) >>> (Integer.SIZE - 1);
        addedCount += addedBit;
        flippedCount += RowFormat.getReportParity(oldCode ^ code) & ~addedBit;
        addedSum += hashes[i] & ((oldCode & RowFormat.FINALIZED_FLAG) - 1L);
      }
      checksums.addToChecksum(
          nodeIndex, ReplicaChecksums.getRangeIndex(blockIds[runStart]), addedSum);
      runStart = runEnd;
    }
    int reportParity = RowFormat.getReportParity(code);
    if (addedCount + flippedCount > 0) {
      node.addReplicas(reportParity, addedCount + flippedCount);
      node.addReplicas(1 - reportParity, -flippedCount);
    }
    hasAddedReplicas = addedCount > 0;
  }
}
