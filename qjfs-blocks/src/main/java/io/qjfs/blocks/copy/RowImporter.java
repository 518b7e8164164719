package io.qjfs.blocks.copy;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.event.BlockEventApplier;
import io.qjfs.blocks.event.IndexUpdateQueue;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.InlineRows;
import io.qjfs.blocks.index.ReplicaChecksums;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.StripeLayout;
import io.qjfs.common.memory.NativeMemory;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * Stores copied rows, or takes over retained ones, and computes the counts and checksums that
 * derive from them. It sums for one thread at a time, because the shared counters would be
 * contended.
 */
final class RowImporter {
  private static final int FINALIZED = ReplicaState.FINALIZED.ordinal();

  /** Divides both a page and a checksum range. */
  private static final int RUN_SLOTS = 512;

  private final NodeRegistry registry;
  private final BlockIndex index;
  private final BlockTable table;
  private final PageImage image;
  private final boolean isSequential;
  private final BlockRecord block = new BlockRecord();
  private final long[] entryCounts;
  private final long[] checksums;
  private int rangeIndex;
  private long idDigest;
  private long requiredReplicaCount;

  /** {@code isSequential}: whether most consecutive rows are in the same checksum range. */
  RowImporter(NodeRegistry registry, BlockIndex index, int[] wrapValues, boolean isSequential) {
    this.isSequential = isSequential;
    this.registry = registry;
    this.index = index;
    table = index.getTable();
    image = new PageImage(table, wrapValues);
    entryCounts = new long[registry.getNodes().size() + 1];
    checksums = new long[entryCounts.length];
  }

  long getIdDigest() {
    return idDigest;
  }

  void readPage(ByteBuffer input) {
    long firstSlot = input.getLong();
    Objects.checkFromIndexSize(firstSlot, BlockTable.PAGE_SLOTS, table.getSlotLimit());
    image.writePage(firstSlot, input);
    countInlineRows(firstSlot);
    readEntries(input, true);
  }

  /** Counts the complete rows without a record in the page that {@link #image} has last handled. */
  private void countInlineRows(long firstSlot) {
    int rowCount = 0;

    for (int startIndex = 0; startIndex < BlockTable.PAGE_SLOTS; startIndex += RUN_SLOTS) {
      selectRange(firstSlot + startIndex);
      rowCount += countRows(firstSlot, startIndex);
    }
    table.addUsedSlots(firstSlot, rowCount);
  }

  /** Returns the number of counted rows in one run. */
  private int countRows(long firstSlot, int startIndex) {
    long[] counts = entryCounts;
    long[] sums = checksums;
    long pageAddress = table.getRowAddress(firstSlot);
    int rowCount = 0;
    int replicationSum = 0;
    long digestSum = 0;
    for (int i = startIndex; i < startIndex + RUN_SLOTS; i++) {
      long rowAddress = pageAddress + BlockTable.getWordOffset(i);
      long word = NativeMemory.getLong(rowAddress);
      if (!RowFormat.isCompleteRow(word)) {
        continue;
      }
      long blockId = image.getBlockId(firstSlot, i, word);
      rowCount++;
      replicationSum += RowFormat.getReplication(word);
      digestSum += IndexUpdateQueue.hashBlockId(blockId);
      long length = RowFormat.getLength(word, BlockTable.getExtension(rowAddress));
      long hash =
          ReplicaChecksums.hashReplica(blockId, INITIAL_GENERATION_STAMP, length, FINALIZED);
      countCode(RowFormat.getCode(word, 0), hash, counts, sums);
      countCode(RowFormat.getCode(word, 1), hash, counts, sums);
      countCode(RowFormat.getCode(word, 2), hash, counts, sums);
    }
    idDigest += digestSum;
    requiredReplicaCount += replicationSum;
    return rowCount;
  }

  /** An unused position counts toward the index 0, which no node has. */
  private static void countCode(int code, long hash, long[] counts, long[] sums) {
    counts[RowFormat.getNodeIndex(code)]++;
    sums[RowFormat.getNodeIndex(code)] += hash & -(long) (code & RowFormat.FINALIZED_FLAG);
  }

  private void countBlock(long blockId, int replication) {
    idDigest += IndexUpdateQueue.hashBlockId(blockId);
    requiredReplicaCount += replication;
    if (isSequential) {
      selectRange(blockId);
    }
  }

  private void selectRange(long blockId) {
    if (ReplicaChecksums.getRangeIndex(blockId) != rangeIndex) {
      publishChecksums();
      rangeIndex = ReplicaChecksums.getRangeIndex(blockId);
    }
  }

  void readEntries(ByteBuffer input, boolean areInSlots) {
    while (CopyFormat.readEntry(input, block.row)) {
      if (areInSlots) {
        storeInSlot(block);
      } else {
        index.decodeBlock(block.row, block);
        storeBlock(block, false);
      }
    }
  }

  private void storeInSlot(BlockRecord entry) {
    Row row = entry.row;
    Objects.checkIndex(BlockIds.getSlot(row.blockId), table.getSlotLimit());
    if (row.isCompactGroup()
        || (row.isPlain()
            && (RecordFormat.hasLength(row.word)
                || !InlineRows.isInlineBlock(row.getBlockStamp(), row.getReplication(), null)))) {
      countPlainRow(row);
      index.storeCopiedRecord(row);
      return;
    }
    index.decodeBlock(entry.row, entry);
    storeBlock(entry, true);
  }

  /** Counts a complete block or group whose codes describe its replicas, all with parity 0. */
  void countPlainRow(Row row) {
    countBlock(row.blockId, row.getReplication());
    if (row.isCompactGroup()) {
      countGroupCodes(row);
      return;
    }
    long hash =
        ReplicaChecksums.hashReplica(row.blockId, row.getBlockStamp(), row.getLength(), FINALIZED);
    for (int position = 0, code; (code = row.getCode(position)) != 0; position++) {
      countReplica(row, code, hash);
    }
  }

  private void countGroupCodes(Row row) {
    StripeLayout layout = row.getLayout();
    long groupLength = row.getLength();
    long stamp = row.getBlockStamp();
    for (int mask = row.getIndexMask(), position = 0; mask != 0; mask &= mask - 1, position++) {
      int internalIndex = Integer.numberOfTrailingZeros(mask);
      long hash =
          ReplicaChecksums.hashReplica(
              InternalIds.composeInternalId(row.blockId, internalIndex),
              stamp,
              layout.getInternalBlockLength(groupLength, internalIndex),
              FINALIZED);
      countReplica(row, row.getCode(position), hash);
    }
  }

  private void countReplica(Row row, int code, long hash) {
    countCode(code, hash, entryCounts, checksums);
    if (!isSequential) {
      publishChecksum(RowFormat.getNodeIndex(code), ReplicaChecksums.getRangeIndex(row.blockId));
    }
  }

  /** For blocks in no particular order, which therefore update the shared checksums. */
  private void storeBlock(BlockRecord entry, boolean isSlotAdmitted) {
    countEntries(entry);
    try {
      index.lockNewRow(entry.blockId, isSlotAdmitted, entry.row);
      index.storeAndUnlock(entry);
    } finally {
      index.unlockBlock(entry);
    }
  }

  private void countEntries(BlockRecord entry) {
    idDigest += IndexUpdateQueue.hashBlockId(entry.blockId);
    requiredReplicaCount += entry.replication;
    for (int i = 0; i < entry.getReplicaCount(); i++) {
      entryCounts[entry.getReplica(i).node.getIndex()]++;
    }
  }

  /** Counts a retained block of any kind and filters its replicas. */
  void adoptBlock(long blockId, CopiedNodes nodes) {
    try {
      if (!index.lockBlock(blockId, block)) {
        throw new IllegalStateException("A retained row cannot be found: blockId=" + blockId);
      }
      // Storing the block changes the checksums by the difference from these entries.
      for (Replica replica : block.getReplicas()) {
        index
            .getChecksums()
            .addToChecksum(
                replica.node.getIndex(),
                ReplicaChecksums.getRangeIndex(blockId),
                ReplicaChecksums.hashEntry(block, replica));
      }
      int unchangedCount = block.countReplicas(replica -> replica.reportParity == 0);
      int previousCount = block.getReplicaCount();
      nodes.filterReplicas(block);
      countEntries(block);
      if (Math.min(unchangedCount, block.getReplicaCount()) < previousCount) {
        index.storeAndUnlock(block);
      }
    } finally {
      index.unlockBlock(block);
    }
  }

  void restoreBlock(BlockRecord entry) {
    boolean isSlotAdmitted =
        entry.blockId >= BlockIds.FIRST_ID
            && BlockIds.getSlot(entry.blockId) < table.getSlotLimit()
            && table.isKnownWrapCount(BlockIds.getWrapCount(entry.blockId));
    if (index.lockBlock(entry.blockId, block)) {
      isSlotAdmitted = !block.row.isSparse;
      index.freeAndUnlock(block);
      idDigest -= IndexUpdateQueue.hashBlockId(block.blockId);
      requiredReplicaCount -= block.replication;
    }
    storeBlock(entry, isSlotAdmitted);
  }

  private void publishChecksums() {
    for (int nodeIndex = 1; nodeIndex < checksums.length; nodeIndex++) {
      publishChecksum(nodeIndex, rangeIndex);
    }
  }

  private void publishChecksum(int nodeIndex, int checksumRange) {
    index.getChecksums().addToChecksum(nodeIndex, checksumRange, checksums[nodeIndex]);
    checksums[nodeIndex] = 0;
  }

  /** Adds the counts of an importer that is no newer than this one, and publishes its checksums. */
  void takeTotals(RowImporter other) {
    other.publishChecksums();
    for (int nodeIndex = 1; nodeIndex < other.entryCounts.length; nodeIndex++) {
      entryCounts[nodeIndex] += other.entryCounts[nodeIndex];
    }
    requiredReplicaCount += other.requiredReplicaCount;
  }

  void addEntries(StorageNode node, long count) {
    entryCounts[node.getIndex()] += count;
  }

  void addRequiredReplicas(long count) {
    requiredReplicaCount += count;
  }

  void publishTotals(BlockEventApplier applier) {
    publishChecksums();
    for (int nodeIndex = 1; nodeIndex < entryCounts.length; nodeIndex++) {
      registry.getNode(nodeIndex).addReplicas(0, entryCounts[nodeIndex]);
    }
    applier.addRequiredReplicas(requiredReplicaCount);
  }
}
