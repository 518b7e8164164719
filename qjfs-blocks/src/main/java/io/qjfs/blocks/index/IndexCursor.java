package io.qjfs.blocks.index;

import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.table.SparseSegments;
import io.qjfs.blocks.table.SparseTable;
import io.qjfs.blocks.wire.ReplicaBatch;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.agrona.collections.LongArrayList;

/**
 * A resumable pass over the index. It examines each block that exists throughout the pass exactly
 * once. Not thread-safe.
 */
public final class IndexCursor {
  // In units of one row of the block table.
  private static final int SPARSE_ROW_COST = 2;
  private static final int RECORD_COST = 8;

  private final BlockIndex index;
  private final BlockTable table;
  private final LongArrayList recordBlockIds = new LongArrayList();
  private final BlockPrefetcher prefetcher = new BlockPrefetcher();
  private final long[] batchIds = new long[ReplicaBatch.CAPACITY];
  private final Row row = new Row();
  private long nextSlot;
  private int sparseTableIndex;
  private int nextSegment;

  public IndexCursor(BlockIndex index) {
    this.index = index;
    table = index.getTable();
  }

  public void restartPass() {
    nextSlot = 0;
    sparseTableIndex = 0;
    nextSegment = 0;
  }

  public boolean hasNextRows() {
    while (sparseTableIndex < index.getSparseTables().size()
        && (nextSegment == SparseSegments.SEGMENT_COUNT
            || !index.getSparseTables().get(sparseTableIndex).mayHaveRows())) {
      sparseTableIndex++;
      nextSegment = 0;
    }
    return nextSlot < table.getSlotLimit() || sparseTableIndex < index.getSparseTables().size();
  }

  /**
   * Examines the next page or segment, after {@link #hasNextRows}, and returns the cost.
   *
   * @param wordFilter selects among the words of rows without a record; rejects 0
   * @param recordFilter selects among the rows with a plain record
   * @param blockIds receives the selected blocks and all with a detailed record
   */
  public int selectBlocks(
      LongPredicate wordFilter, Predicate<Row> recordFilter, LongArrayList blockIds) {
    blockIds.clear();
    recordBlockIds.clear();
    int cost =
        nextSlot < table.getSlotLimit()
            ? selectFromPage(wordFilter, blockIds)
            : selectFromSegment(wordFilter, blockIds);
    for (int startIndex = 0; startIndex < recordBlockIds.size(); startIndex += batchIds.length) {
      int count = Math.min(batchIds.length, recordBlockIds.size() - startIndex);
      for (int i = 0; i < count; i++) {
        batchIds[i] = recordBlockIds.getLong(startIndex + i);
      }
      prefetcher.prefetchBlocks(index, batchIds, count);
      for (int i = 0; i < count; i++) {
        if (index.readRow(batchIds[i], row) && (!row.isPlain() || recordFilter.test(row))) {
          blockIds.addLong(batchIds[i]);
        }
      }
    }
    return cost + RECORD_COST * recordBlockIds.size();
  }

  private int selectFromPage(LongPredicate wordFilter, LongArrayList blockIds) {
    long firstSlot = nextSlot;
    nextSlot += BlockTable.PAGE_SLOTS;
    for (int i = 0; i < BlockTable.PAGE_SLOTS; i++) {
      long word = BlockTable.getWord(table.getRowAddress(firstSlot + i));
      if (RecordFormat.hasRecord(word)) {
        recordBlockIds.addLong(table.getBlockId(firstSlot + i, word));
      } else if (wordFilter.test(word)) {
        blockIds.addLong(table.getBlockId(firstSlot + i, word));
      }
    }
    return BlockTable.PAGE_SLOTS;
  }

  private int selectFromSegment(LongPredicate wordFilter, LongArrayList blockIds) {
    SparseTable sparseTable = index.getSparseTables().get(sparseTableIndex);
    int positionCount =
        sparseTable.visitSegment(
            nextSegment++,
            (blockId, word) -> {
              if (RecordFormat.hasRecord(word)) {
                recordBlockIds.addLong(blockId);
              } else if (wordFilter.test(word)) {
                blockIds.addLong(blockId);
              }
            });
    return SPARSE_ROW_COST * (positionCount + 1);
  }
}
