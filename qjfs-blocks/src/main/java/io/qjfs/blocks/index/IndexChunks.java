package io.qjfs.blocks.index;

import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.table.SparseSegments;
import io.qjfs.blocks.table.SparseTable;
import java.util.List;

/**
 * Divides the index into pages of the block table, followed by segments of the sparse tables. Each
 * block that exists now is in exactly one chunk until its removal, so any number of {@link
 * IndexCursor}s can share a pass, in any order.
 */
public record IndexChunks(long pageCount, List<SparseTable> sparseTables) {
  public static IndexChunks divideIndex(BlockIndex index) {
    return new IndexChunks(
        index.getTable().getSlotLimit() / BlockTable.PAGE_SLOTS,
        index.getSparseTables().stream().filter(SparseTable::mayHaveRows).toList());
  }

  public long getChunkCount() {
    return pageCount + (long) sparseTables.size() * SparseSegments.SEGMENT_COUNT;
  }
}
