package io.qjfs.blocks.event;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.wire.ReplicaBatch;

/**
 * The index with the block changes of every published edit. Whatever answers a call reads through
 * this class, which first applies the changes that are still in the {@link IndexUpdateQueue}. A
 * removed block may still be found. Thread-safe; the caller holds no row lock.
 */
public final class CurrentIndex {

  private final BlockIndex index;
  private final IndexUpdateQueue updates;

  public CurrentIndex(BlockIndex index, IndexUpdateQueue updates) {
    this.index = index;
    this.updates = updates;
  }

  /** Like {@link BlockIndex#readBlock}. */
  public boolean readBlock(long blockId, BlockRecord block) {
    return getIndex().readBlock(blockId, block);
  }

  /** Like {@link BlockIndex#snapshotBlock}. */
  public boolean snapshotBlock(long blockId, BlockRecord block) {
    return getIndex().snapshotBlock(blockId, block);
  }

  /** Like {@link BlockIndex#lockBlock}. */
  public boolean lockBlock(long blockId, BlockRecord block) {
    return getIndex().lockBlock(blockId, block);
  }

  public void unlockBlock(BlockRecord block) {
    index.unlockBlock(block);
  }

  /** Returns the index for several lookups, which see every edit published before this call. */
  public BlockIndex getIndex() {
    updates.applyChanges();
    return index;
  }

  /**
   * Returns the index without applying anything, for a lookup that takes no lock. Only a positive
   * result with the expected generation stamp is valid.
   */
  public BlockIndex getPossiblyStaleIndex() {
    return index;
  }

  /** Precedes the commands of a heartbeat, a queued report or a count, which cover many blocks. */
  public void applyQueuedChanges() {
    updates.applyChanges();
  }

  /**
   * Precedes a batch of an incremental report. Its usual entries commute with every queued change.
   */
  public void applyChangesFor(ReplicaBatch batch) {
    if (!batch.isFinalizedWithInitialStampThrough(index.getLastBlockId())) {
      updates.applyChanges();
    }
  }
}
