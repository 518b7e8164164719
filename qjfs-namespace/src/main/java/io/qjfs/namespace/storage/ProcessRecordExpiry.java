package io.qjfs.namespace.storage;

import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.GuardedChange;
import io.qjfs.namespace.call.SafeMode;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/** Removes the {@link ProcessRecords} of blocks that have been completed or deleted. */
public final class ProcessRecordExpiry implements BackgroundTask {
  private static final long SCAN_INTERVAL_MILLIS = 10_000;
  private static final int MAX_RECORDS_PER_EDIT = 100;
  private static final int MAX_RECORDS_PER_SCAN = 10_000;

  private long millisSinceScan;

  @Override
  public List<? extends Change> collectChanges(CallContext context, long elapsedMillis) {
    millisSinceScan += elapsedMillis;
    if (millisSinceScan < SCAN_INTERVAL_MILLIS || SafeMode.isEnabled(context.getView())) {
      return List.of();
    }
    List<Long> blockIds = new ArrayList<>();
    ProcessRecords.forEachBlock(
        context.getView(),
        (blockId, inodeId) -> {
          if (blockIds.size() < MAX_RECORDS_PER_SCAN && !isIncomplete(context, blockId, inodeId)) {
            blockIds.add(blockId);
          }
        });
    if (blockIds.size() < MAX_RECORDS_PER_SCAN) {
      millisSinceScan = 0;
    }
    return blockIds.stream()
        .gather(Gatherers.windowFixed(MAX_RECORDS_PER_EDIT))
        .map(RemovalChange::new)
        .toList();
  }

  private static boolean isIncomplete(CallContext context, long blockId, long inodeId) {
    Inode file = context.inode;
    return context.getView().readOpenFile(inodeId, file)
        && file.getConstruction() != null
        && file.getBlockId(file.getBlockCount() - 1) == blockId;
  }

  private static final class RemovalChange extends GuardedChange {
    private final List<Long> blockIds;

    RemovalChange(List<Long> blockIds) {
      this.blockIds = blockIds;
    }

    @Override
    public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) {
      for (long blockId : blockIds) {
        if (!context.getView().readFileOfIncompleteBlock(blockId, context.inode)) {
          ProcessRecords.removeBlock(blockId, edit);
        }
      }
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("process records of finished appends");
    }
  }
}
