package io.qjfs.server.copy;

import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.BlockListener;
import org.jspecify.annotations.Nullable;

/** Drops a store's block changes until the store has reached the version of a copied index. */
public final class GatedBlockListener implements BlockListener {
  private final BlockListener target;
  private boolean isOpen;

  public GatedBlockListener(BlockListener target) {
    this.target = target;
  }

  /** Call it before the store is passed to its sequencer. */
  public void openGate() {
    isOpen = true;
  }

  @Override
  public int getIndexBytesPerBlock(int replication) {
    return target.getIndexBytesPerBlock(replication);
  }

  @Override
  public void onBlockAdded(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {
    if (isOpen) {
      target.onBlockAdded(blockId, generationStamp, length, replication, construction);
    }
  }

  @Override
  public void onBlockChanged(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {
    if (isOpen) {
      target.onBlockChanged(blockId, generationStamp, length, replication, construction);
    }
  }

  @Override
  public void onBlockRemoved(long blockId, long generationStamp) {
    if (isOpen) {
      target.onBlockRemoved(blockId, generationStamp);
    }
  }
}
