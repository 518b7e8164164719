package io.qjfs.server.pipeline;

<<<<<<< HEAD
import io.qjfs.blocks.BlockIds;
import io.qjfs.blocks.GenerationStamps;
||||||| 988b1ed
import io.qjfs.blocks.BlockIds;
=======
import io.qjfs.blocks.format.BlockIds;
>>>>>>> unreleased
import io.qjfs.common.Epochs;
<<<<<<< HEAD
import io.qjfs.namespace.CallContext;
import io.qjfs.namespace.Change;
import io.qjfs.namespace.ChangeDescription;
import io.qjfs.namespace.token.TokenRevocation;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.NamespaceView;
||||||| 988b1ed
import io.qjfs.namespace.CallContext;
import io.qjfs.namespace.Change;
import io.qjfs.namespace.ChangeDescription;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.NamespaceView;
=======
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
>>>>>>> unreleased

/**
 * Raises the counters to the values at which an incarnation starts. Storage nodes and writers may
 * still use the block IDs, generation stamps and inode IDs of the edits that a rollback has lost.
 * The same edit revokes the delegation tokens.
 */
record IdFloors(long incarnation) implements Change {
  /** Returns the highest incarnation whose floor one of the counters has reached. */
  static long findUsedIncarnation(NamespaceView view) {
    return Math.max(
        findIncarnation(view.getLastBlockId(), view.getLastGenerationStamp()),
        Epochs.getIncarnation(view.getLastInodeId()));
  }

  static long findIncarnation(long blockId, long generationStamp) {
<<<<<<< HEAD
    return Math.max(BlockIds.getLap(blockId), GenerationStamps.findIncarnation(generationStamp));
||||||| 988b1ed
    return Math.max(BlockIds.getLap(blockId), Epochs.getIncarnation(generationStamp));
=======
    return Math.max(BlockIds.getWrapCount(blockId), Epochs.getIncarnation(generationStamp));
>>>>>>> unreleased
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
    TokenRevocation.revokeAllTokens(context.getView(), edit);
    return new byte[0];
  }

  @Override
  public ChangeDescription getDescription() {
    return new ChangeDescription("");
  }
}
