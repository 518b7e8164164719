package io.qjfs.blocks.index;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.table.OverflowRecords;
import io.qjfs.blocks.table.SparseTable;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.common.memory.NativeMemory;

/** Reusable buffers for loading many blocks so that their cache misses overlap. Not thread-safe. */
public final class BlockPrefetcher {
  /** This many lookups of cached sparse rows cost as much as one cache miss. */
  private static final int LOOKUPS_PER_RECORD = 4;

  /** The rows of the blocks' slots in the {@link BlockTable}, whichever blocks they hold. */
  final long[] rowAddresses = new long[ReplicaBatch.CAPACITY + 1];

  private final long[] sparseIds = new long[ReplicaBatch.CAPACITY];
  private final long[] addresses = new long[3 * ReplicaBatch.CAPACITY];
  private final long[] rowIds = new long[ReplicaBatch.CAPACITY];
  private final Row row = new Row();

  /** Loads the rows and records of at most {@link ReplicaBatch#CAPACITY} blocks. */
  public void prefetchBlocks(BlockIndex index, long[] ids, int count) {
    long[] blockIds = convertToRowIds(ids, count);
    long sum = index.getTable().prefetchRows(blockIds, count, rowAddresses);
    int sparseCount =
        index.mayHaveSparseRows() ? selectSparseIds(index.getTable(), blockIds, count) : 0;
    sum += prefetchSparseRows(index, sparseCount);
    if (index.getRecords().getUsedBytes() > 0) {
      sum += prefetchRecords(index, count, sparseCount);
    }
    // Storing the sum keeps the loads from being optimized away.
    rowAddresses[count] = sum;
  }

  private long[] convertToRowIds(long[] blockIds, int count) {
    long union = 0;
    for (int i = 0; i < count; i++) {
      union |= blockIds[i];
    }
    if (!InternalIds.isInternalId(union)) {
      return blockIds;
    }
    for (int i = 0; i < count; i++) {
      rowIds[i] = InternalIds.getRowId(blockIds[i]);
    }
    return rowIds;
  }

  /** Loads the rows in which blocks that are not yet in the index will probably be stored. */
  public void prefetchNewRows(
      BlockIndex index, long[] blockIds, long[] generationStamps, int count) {
    long sum = index.getTable().prefetchRows(blockIds, count, rowAddresses);
    long slotLimit = index.getTable().getSlotLimit();
    int sparseCount = 0;
    if (index.mayHaveSparseRows()) {
      for (int i = 0; i < count; i++) {
        if (BlockIds.getSlot(blockIds[i]) >= slotLimit
            || generationStamps[i] != INITIAL_GENERATION_STAMP) {
          sparseIds[sparseCount++] = blockIds[i];
        }
      }
    }
    rowAddresses[count] = sum + prefetchSparseRows(index, sparseCount);
  }

  private long prefetchSparseRows(BlockIndex index, int sparseCount) {
    long sum = 0;
    if (sparseCount > 0) {
      for (SparseTable table : index.getSparseTables()) {
        sum += table.prefetchRows(sparseIds, sparseCount, addresses);
      }
    }
    return sum;
  }

  private int selectSparseIds(BlockTable table, long[] blockIds, int count) {
    int sparseCount = 0;
    for (int i = 0; i < count; i++) {
      if (!table.isRowOf(blockIds[i], BlockTable.getWord(rowAddresses[i]))) {
        sparseIds[sparseCount++] = blockIds[i];
      }
    }
    return sparseCount;
  }

  private long prefetchRecords(BlockIndex index, int count, int sparseCount) {
    OverflowRecords records = index.getRecords();
    int recordCount = 0;
    for (int i = 0; i < count; i++) {
      long word = BlockTable.getWord(rowAddresses[i]);
      if (RecordFormat.hasRecord(word)) {
        addresses[recordCount++] = records.getAddress(word);
      }
    }
    int lookupLimit = 2 * LOOKUPS_PER_RECORD;
    for (int i = 0; i < Math.min(sparseCount, lookupLimit); i++) {
      if (index.getSparseTable(sparseIds[i]).readRow(sparseIds[i], row)
          && RecordFormat.hasRecord(row.word)) {
        addresses[recordCount++] = records.getAddress(row.word);
        lookupLimit += LOOKUPS_PER_RECORD;
      }
    }
    long sum = 0;
    for (int i = 0; i < recordCount; i++) {
      sum += NativeMemory.getLong(addresses[i]);
    }
    return sum;
  }
}
