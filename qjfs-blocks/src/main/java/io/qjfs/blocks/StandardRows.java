package io.qjfs.blocks;

import static io.qjfs.store.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.store.BlockConstruction;
import org.jspecify.annotations.Nullable;

/**
 * The most frequent updates of the index, directly on row words. Each is equivalent to an update
 * through a {@link BlockRecord}, which the caller performs if the method declines. Thread-safe.
 */
final class StandardRows {
  private final BlockContext context;
  private final BlockIndex index;
  private final BlockTable table;
  private final NodeRegistry registry;

  StandardRows(BlockContext context) {
    this.context = context;
    index = context.index;
    table = index.getTable();
    registry = context.registry;
  }

  /** Returns whether a new block fits a row. */
  static boolean isStandardBlock(
      long generationStamp, int replication, @Nullable BlockConstruction construction) {
    return generationStamp == INITIAL_GENERATION_STAMP
        && RowFormat.isInlineReplication(replication)
        && (construction == null
            || (construction.state() == BlockConstruction.State.UNDER_CONSTRUCTION
                && construction.recoveryId() == 0
                && construction.targetKeys().length <= BlockRecord.INLINE_REPLICA_COUNT));
  }

  /** Stores a block that {@link #isStandardBlock} accepts. Its slot is below the limit. */
  boolean tryAddBlock(
      long blockId, long length, int replication, @Nullable BlockConstruction construction) {
    long rowAddress = table.getRowAddress(BlockIds.getSlot(blockId));
    long lengthCode = RowFormat.encodeLength(length);
    BlockTable.lockRow(rowAddress);
    try {
      if (BlockTable.getWord(rowAddress) != 0 || lengthCode == RowFormat.NO_LENGTH_CODE) {
        return false;
      }
      long word = RowFormat.encodeBlock(replication, lengthCode);
      table.storeRow(
          blockId,
          rowAddress,
          construction == null ? word : addTargets(word, construction.targetKeys()),
          lengthCode & BlockTable.EXTENSION_MASK);
      return true;
    } finally {
      BlockTable.unlockRow(rowAddress);
    }
  }

  private long addTargets(long blockWord, long[] targetKeys) {
    long word = blockWord | RowFormat.CONSTRUCTION_FLAG;
    int position = 0;
    for (long targetKey : targetKeys) {
      StorageNode node = registry.findOrAddNode(targetKey);
      if (node != null && RowFormat.findPosition(word, node.getIndex()) >= position) {
        int mark = node.getCurrentMark();
        node.addReplicas(mark, 1);
        word =
            RowFormat.setCode(
                word, position++, RowFormat.encodeReplica(node.getIndex(), mark, false));
      }
    }
    return word;
  }

  /** Completes a block. Declines unless it then needs no repair. */
  boolean tryCompleteBlock(long blockId, long length, int replication) {
    long slot = BlockIds.getSlot(blockId);
    long lengthCode = RowFormat.encodeLength(length);
    if (slot >= table.getSlotLimit()
        || lengthCode == RowFormat.NO_LENGTH_CODE
        || !RowFormat.isInlineReplication(replication)) {
      return false;
    }
    long rowAddress = table.getRowAddress(slot);
    BlockTable.lockRow(rowAddress);
    try {
      long word = BlockTable.getWord(rowAddress);
      if (RowFormat.getReplication(word) != replication
          || !table.isRowOf(blockId, word)
          || (RowFormat.hasFinalizedReplica(word)
              && RowFormat.getLength(word, BlockTable.getExtension(rowAddress)) != length)
          || !hasExactlyPresentReplicas(word, replication)) {
        return false;
      }
      table.storeRow(
          blockId,
          rowAddress,
          RowFormat.encodeBlock(replication, lengthCode) | (word & RowFormat.CODES_MASK),
          lengthCode & BlockTable.EXTENSION_MASK);
      return true;
    } finally {
      BlockTable.unlockRow(rowAddress);
    }
  }

  private boolean hasExactlyPresentReplicas(long word, int expectedCount) {
    int replicaCount = 0;
    for (long codes = word & RowFormat.CODES_MASK; codes != 0; codes >>>= RowFormat.CODE_BITS) {
      int code = RowFormat.getCode(codes, 0);
      StorageNode node = registry.getNode(RowFormat.getNodeIndex(code));
      if (!node.isLive() || node.isOmittedMark(RowFormat.getMark(code))) {
        return false;
      }
      replicaCount++;
    }
    return replicaCount == expectedCount;
  }

  /**
   * Prepares {@link #markFinalizedReplicas} for a prefetched batch. The steps are separate loops,
   * because an atomic instruction keeps iterations from overlapping.
   */
  void computeWords(StorageNode node, ReplicaBatch batch) {
    long[] blockIds = batch.blockIds;
    long[] lengths = batch.lengths;
    long[] rowAddresses = batch.prefetcher.rowAddresses;
    long[] oldWords = batch.oldWords;
    long[] newWords = batch.newWords;
    long[] extensions = batch.extensions;
    int[] oldCodes = batch.oldCodes;
    int nodeIndex = node.getIndex();
    int code = getFinalizedCode(node);
    int count = batch.count;
    for (int i = 0; i < count; i++) {
      long word = BlockTable.getWord(rowAddresses[i]);
      long extension = BlockTable.getExtension(rowAddresses[i]);
      int position = RowFormat.findOwnOrFreePosition(word, nodeIndex);
      if (position < RowFormat.getReplication(word)
          && batch.isStandard(i)
          && RowFormat.matchesLowBits(
              word, extension, BlockIds.getLap(blockIds[i]), RowFormat.encodeLength(lengths[i]))
          && table.matchesHighLap(blockIds[i])) {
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
    return RowFormat.encodeReplica(node.getIndex(), node.getCurrentMark(), true);
  }

  /**
   * Stores the entries of a hashed batch, from {@code startIndex} up to the first one that is not a
   * finalized copy of its block within the replication. Returns that entry's index.
   */
  int markFinalizedReplicas(
      StorageNode node, ReplicaBatch batch, int startIndex, long lastBlockId) {
    int code = getFinalizedCode(node);
    int endIndex = storeWords(batch, startIndex, lastBlockId);
    while (endIndex < batch.count
        && batch.blockIds[endIndex] <= lastBlockId
        && batch.isFinalized(endIndex)
        && tryStoreCode(batch, endIndex, code)) {
      endIndex = storeWords(batch, endIndex + 1, lastBlockId);
    }
    updateNodeCounters(node, batch, startIndex, endIndex, code);
    return endIndex;
  }

  /** Stops where {@link #computeWords} has no result, or where the row has changed since. */
  private static int storeWords(ReplicaBatch batch, int startIndex, long lastBlockId) {
    long[] blockIds = batch.blockIds;
    long[] rowAddresses = batch.prefetcher.rowAddresses;
    long[] extensions = batch.extensions;
    long[] oldWords = batch.oldWords;
    long[] newWords = batch.newWords;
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

  private boolean tryStoreCode(ReplicaBatch batch, int entryIndex, int code) {
    batch.oldCodes[entryIndex] =
        index.tryReplaceCode(
            batch.blockIds[entryIndex],
            batch.generationStamps[entryIndex],
            batch.lengths[entryIndex],
            code,
            batch.row);
    return batch.oldCodes[entryIndex] != BlockIndex.NOT_REPLACED;
  }

  private void updateNodeCounters(
      StorageNode node, ReplicaBatch batch, int startIndex, int endIndex, int code) {
    long[] blockIds = batch.blockIds;
    long[] hashes = batch.hashes;
    int[] oldCodes = batch.oldCodes;
    int addedCount = 0;
    int remarkedCount = 0;
    ReplicaChecksums checksums = index.getChecksums();
    int nodeIndex = node.getIndex();
    for (int runStart = startIndex; runStart < endIndex; ) {
      int runEnd = ReplicaChecksums.findRangeEnd(blockIds, runStart, endIndex);
      long addedSum = 0;
      for (int i = runStart; i < runEnd; i++) {
        int oldCode = oldCodes[i];
        int addedBit = (oldCode - 1) >>> (Integer.SIZE - 1);
        addedCount += addedBit;
        remarkedCount += RowFormat.getMark(oldCode ^ code) & ~addedBit;
        addedSum += hashes[i] & ((oldCode & RowFormat.FINALIZED_FLAG) - 1L);
      }
      checksums.addToChecksum(
          nodeIndex, ReplicaChecksums.getRangeIndex(blockIds[runStart]), addedSum);
      runStart = runEnd;
    }
    int mark = RowFormat.getMark(code);
    if (addedCount + remarkedCount > 0) {
      node.addReplicas(mark, addedCount + remarkedCount);
      node.addReplicas(1 - mark, -remarkedCount);
    }
    if (addedCount > 0) {
      context.requestScan();
    }
  }
}
