package io.qjfs.store.replay;

import io.qjfs.common.ParallelTask;
import io.qjfs.store.edit.EditApplier;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.inode.BlockEventQueue;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.tree.NamespacePrefetcher;
import io.qjfs.store.version.LatestVersion;

/**
 * Applies {@link CompactedEdits} in slices. A pool thread reports the block changes of one slice
 * while the sequencer applies the next. Sequencer only.
 */
public final class EditReplayer {
  /** About 1 ms of work, which is long enough to be worth waking a thread. */
  private static final int SLICE_BYTES = 64 << 10;

  private final LatestVersion latest;
  private final EditApplier applier;
  private final FileStager stager;
  private final EditPrefetcher prefetcher;
  private final BlockEventQueue previousSliceEvents;

  /** The start of the next slice. */
  private int position;

  public EditReplayer(
      LatestVersion latest,
      EditApplier applier,
      FileStager stager,
      NamespacePrefetcher prefetcher) {
    this.stager = stager;
    this.latest = latest;
    this.applier = applier;
    this.prefetcher = new EditPrefetcher(prefetcher, latest.tables.directories.getMaxDirectory());
    previousSliceEvents = latest.blockEvents.newQueueWithSameListener();
  }

  /** Staged files bypass the code that preserves snapshots. */
  public boolean canReplay(CompactedEdits edits) {
    return !edits.hasSnapshotPrimitives && !latest.counters.hasSnapshotHistory;
  }

  public void replayEdits(CompactedEdits edits) {
    if (!canReplay(edits)) {
      throw new IllegalStateException("Compacted edits cannot be replayed beside snapshots");
    }
    stager.runWithStagedFiles(edits.stagedFiles, () -> applySlices(edits));
    Counters folded = edits.counters;
    latest.counters.raiseLastValues(
        folded.lastInodeId, folded.lastBlockId, folded.lastGenerationStamp);
    latest.counters.blockCount += folded.blockCount;
  }

  private void applySlices(CompactedEdits edits) {
    position = 0;
    applySlice(edits.primitives);
    while (position < edits.primitives.getSize()) {
      latest.blockEvents.moveEventsTo(previousSliceEvents);
      ParallelTask.runBoth(
          () -> previousSliceEvents.deliverEventsWith(edits.blockEvents),
          () -> applySlice(edits.primitives));
    }
    latest.blockEvents.deliverEventsWith(edits.blockEvents);
  }

  private void applySlice(ByteWriter primitives) {
    int limit = Math.min(primitives.getSize(), position + SLICE_BYTES);
    while (position < limit && !applier.isEventQueueFull()) {
      int end = prefetcher.prefetchGroup(primitives.getArray(), position, primitives.getSize());
      position = applier.applyPrimitives(primitives.getArray(), position, end, true);
    }
  }
}
