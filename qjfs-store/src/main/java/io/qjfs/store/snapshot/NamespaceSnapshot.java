package io.qjfs.store.snapshot;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.FeatureLevel;
import java.io.IOException;

/** A pinned version, for use on any thread. It retains only the memory that it can see. */
public interface NamespaceSnapshot extends AutoCloseable {
  long getTxid();

  /** Returns the level at this version, which selects the format of {@link #writeChunks}. */
  FeatureLevel getFeatureLevel();

  /** Returns the incremental digest that {@code NamespaceStore.sealVersion} returned. */
  long getDigest();

  /**
   * Writes every chunk, using the calling thread and {@code threadCount - 1} temporary threads.
   *
   * @return the digest recomputed from the written records
   */
  long writeChunks(ChunkSink sink, int threadCount) throws IOException;

  /**
   * Writes the memory image, which a server with the same memory layout loads several times faster
   * than a checkpoint. Neither side recomputes the digest.
   */
  void writeImage(ChunkSink sink, int threadCount) throws IOException;

  @Override
  void close();
}
