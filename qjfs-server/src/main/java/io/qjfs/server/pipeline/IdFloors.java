package io.qjfs.server.pipeline;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.GenerationStamps;
import io.qjfs.common.Epochs;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.storage.HdfsImport;
import io.qjfs.namespace.token.TokenRevocation;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;

/**
 * Raises the counters to the values at which an incarnation starts. Storage nodes and writers may
 * still use the block IDs, generation stamps and inode IDs of the edits that a rollback has lost.
 * The same edit revokes the delegation tokens, unless it is the first one after an import.
 */
record IdFloors(long incarnation) implements Change {
  /** Returns the highest incarnation whose floor one of the counters has reached. */
  static long findUsedIncarnation(NamespaceView view) {
    return Math.max(
        findIncarnation(view.getLastBlockId(), view.getLastGenerationStamp()),
        Epochs.getIncarnation(view.getLastInodeId()));
  }

  static long findIncarnation(long blockId, long generationStamp) {
    return Math.max(
        BlockIds.getWrapCount(blockId), GenerationStamps.findIncarnation(generationStamp));
  }

  boolean areReachedIn(NamespaceView view) {
    return BlockIds.getWrapCount(view.getLastBlockId()) >= incarnation
        && Math.min(view.getLastGenerationStamp(), view.getLastInodeId())
            >= Epochs.getFirstEpoch(incarnation);
  }

  /** Commit 988b1ed raised the stamp counter only to the first epoch of the incarnation. */
  GenerationStamps createStamps(NamespaceView view) {
    GenerationStamps stamps = GenerationStamps.forIncarnation(incarnation);
    return areReachedIn(view) && view.getLastGenerationStamp() < stamps.floor()
        ? new GenerationStamps(incarnation, Epochs.getFirstEpoch(incarnation))
        : stamps;
  }

  @Override
  public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
    edit.raiseCounters(
        Epochs.getFirstEpoch(incarnation),
        BlockIds.composeId(incarnation, 0),
        GenerationStamps.forIncarnation(incarnation).floor());
    if (!HdfsImport.isUnmodifiedIn(context.getView())) {
      TokenRevocation.revokeAllTokens(context.getView(), edit);
    }
    return new byte[0];
  }

  @Override
  public ChangeDescription getDescription() {
    return new ChangeDescription("");
  }
}
