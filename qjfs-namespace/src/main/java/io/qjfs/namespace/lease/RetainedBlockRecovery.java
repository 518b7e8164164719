package io.qjfs.namespace.lease;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.recovery.BlockRecoveries;
import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.GuardedChange;
import io.qjfs.namespace.call.SafeMode;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.history.RetainedFiles;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts the recovery of each incomplete block whose file was deleted while a snapshot has some of
 * its bytes. Once complete, the block is replicated like any other. Not thread-safe.
 */
public final class RetainedBlockRecovery implements BackgroundTask {
  private static final long SCAN_INTERVAL_MILLIS = 500;
  private static final int MAX_RECOVERIES_PER_SCAN = 1000;

  private final BlockService blocks;
  private long millisSinceScan;

  public RetainedBlockRecovery(BlockService blocks) {
    this.blocks = blocks;
  }

  @Override
  public List<Change> collectChanges(CallContext context, long elapsedMillis) {
    NamespaceView view = context.getView();
    BlockRecoveries recoveries = blocks.findRecoveries();
    millisSinceScan += elapsedMillis;
    if (millisSinceScan < SCAN_INTERVAL_MILLIS
        || !view.hasUsedSnapshots()
        || recoveries == null
        || SafeMode.isEnabled(view)) {
      return List.of();
    }
    millisSinceScan = 0;
    List<Change> changes = new ArrayList<>();
    RetainedFiles.forEachIncompleteBlock(
        view,
        context.inode,
        file -> {
          long blockId = file.getBlockId(0);
          long recoveryId = LeaseRecovery.getRecoveryId(file);
          if (recoveryId == 0 || recoveries.needsNewId(blockId, recoveryId)) {
            changes.add(new RecoveryChange(blockId, recoveryId));
          }
          return changes.size() < MAX_RECOVERIES_PER_SCAN;
        });
    return changes;
  }

  private final class RecoveryChange extends GuardedChange {
    private final long blockId;
    private final long recoveryId;

    RecoveryChange(long blockId, long recoveryId) {
      this.blockId = blockId;
      this.recoveryId = recoveryId;
    }

    @Override
    public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) {
      Inode file = context.inode;
      if (RetainedFiles.readIncompleteBlock(context.getView(), blockId, file)
          && LeaseRecovery.getRecoveryId(file) == recoveryId) {
        LeaseRecovery.startBlockRecovery(blocks, context.getView(), file, edit);
      }
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("blk_" + blockId, null, "block recovery");
    }
  }
}
