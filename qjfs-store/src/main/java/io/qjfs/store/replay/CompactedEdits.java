package io.qjfs.store.replay;

import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.inode.BlockEventQueue;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Counters;

/**
 * Consecutive edits from {@code NamespaceStore.compactEdits}, to be replayed once on that store.
 */
public final class CompactedEdits {
  final ByteWriter primitives = new ByteWriter();

  /** The block events of the folded primitives. */
  final BlockEventQueue blockEvents = new BlockEventQueue(BlockListener.NONE);

  final StagedFiles stagedFiles = new StagedFiles();

  /** The highest IDs and generation stamp, and the number of blocks, of the folded files. */
  final Counters counters = new Counters();

  long excessUndoBytes;

  /** If true, the other fields are incomplete. */
  boolean hasSnapshotPrimitives;

  CompactedEdits() {}

  /** Returns the undo bytes that are not proportional to the edits' size ({@link ReplayCost}). */
  public long getExcessUndoBytes() {
    return excessUndoBytes;
  }
}
