package io.qjfs.blocks.index;

import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.table.SparseSegments;
import io.qjfs.blocks.table.SparseTable;
import io.qjfs.blocks.wire.ReplicaBatch;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.agrona.collections.LongArrayList;

/** Examines the {@link IndexChunks} of a pass over the index. Not thread-safe. */
public final class IndexCursor {
  /** Examines many words in one loop, which is twice as fast as a call for each. */
  @FunctionalInterface
  public interface WordFilter {
    /**
     * Stores the indexes of the selected words, and returns their number. It selects every word
     * with a record, and no zero.
     */
    int selectWords(long[] words, int wordCount, int[] indexes);

    /** {@code predicate} selects among the used rows without a record. */
    static WordFilter fromPredicate(LongPredicate predicate) {
      return (words, wordCount, indexes) -> {
        int count = 0;
        for (int i = 0; i < wordCount; i++) {
          if (RecordFormat.hasRecord(words[i]) || (words[i] != 0 && predicate.test(words[i]))) {
            indexes[count++] = i;
          }
        }
        return count;
      };
    }
  }

  // In units of one row of the block table.
  private static final int SPARSE_ROW_COST = 2;
  private static final int RECORD_COST = 8;

  private final BlockIndex index;
  private final BlockTable table;
  private final LongArrayList recordBlockIds = new LongArrayList();
  private final BlockPrefetcher prefetcher = new BlockPrefetcher();
  private final long[] batchIds = new long[ReplicaBatch.CAPACITY];
  private final Row row = new Row();
  private final LongArrayList sparseIds = new LongArrayList();
  private long[] words = new long[BlockTable.PAGE_SLOTS];
  private int[] indexes = new int[BlockTable.PAGE_SLOTS];

  public IndexCursor(BlockIndex index) {
    this.index = index;
    table = index.getTable();
  }

  /**
   * Examines one chunk, and returns the cost.
   *
   * @param recordFilter selects among the rows with a plain or compact record
   * @param blockIds receives the selected blocks and all with a detailed record
   */
  public int selectChunk(
      IndexChunks chunks,
      long chunkIndex,
      WordFilter wordFilter,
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
        if (index.readRow(batchIds[i], row)
            && (!(row.isPlain() || row.isCompactGroup()) || recordFilter.test(row))) {
          blockIds.addLong(batchIds[i]);
        }
      }
    }
    return cost + RECORD_COST * recordBlockIds.size();
  }

  private int selectFromPage(long firstSlot, WordFilter wordFilter, LongArrayList blockIds) {
    table.copyWords(firstSlot, words);
    int count = wordFilter.selectWords(words, BlockTable.PAGE_SLOTS, indexes);
    for (int i = 0; i < count; i++) {
      long word = words[indexes[i]];
      addBlock(table.getBlockId(firstSlot + indexes[i], word), word, blockIds);
    }
    return BlockTable.PAGE_SLOTS;
  }

  private int selectFromSegment(
      SparseTable sparseTable, int segment, WordFilter wordFilter, LongArrayList blockIds) {
    sparseIds.clear();
    int positionCount = sparseTable.visitSegment(segment, this::addSparseRow);
    int count = wordFilter.selectWords(words, sparseIds.size(), indexes);
    for (int i = 0; i < count; i++) {
      addBlock(sparseIds.getLong(indexes[i]), words[indexes[i]], blockIds);
    }
    return SPARSE_ROW_COST * (positionCount + 1);
  }

  private void addSparseRow(long blockId, long word) {
    if (sparseIds.size() == words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
      indexes = new int[words.length];
    }
    words[sparseIds.size()] = word;
    sparseIds.addLong(blockId);
  }

  private void addBlock(long blockId, long word, LongArrayList blockIds) {
    (RecordFormat.hasRecord(word) ? recordBlockIds : blockIds).addLong(blockId);
  }
}
