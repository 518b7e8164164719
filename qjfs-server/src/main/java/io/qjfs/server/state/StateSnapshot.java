package io.qjfs.server.state;

import io.qjfs.common.ChunkSink;
import io.qjfs.server.retry.RetrySnapshot;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.IOException;

/**
 * A pinned committed version, usable on any thread.
 *
 * @param epoch the epoch of the last edit
 * @param journaledVersion the txid, with the digest that the journal records for it
 */
public record StateSnapshot(
    long epoch,
    StateVersion journaledVersion,
    NamespaceSnapshot namespace,
    RetrySnapshot retryTable)
    implements AutoCloseable {
  /** Writes every checkpoint chunk and returns the digest recomputed from the written records. */
  public long writeChunks(ChunkSink sink, int threadCount) throws IOException {
    return retryTable.writeChunks(sink) + namespace.writeChunks(sink, threadCount);
  }

  @Override
  public void close() {
    namespace.close();
    retryTable.close();
  }
}
