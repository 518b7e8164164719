package io.qjfs.server.state;

import io.qjfs.common.ChunkSink;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.server.retry.RetryTableLoader;
import io.qjfs.store.NamespaceLoader;
import io.qjfs.store.NamespaceStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Builds the replicated state from checkpoint chunks, accepted on many threads in any order. */
public final class StateLoader implements ChunkSink, AutoCloseable {
  private final NamespaceLoader namespaceLoader;
  private final RetryTableLoader retryTableLoader;
  private @Nullable RetryTable retryTable;

  public StateLoader(NamespaceLoader namespaceLoader) {
    this.namespaceLoader = namespaceLoader;
    retryTableLoader = new RetryTableLoader(namespaceLoader.getRegions());
  }

  @Override
  public void acceptChunk(int chunkType, ByteBuffer chunk) throws IOException {
    ChunkSink sink = RetryTableLoader.isRetryChunk(chunkType) ? retryTableLoader : namespaceLoader;
    sink.acceptChunk(chunkType, chunk);
  }

  /** Returns the state at txid. The caller compares its recomputed digest with the checkpoint's. */
  public ReplicatedState finishLoad(long txid, RetryLimits limits, int threadCount)
      throws IOException {
    NamespaceStore store = namespaceLoader.finishLoad(txid, threadCount);
    try {
      return new ReplicatedState(store, buildRetryTable(limits));
    } catch (IOException | RuntimeException e) {
      store.close();
      throw e;
    }
  }

  /** Does this part of {@link #finishLoad} early, once the retry table's chunks have arrived. */
  public synchronized RetryTable buildRetryTable(RetryLimits limits) throws IOException {
    if (retryTable == null) {
      retryTable = retryTableLoader.buildTable(limits);
    }
    return retryTable;
  }

  /** Releases the memory, unless {@link #finishLoad} has returned. */
  @Override
  public void close() {
    namespaceLoader.close();
  }
}
