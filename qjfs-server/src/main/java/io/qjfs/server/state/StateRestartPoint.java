package io.qjfs.server.state;

import io.qjfs.common.ChunkSink;
import io.qjfs.server.retry.RetrySnapshot;
import io.qjfs.store.snapshot.StoreRestartPoint;
import java.io.IOException;

/**
 * A committed version to which the next process can return the retained state. Any thread.
 *
 * @param epoch the epoch of the last edit
 * @param journaledVersion the txid, with the digest that the journal records for it
 */
public record StateRestartPoint(
    long epoch,
    StateVersion journaledVersion,
    StoreRestartPoint namespace,
    RetrySnapshot retryTable)
    implements AutoCloseable {
  /** Writes the state that is on the heap, once. */
  public void writeChunks(ChunkSink sink) throws IOException {
    retryTable.writeRestartChunks(sink);
    namespace.writeChunks(sink);
  }

  @Override
  public void close() {
    namespace.close();
    retryTable.close();
  }
}
