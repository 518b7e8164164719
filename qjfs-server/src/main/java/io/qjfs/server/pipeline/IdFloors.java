package io.qjfs.server.pipeline;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.common.Epochs;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;

/**
 * Raises the counters to the values at which an incarnation starts. Storage nodes and writers may
 * still use the block IDs, generation stamps and inode IDs of the edits that a rollback has lost.
 */
record IdFloors(long incarnation) implements Change {
  /** Returns the highest incarnation whose floor one of the counters has reached. */
  static long findUsedIncarnation(NamespaceView view) {
    return findIncarnation(
        view.getLastBlockId(), Math.max(view.getLastGenerationStamp(), view.getLastInodeId()));
  }

  static long findIncarnation(long blockId, long generationStamp) {
    return Math.max(BlockIds.getWrapCount(blockId), Epochs.getIncarnation(generationStamp));
  }

  boolean areReachedIn(NamespaceView view) {
    return BlockIds.getWrapCount(view.getLastBlockId()) >= incarnation
        && Math.min(view.getLastGenerationStamp(), view.getLastInodeId())
            >= Epochs.getFirstEpoch(incarnation);
  }

  @Override
  public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
    long floor = Epochs.getFirstEpoch(incarnation);
    edit.raiseCounters(floor, BlockIds.composeId(incarnation, 0), floor);
    return new byte[0];
  }

  @Override
  public ChangeDescription getDescription() {
    return new ChangeDescription("");
  }
}
