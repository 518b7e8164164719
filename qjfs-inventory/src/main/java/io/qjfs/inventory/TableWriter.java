package io.qjfs.inventory;

import io.qjfs.store.inode.Inode;
import java.io.IOException;

/** Writes one file. Many threads encode batches of rows, and append them in any order. */
interface TableWriter {
  /** Rows that one thread encodes in memory. */
  interface Batch {
    /** {@code path} is reused after the call. */
    void addRow(byte[] path, int pathLength, Inode inode);

    /** Appends at least one row to the file, and ends the batch. */
    void appendRows() throws IOException;
  }

  Batch createBatch();

  /** Follows the last batch. */
  void finishFile() throws IOException;
}
