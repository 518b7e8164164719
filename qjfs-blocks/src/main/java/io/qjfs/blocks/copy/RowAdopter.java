package io.qjfs.blocks.copy;

import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.table.OverflowRecords;
import io.qjfs.blocks.table.SparseTable;
import io.qjfs.common.memory.NativeMemory;
import org.agrona.collections.LongArrayList;

/**
 * Does to retained rows, in place, what an export and an import do to copied ones: filters their
 * replicas and counts them. The process may be killed meanwhile, so every change is either one that
 * a report could make, or one of single bits. Not thread-safe.
 */
final class RowAdopter {
  private final BlockTable table;
  private final OverflowRecords records;
  private final CopiedNodes nodes;
  private final RowImporter importer;
  private final Row row = new Row();
  private final LongArrayList blockIds = new LongArrayList();
  private long rowCount;

  /** Written so that the compiler keeps the prefetching loads. */
  @SuppressWarnings("unused")
  private long prefetchedSum;

  RowAdopter(BlockIndex index, CopiedNodes nodes, RowImporter importer) {
    this.nodes = nodes;
    this.importer = importer;
    table = index.getTable();
    records = index.getRecords();
  }

  RowImporter getImporter() {
    return importer;
  }

  long getRowCount() {
    return rowCount;
  }

  void adoptGroups(int page, int firstGroup, int endGroup) {
    long pageSlot = (long) page * BlockTable.PAGE_SLOTS;
    long firstSlot = pageSlot + (long) firstGroup * BlockTable.GROUP_SLOTS;
    long endSlot = pageSlot + (long) endGroup * BlockTable.GROUP_SLOTS;
    long sum = 0;
    for (long slot = firstSlot; slot < endSlot; slot++) {
      long word = NativeMemory.getLong(table.getPendingRowAddress(slot));
      sum += RecordFormat.hasRecord(word) ? NativeMemory.getLong(records.getAddress(word)) : 0;
    }
    prefetchedSum = sum;
    int usedCount = 0;
    for (long slot = firstSlot; slot < endSlot; slot++) {
      if (table.readPendingRow(slot, row)) {
        usedCount++;
        if (!tryAdoptPlainRow()) {
          importer.adoptBlock(row.blockId, nodes);
        }
      }
    }
    table.recordAdoptedSlots(page, usedCount);
    rowCount += usedCount;
  }

  void adoptKeyRanges(SparseTable sparseTable, int segment, int firstRange, int endRange) {
    blockIds.clear();
    sparseTable.listPendingRows(segment, firstRange, endRange, blockIds);
    for (int i = 0; i < blockIds.size(); i++) {
      long blockId = blockIds.getLong(i);
      boolean isAdopted;
      try {
        isAdopted = sparseTable.lockExistingRow(blockId, row) && tryAdoptPlainRow();
      } finally {
        row.releaseLock();
      }
      if (!isAdopted) {
        importer.adoptBlock(blockId, nodes);
      }
    }
    rowCount += blockIds.size();
  }

  /** Marks the record of any row. Returns false if the block must be decoded. */
  private boolean tryAdoptPlainRow() {
    if (RowFormat.isCompleteRow(row.word)) {
      long word = nodes.filterWord(row.word);
      if (word != row.word) {
        row.word = word;
        NativeMemory.putLong(row.address, word);
      }
    } else if (RecordFormat.hasRecord(row.word)) {
      records.markRecord(row.blockId, row.word);
      if (row.isCompactGroup()) {
        filterGroupCodes();
      } else if (!row.isPlain() || !tryClearRecordParities()) {
        return false;
      }
    } else {
      return false;
    }
    importer.countPlainRow(row);
    return true;
  }

  /** No code of a group moves, so a kill leaves each either filtered or not. */
  private void filterGroupCodes() {
    records.copyRecord(row);
    for (int position = row.countPositions() - 1; position >= 0; position--) {
      int code = row.getCode(position);
      int filteredCode = nodes.filterCode(code);
      if (filteredCode != code) {
        records.setCode(row.word, position, filteredCode);
      }
    }
    nodes.filterRecord(row);
  }

  /** Declines to remove a code, because a kill could leave the next one in two positions. */
  private boolean tryClearRecordParities() {
    records.copyRecord(row);
    nodes.filterRecord(row);
    long address = records.getAddress(row.word);
    for (int offset = RecordFormat.getCodesOffset(row.word);
        offset < row.recordSize;
        offset += Character.BYTES) {
      int code = NativeMemory.getUnsignedShort(address + offset);
      int filteredCode = RecordFormat.getChar(row.recordBytes, offset);
      if (RowFormat.clearParities(code ^ filteredCode) != 0) {
        return false;
      }
    }
    NativeMemory.putBytes(address, row.recordBytes, 0, row.recordSize);
    return true;
  }
}
