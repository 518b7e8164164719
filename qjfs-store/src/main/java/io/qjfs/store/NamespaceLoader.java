package io.qjfs.store;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.memory.RegionSource;
import java.io.IOException;

/** Builds a store from chunks of types 1 to 99, accepted on many threads and in any order. */
public interface NamespaceLoader extends ChunkSink, AutoCloseable {
  /**
   * Completes the load, using the calling thread and {@code threadCount - 1} temporary threads.
   *
   * @return a store whose published version is at {@code txid}, with a recomputed digest
   * @throws IOException if chunks are missing or inconsistent, or the recomputed digest differs
   *     from the one in the chunks
   */
  NamespaceStore finishLoad(long txid, int threadCount) throws IOException;

  /** Returns where the tables are. */
  RegionSource getRegions();

  /** Releases the memory, unless {@link #finishLoad} has returned a store. */
  @Override
  void close();
}
