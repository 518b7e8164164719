package io.qjfs.common;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Receives the independent chunks of a checkpoint, from many threads and in any order. */
@FunctionalInterface
public interface ChunkSink {
  /**
   * Consumes the remaining bytes of {@code chunk}. The caller may reuse the buffer afterwards.
   *
   * @param chunkType 1 to 99 for the namespace store, 100 and above for the server's own state
   */
  void acceptChunk(int chunkType, ByteBuffer chunk) throws IOException;
}
