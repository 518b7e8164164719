package io.qjfs.server.copy;

import io.qjfs.common.ChunkSink;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.server.retry.RetryTableLoader;
import io.qjfs.server.state.StateLoader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;

/** Passes the chunks of the retry table and the store's image to their loader. Thread-safe. */
final class ImageSink implements ChunkSink {
  /** The number of the retry table's chunks. */
  static final int RETRY_END_CHUNK = 199;

  private final StateLoader loader;
  private final RetryLimits limits;
  private final AtomicInteger missingRetryChunkCount = new AtomicInteger();

  ImageSink(StateLoader loader, RetryLimits limits) {
    this.loader = loader;
    this.limits = limits;
  }

  @Override
  public void acceptChunk(int chunkType, ByteBuffer chunk) throws IOException {
    if (chunkType == RETRY_END_CHUNK) {
      countRetryChunks(chunk.getInt());
    } else {
      loader.acceptChunk(chunkType, chunk);
      if (RetryTableLoader.isRetryChunk(chunkType)) {
        countRetryChunks(-1);
      }
    }
  }

  /** One thread indexes the retry table, while the others receive the rest. */
  private void countRetryChunks(int delta) throws IOException {
    if (missingRetryChunkCount.addAndGet(delta) == 0) {
      loader.buildRetryTable(limits);
    }
  }
}
