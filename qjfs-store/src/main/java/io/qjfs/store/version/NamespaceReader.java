package io.qjfs.store.version;

import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.PathHint;
import java.util.Collection;

/** One thread's lock-free access to the published version. Not reentrant. */
public interface NamespaceReader extends AutoCloseable {
  /**
   * Returns a view of the published version, valid until {@link #end}. Memory is not reclaimed in
   * between, so long scans use {@code NamespaceStore.pinSnapshot} instead.
   *
   * @throws IllegalStateException if the store is closed
   */
  NamespaceView beginRead();

  void end();

  /** Resolves new hints, ideally about 16, and warms the cache for them. Not during a read. */
  void resolvePaths(Collection<PathHint> hints);

  /** Returns the last txid of the version that {@link #beginRead} returned. */
  long getTxid();

  /** Unregisters this reader. */
  @Override
  void close();
}
