package io.qjfs.blocks.table;

import io.qjfs.blocks.format.Row;

/** Off-heap rows by block ID. Thread-safe. A thread holds at most one row lock. */
public sealed interface RowTable permits BlockTable, SparseTable {
  /** Copies a row without waiting for its lock. Returns false if the block is absent. */
  boolean readRow(long blockId, Row row);

  /** Locks and copies a row. Returns false, holding no lock, if the block is absent. */
  boolean lockExistingRow(long blockId, Row row);

  /** Returns {@code generationStamp} if the block's row can hold it, or else the initial stamp. */
  long chooseRowStamp(long blockId, long generationStamp);

  /** Stores a locked row, new or existing, with a stamp from {@link #chooseRowStamp}. */
  void writeRow(Row row, long word, long extension, long rowStamp);

  /** Removes a locked row. */
  void removeRow(Row row);
}
