package io.qjfs.journal.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. A crash may lose any subset of the changes since the last {@link #sync}. */
public interface DiskFile extends Closeable {
  /** Returns the length in bytes. */
  long getSize() throws IOException;

  /** Reads at {@code offset} until {@code target} is full or the file ends. */
  void read(ByteBuffer target, long offset) throws IOException;

  /** Writes all remaining bytes of {@code source} at {@code offset}. */
  void write(ByteBuffer source, long offset) throws IOException;

  /** Shortens the file to at most {@code sizeBytes}. */
  void truncate(long sizeBytes) throws IOException;

  /**
   * Calls {@code fdatasync}. After a failure, unsynced data may stay readable without ever becoming
   * durable, even if a later call succeeds.
   */
  void sync() throws IOException;
}
