package io.qjfs.store.inode;

import org.jspecify.annotations.Nullable;

/**
 * Receives committed block changes in edit order, on one thread at a time, inside {@code
 * NamespaceStore.publish} or {@code NamespaceStore.replayEdits} and before readers see the version.
 * While a checkpoint loads, {@link #onBlockAdded} and {@link #onBlocksLoaded} are called from many
 * threads instead. A null {@code construction} means that the block is complete.
 *
 * <p>Deleted subtrees are freed by edits, so every server reports the same sequence of changes.
 */
public interface BlockListener {
  /** Ignores every change. */
  BlockListener NONE = new BlockListener() {};

  /** The largest {@code count} of {@link #onBlocksLoaded}. */
  int MAX_LOADED_BLOCK_COUNT = 256;

  /** Returns the memory that this listener needs for a complete block. A pure function. */
  default int getIndexBytesPerBlock(int replication) {
    return 0;
  }

  /** Adds complete blocks from a checkpoint. */
  default void onBlocksLoaded(
      long[] blockIds, long[] generationStamps, long[] lengths, int[] replications, int count) {
    for (int i = 0; i < count; i++) {
      onBlockAdded(blockIds[i], generationStamps[i], lengths[i], replications[i], null);
    }
  }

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
}
