package io.qjfs.namespace.lease;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.recovery.BlockRecoveries;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.GuardedChange;
import io.qjfs.namespace.call.SafeMode;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.request.PathName;
import io.qjfs.namespace.subtree.SubtreeScan;
import io.qjfs.namespace.subtree.VisitedDirectory;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.history.FileHistory;
import io.qjfs.store.history.HistoryKeys;
import io.qjfs.store.history.RetainedFiles;
import io.qjfs.store.history.SharedBlock;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Truncates replicas to their journaled length after a rollback has lost an append. The same
 * truncation finalizes the replicas that a failed append has left open, and gives a block its first
 * stamp after a rollback.
 *
 * <p>No table maps a block to its file, so this scans the namespace in slices whenever the block
 * manager has seen such replicas. A file that a client reads does not wait for the scan. The blocks
 * that only snapshots keep come last, so the scan also finds a file that is deleted meanwhile.
 */
public final class RollbackRepair implements BackgroundTask {
  private static final LeaseHolder HOLDER =
      new LeaseHolder("qjfs-rollback-repair".getBytes(UTF_8), new byte[0]);
  private static final VisitedDirectory ROOT =
      new VisitedDirectory(null, "/", NamespaceView.ROOT_DIRECTORY);

  /** The inodes and blocks that the scan visits per millisecond. */
  private static final int SLICE_WORK_LIMIT = 1000;

  private static final int MAX_SLICES_PER_CALL = 100;

  /** Bounds the requested paths, and the running recoveries with which the scan continues. */
  private static final int MAX_PENDING_FILES = 2000;

  /** With {@code renewsStamp}, intact replicas are also recovered if their stamp is old. */
  private record RepairRequest(String path, boolean renewsStamp) {}

  private final BlockService blocks;
  private final String superuser;
  private final Set<RepairRequest> pendingRequests = ConcurrentHashMap.newKeySet();

  /** The blocks with a lost append that the running scan has found before a file's last block. */
  private final Set<Long> unrepairableBlockIds = new HashSet<>();

  private @Nullable SubtreeScan scan;

  /** The inode ID at which the scan continues among the file histories, or 0 before those. */
  private long nextHistoryId;

  public RollbackRepair(BlockService blocks, String superuser) {
    this.blocks = blocks;
    this.superuser = superuser;
  }

  /** Any thread may call this. */
  public void requestIfNeeded(PathName path, Inode file) {
    if (needsRepair(file)) {
      requestRepair(path);
    }
  }

  /** Any thread may call this. */
  public void requestRepair(PathName path) {
    addRequest(new RepairRequest(path.toString(), false));
  }

  /** Requests a new stamp for a last block that {@link #predatesRollback}, from any thread. */
  public void requestNewStamp(PathName path) {
    addRequest(new RepairRequest(path.toString(), true));
  }

  private void addRequest(RepairRequest request) {
    if (pendingRequests.size() < MAX_PENDING_FILES) {
      pendingRequests.add(request);
    }
  }

  @Override
  public List<Change> collectChanges(CallContext context, long elapsedMillis) {
    BlockRecoveries recoveries = blocks.findRecoveries();
    if (recoveries == null
        || !blocks.hasInitialReports()
        || SafeMode.isEnabled(context.getView())) {
      return List.of();
    }
    List<Change> changes = new ArrayList<>();
    for (RepairRequest request : new ArrayList<>(pendingRequests)) {
      pendingRequests.remove(request);
      changes.add(new RepairChange(request));
    }
    if (scan == null && recoveries.pollLostAppends()) {
      scan = SubtreeScan.createWithFullPaths();
    }
    int sliceCount =
        recoveries.getAttemptCount() < MAX_PENDING_FILES
            ? Math.clamp(elapsedMillis, 0, MAX_SLICES_PER_CALL)
            : 0;
    SubtreeScan.Visitor visitor =
        (parent, name, entry) -> {
          if (visitFile(entry)) {
            changes.add(new RepairChange(new RepairRequest(parent.formatPath(name), false)));
          }
        };
    for (; sliceCount > 0 && scan != null && changes.isEmpty(); sliceCount--) {
      if (nextHistoryId == 0) {
        nextHistoryId =
            scan.scanEntries(context, ROOT, SLICE_WORK_LIMIT, (_, _, _) -> {}, visitor) ? 1 : 0;
      } else if (scanHistories(context, changes)) {
        scan = null;
        nextHistoryId = 0;
        recoveries.setUnrepairableBlocks(unrepairableBlockIds);
        unrepairableBlockIds.clear();
      }
    }
    return changes;
  }

  /** Visits the retained blocks of one slice, and returns whether it was the last one. */
  private boolean scanHistories(CallContext context, List<Change> changes) {
    int[] remainingWork = {SLICE_WORK_LIMIT};
    context
        .getView()
        .scanRecords(
            RecordType.FILE_HISTORY,
            HistoryKeys.encodeKey(nextHistoryId),
            (key, value) -> {
              FileHistory history = FileHistory.fromBytes(HistoryKeys.decodeNumber(key, 0), value);
              for (SharedBlock block : history.blocks.values()) {
                if (readBlockToRepair(history, block.id, context.inode)) {
                  changes.add(new RetainedRepairChange(history.inodeId, block.id));
                }
              }
              nextHistoryId = history.inodeId + 1;
              remainingWork[0] -= 1 + history.blocks.size();
              return remainingWork[0] > 0;
            });
    return remainingWork[0] > 0;
  }

  /** The source of a running copy must keep its stamp, so its repair waits for a later scan. */
  private boolean readBlockToRepair(FileHistory history, long blockId, Inode result) {
    SharedBlock block = history.blocks.get(blockId);
    if (block == null || !block.isRetained() || history.copyBlockId != 0) {
      return false;
    }
    RetainedFiles.readBlock(history, block, result);
    return needsRepair(result);
  }

  /** Returns whether {@code file} needs a repair, which only its last block can get. */
  private boolean visitFile(Inode file) {
    for (int index = 0; index < file.getBlockCount() - 1; index++) {
      if (hasLostAppend(file, index)) {
        unrepairableBlockIds.add(file.getBlockId(index));
      }
    }
    return needsRepair(file);
  }

  private boolean needsRepair(Inode file) {
    return file.getBlockCount() > 0
        && !file.getAttributes().isStriped()
        && file.getConstruction() == null
        && (hasLostAppend(file, file.getBlockCount() - 1)
            || (!file.isOpen()
                && blocks.hasFailedAppend(file.getBlockId(file.getBlockCount() - 1))));
  }

  public boolean hasLostAppend(Inode file, int index) {
    return predatesRollback(file, index) && blocks.hasLostAppend(file.getBlockId(index));
  }

  /** Returns whether {@code file} has a last block that {@link #predatesRollback}. */
  public boolean hasOldStamp(Inode file) {
    return file.getBlockCount() > 0 && predatesRollback(file, file.getBlockCount() - 1);
  }

  /** False for a block group, which no append or truncation rewrites. */
  private boolean predatesRollback(Inode file, int index) {
    return !file.getAttributes().isStriped()
        && blocks
            .getGenerationStamps()
            .predatesRollback(file.getBlockId(index), file.getBlockGenerationStamp(index));
  }

  /** Refuses to place a block after one that may need a repair, which only a last block can get. */
  public void checkLastBlock(PathName path, Inode file) throws RemoteError {
    int index = file.getBlockCount() - 1;
    if (index < 0
        || file.getBlockLength(index) >= file.getAttributes().getBlockSize()
        || !predatesRollback(file, index)
        || !blocks.isMissing(file.getBlockId(index))) {
      return;
    }
    requestIfNeeded(path, file);
    throw new RemoteError(
        blocks.isAwaitingReports() || needsRepair(file) ? ErrorType.RETRIABLE : ErrorType.IO,
        "blockId=%d of %s has no valid replica, and no new stamp since the last rollback"
            .formatted(file.getBlockId(index), path));
  }

  /** Starts a recovery that truncates the replicas of a complete last block to its length. */
  public void startTruncation(CallContext context, PathName path, Inode file, EditBuilder edit)
      throws RemoteError {
    int index = file.getBlockCount() - 1;
    long[] sourceKeys = BlockReopening.getSourceKeys(blocks, path, file.getBlockId(index));
    edit.openFile(file, HOLDER.name(), HOLDER.host());
    truncateReplicas(context, file, sourceKeys, edit);
  }

  private void truncateReplicas(
      CallContext context, Inode file, long[] sourceKeys, EditBuilder edit) {
    int index = file.getBlockCount() - 1;
    var truncation =
        new BlockConstruction(
            BlockConstruction.State.UNDER_TRUNCATION,
            BlockReopening.computeNextStamp(blocks, context.getView(), file),
            sourceKeys);
    edit.updateLastBlock(
        file, file.getBlockGenerationStamp(index), file.getBlockLength(index), truncation);
  }

  /** Returns whether {@link #startTruncation} has opened {@code file}. */
  public static boolean isRepairing(Inode file) {
    return Arrays.equals(file.getHolder(), HOLDER.name()) && file.getClientMachine().length == 0;
  }

  /** Repairs a file unless it has changed since the scan. */
  private final class RepairChange extends GuardedChange {
    private final String path;
    private final boolean renewsStamp;

    RepairChange(RepairRequest request) {
      path = request.path();
      renewsStamp = request.renewsStamp();
    }

    @Override
    public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
        throws RemoteError {
      var lookup = new PathLookup(Caller.createLocal(superuser), ByteString.copyFromUtf8(path));
      Inode file = lookup.resolvePath(context, context.inode);
      if (file != null
          && (needsRepair(file) || (renewsStamp && !file.isOpen() && hasOldStamp(file)))) {
        startTruncation(context, lookup.getPath(), file, edit);
      }
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription(path, null, "rollback repair");
    }
  }

  /** Repairs a block that only snapshots keep. */
  private final class RetainedRepairChange extends GuardedChange {
    private final long inodeId;
    private final long blockId;

    RetainedRepairChange(long inodeId, long blockId) {
      this.inodeId = inodeId;
      this.blockId = blockId;
    }

    @Override
    public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) {
      FileHistory history = FileHistory.findHistory(context.getView(), inodeId);
      if (history != null && readBlockToRepair(history, blockId, context.inode)) {
        long[] sourceKeys = blocks.getSourceNodeKeys(blockId);
        if (sourceKeys.length > 0) {
          truncateReplicas(context, context.inode, sourceKeys, edit);
        }
      }
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("blk_" + blockId, null, "rollback repair");
    }
  }
}
