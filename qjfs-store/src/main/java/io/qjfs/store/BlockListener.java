package io.qjfs.store;

import org.jspecify.annotations.Nullable;

/**
 * Receives committed block changes, in edit order, on the sequencer inside {@link
 * NamespaceStore#publish} and before readers see the version. While a checkpoint loads, {@link
 * #onBlockAdded} is called from many threads instead. A null {@code construction} means that the
 * block is complete.
 *
 * <p>Deleted subtrees are freed by edits, so every server reports the same sequence of changes.
 */
public interface BlockListener {
  /** Ignores every change. */
  BlockListener NONE = new BlockListener() {};

  default void onBlockAdded(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {}

  default void onBlockChanged(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {}

  default void onBlockRemoved(long blockId, long generationStamp) {}

  /**
   * Called in a tight loop for a group of blocks before their changes, to overlap cache misses.
   *
   * @return any value loaded from the block's row, which keeps the load from being optimized away
   */
  default long prefetchBlock(long blockId) {
    return 0;
  }
}
