package io.qjfs.store;

/** One thread's lock-free access to the published version. Not reentrant. */
public interface NamespaceReader extends AutoCloseable {
  /**
   * Returns a view of the published version, valid until {@link #end}. Memory is not reclaimed in
   * between, so long scans use {@link NamespaceStore#pinSnapshot} instead.
   *
   * @throws IllegalStateException if the store is closed
   */
  NamespaceView begin();

  void end();

  /** Returns the last txid of the version that {@link #begin} returned. */
  long getTxid();

  /** Unregisters this reader. */
  @Override
  void close();
}
