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
        && BlockIndex.isInlineReplication(replication)
        && (construction == null
            || (construction.state() == BlockConstruction.State.UNDER_CONSTRUCTION
                && construction.recoveryId() == 0
                && construction.targetKeys().length <= BlockRecord.INLINE_REPLICA_COUNT));
  }

  /** Stores a block that {@link #isStandardBlock} accepts. Declines if its slot is in use. */
  boolean tryAddBlock(
      long blockId, long length, int replication, @Nullable BlockConstruction construction) {
    long rowAddress = table.getRowAddress(BlockIds.getSlot(blockId));
    BlockTable.lockRow(rowAddress);
    try {
      if (BlockTable.getWord(rowAddress) != 0) {
        return false;
      }
      long word = index.storeFields(blockId, rowAddress, replication, length);
      BlockTable.setWord(
          rowAddress, construction == null ? word : addTargets(word, construction.targetKeys()));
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
    long rowAddress = table.getRowAddress(slot);
    BlockTable.lockRow(rowAddress);
    try {
      long word = BlockTable.getWord(rowAddress);
      if (!BlockIndex.isInlineReplication(replication)
          || RowFormat.getReplication(word) != replication
          || index.getLap(slot, word) != BlockIds.getLap(blockId)
          || (RowFormat.hasFinalizedReplica(word)
              && index.getLength(slot, rowAddress, word) != length)
          || !hasExactlyPresentReplicas(word, replication)) {
        return false;
      }
      BlockTable.setWord(
          rowAddress,
          index.storeFields(blockId, rowAddress, replication, length)
              | (word & RowFormat.CODES_MASK));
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
   * Stores the standard entries of a prefetched and hashed batch, from {@code startIndex} up to the
   * first one whose row has another length or no position for the node. Returns that entry's index.
   * The steps are separate loops, because an atomic instruction keeps iterations from overlapping.
   */
  int markFinalizedReplicas(
      StorageNode node, ReplicaBatch batch, int startIndex, long lastBlockId) {
    // A standby that is behind gets whole batches of such entries, which would take quadratic time.
    if (batch.blockIds[startIndex] > lastBlockId
        || BlockTable.getWord(batch.rowAddresses[startIndex]) == 0) {
      return startIndex;
    }
    int code = RowFormat.encodeReplica(node.getIndex(), node.getCurrentMark(), true);
    int endIndex =
        storeWords(batch, startIndex, computeWords(batch, startIndex, code, lastBlockId));
    updateNodeCounters(node, batch, startIndex, endIndex, code);
    return endIndex;
  }

  private int computeWords(ReplicaBatch batch, int startIndex, int code, long lastBlockId) {
    long[] blockIds = batch.blockIds;
    long[] lengths = batch.lengths;
    long[] rowAddresses = batch.rowAddresses;
    long[] oldWords = batch.oldWords;
    long[] newWords = batch.newWords;
    int[] oldCodes = batch.oldCodes;
    int nodeIndex = RowFormat.getNodeIndex(code);
    int endIndex =
        index.matchHighBits(blockIds, lengths, startIndex, batch.findNonstandardEntry(startIndex));
    int i = startIndex;
    for (; i < endIndex; i++) {
      long word = BlockTable.getWord(rowAddresses[i]);
      int position = RowFormat.findOwnOrFreePosition(word, nodeIndex);
      if (position >= RowFormat.getReplication(word)
          || blockIds[i] > lastBlockId
          || !RowFormat.matchesLowBits(
              word,
              BlockTable.getExtension(rowAddresses[i]),
              BlockIds.getLap(blockIds[i]),
              lengths[i])) {
        break;
      }
      oldWords[i] = word;
      oldCodes[i] = RowFormat.getCode(word, position);
      newWords[i] = RowFormat.setCode(word, position, code);
    }
    return i;
  }

  /** Returns the index of the first row that has changed since {@link #computeWords}. */
  private static int storeWords(ReplicaBatch batch, int startIndex, int endIndex) {
    long[] lengths = batch.lengths;
    long[] rowAddresses = batch.rowAddresses;
    long[] oldWords = batch.oldWords;
    long[] newWords = batch.newWords;
    int i = startIndex;
    while (i < endIndex
        && (oldWords[i] == newWords[i]
            || BlockTable.tryReplaceWord(
                rowAddresses[i],
                oldWords[i],
                lengths[i] & BlockTable.EXTENSION_MASK,
                newWords[i]))) {
      i++;
    }
    return i;
  }

  private void updateNodeCounters(
      StorageNode node, ReplicaBatch batch, int startIndex, int endIndex, int code) {
    long[] blockIds = batch.blockIds;
    long[] hashes = batch.hashes;
    int[] oldCodes = batch.oldCodes;
    int addedCount = 0;
    int remarkedCount = 0;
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
      index
          .getChecksums()
          .addToChecksum(
              node.getIndex(), ReplicaChecksums.getRangeIndex(blockIds[runStart]), addedSum);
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
