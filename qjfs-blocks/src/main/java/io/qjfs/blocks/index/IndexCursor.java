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

/** Examines the {@link IndexChunks} of a pass over the index. Not thread-safe. */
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

  public IndexCursor(BlockIndex index) {
    this.index = index;
    table = index.getTable();
  }

  /**
   * Examines one chunk, and returns the cost.
   *
   * @param wordFilter selects among the words of rows without a record; rejects 0
   * @param recordFilter selects among the rows with a plain record
   * @param blockIds receives the selected blocks and all with a detailed record
   */
  public int selectChunk(
      IndexChunks chunks,
      long chunkIndex,
      LongPredicate wordFilter,
      Predicate<Row> recordFilter,
      LongArrayList blockIds) {
    blockIds.clear();
    recordBlockIds.clear();
    int segmentNumber = (int) (chunkIndex - chunks.pageCount());
    int cost =
        chunkIndex < chunks.pageCount()
            ? selectFromPage(chunkIndex * BlockTable.PAGE_SLOTS, wordFilter, blockIds)
            : selectFromSegment(
                chunks.sparseTables().get(segmentNumber / SparseSegments.SEGMENT_COUNT),
                segmentNumber % SparseSegments.SEGMENT_COUNT,
                wordFilter,
                blockIds);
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

  private int selectFromPage(long firstSlot, LongPredicate wordFilter, LongArrayList blockIds) {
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

  private int selectFromSegment(
      SparseTable sparseTable, int segment, LongPredicate wordFilter, LongArrayList blockIds) {
    int positionCount =
        sparseTable.visitSegment(
            segment,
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
