package io.qjfs.server.copy;

import io.qjfs.common.ChunkSink;
import java.io.IOException;

/** Produces one transfer: a header, and then parts, each of chunks that arrive in any order. */
@FunctionalInterface
interface ChunkSource {
  /** The connection to one receiver. */
  interface Transfer {
    /** The returned sink is thread-safe, and blocks until a chunk is sent. */
    ChunkSink sendHeader(byte[] header) throws IOException;

    /** Returns whether smaller chunks are worth more CPU time. */
    boolean isLinkSlow();

    /** Ends a part, and returns whether the receiver requests another. */
    boolean offerNextPart() throws IOException;
  }

  /** Runs on a thread of its own, and returns after the last chunk. */
  void writeChunks(Transfer transfer, int threadCount) throws IOException;
}
