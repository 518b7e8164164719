package io.qjfs.checkpoint;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The bytes of a checkpoint, local or remote. Thread-safe. toString names it in messages. */
interface RangeSource extends Closeable {
  /** Sequential access to one range, by one thread. */
  interface Range extends Closeable {
    /** Fills the remainder of a heap buffer. */
    void readFully(ByteBuffer buffer) throws IOException;

    @Override
    default void close() throws IOException {}
  }

  long getSizeBytes() throws IOException;

  Range openRange(long offset, long lengthBytes) throws IOException;

  default ByteBuffer readRange(long offset, int lengthBytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(lengthBytes);
    try (Range range = openRange(offset, lengthBytes)) {
      range.readFully(buffer);
    }
    return buffer.flip();
  }

  @Override
  default void close() throws IOException {}
}
