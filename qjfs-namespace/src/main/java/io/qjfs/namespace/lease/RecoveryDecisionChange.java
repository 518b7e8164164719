package io.qjfs.namespace.lease;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.recovery.RecoveryDecision;
import io.qjfs.blocks.recovery.RecoveryDecision.Action;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.GuardedChange;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Limits;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.history.RetainedFiles;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;

/** Journals a {@link RecoveryDecision}, unless its attempt has ended in the meantime. */
final class RecoveryDecisionChange extends GuardedChange {
  private final BlockService blocks;
  private final RecoveryDecision decision;

  RecoveryDecisionChange(BlockService blocks, RecoveryDecision decision) {
    this.blocks = blocks;
    this.decision = decision;
  }

  @Override
  public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) {
    Inode file = context.inode;
    if (!context.getView().readFileOfIncompleteBlock(decision.blockId(), file)
        || LeaseRecovery.getRecoveryId(file) != decision.recoveryId()) {
      return Outcomes.EMPTY;
    }
    long length = Math.min(decision.length(), Limits.MAX_BLOCK_SIZE);
    if (decision.action() == Action.RETRY) {
      LeaseRecovery.startBlockRecovery(blocks, context.getView(), file, edit);
    } else if (decision.action() == Action.TRUNCATE || length < decision.length()) {
      var truncation =
          new BlockConstruction(
              BlockConstruction.State.UNDER_TRUNCATION,
              BlockReopening.computeNextStamp(
                  blocks, context.getView(), file, file.getBlockCount() - 1, length),
              decision.holderKeys());
      edit.updateLastBlock(file, getLastBlockStamp(file), length, truncation);
    } else {
      completeLastBlock(file, length, edit);
      if (!RetainedFiles.isRetainedFile(file)) {
        edit.closeFile(
            file.getId(),
            RollbackRepair.isRepairing(file) ? file.getModificationTime() : timeMillis);
      }
    }
    return Outcomes.EMPTY;
  }

  private void completeLastBlock(Inode file, long length, EditBuilder edit) {
    if (length == 0) {
      edit.removeLastBlock(file);
    } else if (decision.holderKeys().length == 0) {
      // The block is missing. It keeps its stamp, so a replica that returns is never deleted.
      edit.updateLastBlock(file, getLastBlockStamp(file), length, null);
    } else {
      // The new stamp invalidates every known replica, and a server may get the reports of the
      // recovered ones late. So the journal names their nodes, as for a pipeline.
      BlockConstruction holders = BlockConstruction.ofTargets(decision.holderKeys());
      edit.updateLastBlock(file, decision.recoveryId(), length, holders);
      edit.updateLastBlock(file, decision.recoveryId(), length, null);
    }
  }

  private static long getLastBlockStamp(Inode file) {
    return file.getBlockGenerationStamp(file.getBlockCount() - 1);
  }

  @Override
  public ChangeDescription getDescription() {
    return new ChangeDescription("blk_" + decision.blockId(), null, "block recovery");
  }
}
