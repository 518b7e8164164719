package io.qjfs.namespace.fsck;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.health.BlockHealth;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.storage.ReplicaWaits;
import io.qjfs.namespace.subtree.SubtreeScan;
import io.qjfs.namespace.subtree.VisitedDirectory;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.history.SnapshotView;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.Summary;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** One part of a {@link FileSystemCheck}: a subtree without the other parts. Not thread-safe. */
final class SubtreeCheck {
  private static final int WORK_PER_SLICE = 4096;

  /** A longer path may contain an anchor of the scan, and then cannot be resolved again. */
  private static final int MAX_PART_PATH_LENGTH = 1024;

  private final Caller caller;
  private final String path;
  private final boolean isRequestedPath;
  private final boolean includesSnapshots;
  private final Predicate<String> partCreator;
  private final FsckReport report;
  private final SubtreeScan scan = new SubtreeScan("");
  private final Queue<FsckEntry> pendingEntries = new ArrayDeque<>();

  private @Nullable EntryBatch batch;
  private int nextBlockIndex;
  private long rootInodeId;
  private boolean isScanFinished;
  private @Nullable RemoteError accessError;

  /** {@code partCreator} returns whether a new part takes over the directory with a path. */
  SubtreeCheck(
      Caller caller,
      String path,
      Set<FsckOption> options,
      boolean isRequestedPath,
      Predicate<String> partCreator) {
    this.caller = caller;
    this.path = path;
    this.isRequestedPath = isRequestedPath;
    this.partCreator = partCreator;
    report = new FsckReport(options);
    includesSnapshots = options.contains(FsckOption.INCLUDE_SNAPSHOTS);
  }

  FsckReport getReport() {
    return report;
  }

  boolean isFinished() {
    return isScanFinished && pendingEntries.isEmpty();
  }

  /** Returns the next output, which may be empty. Requires a committed view of the active. */
  String runSlice(CallContext context, BlockService blocks) throws RemoteError {
    if (pendingEntries.isEmpty()) {
      collectEntries(context, blocks);
    }
    // Read before the blocks, because the last report may arrive in between.
    boolean wasAwaitingReports = mayLackReports(blocks);
    for (int work = 0;
        work < WORK_PER_SLICE && !report.isBufferFull() && !pendingEntries.isEmpty();
        work++) {
      checkNextBlock(blocks, wasAwaitingReports);
    }
    return report.takeText();
  }

  /** A count of 0 is exact. Another user's run must still fail where it lacks access. */
  private boolean isListingEmpty(CallContext context, BlockService blocks) {
    return report.listsOnlyLostBlocks()
        && context.isSuperuser(caller)
        && blocks.getStatistics().missingBlockCount() == 0;
  }

  private void collectEntries(CallContext context, BlockService blocks) throws RemoteError {
    boolean skipsSubtree = rootInodeId == 0 && isListingEmpty(context, blocks);
    context.allowSnapshotReads();
    if (includesSnapshots) {
      context.enterSnapshotView(/* listsSnapshots= */ true);
    }
    var lookup = new PathLookup(caller, ByteString.copyFromUtf8(path));
    Inode root =
        isRequestedPath
            ? lookup.requireInode(lookup.findInode(context))
            : findPartRoot(context, lookup);
    if (root == null) {
      isScanFinished = true;
      return;
    }
    lookup.checkAccess(root, getRequiredAccess(root));
    String rootPath = lookup.getPath().toString();
    EntryBatch entries = batch == null ? new EntryBatch(rootPath) : batch;
    batch = entries;
    if (rootInodeId == 0) {
      rootInodeId = root.getId();
      entries.addEntry(null, root);
    } else if (rootInodeId != root.getId()) {
      throw new RemoteError(
          ErrorType.IO, "The directory was replaced during the check: path=" + path);
    }
    isScanFinished =
        skipsSubtree
            || !root.isDirectory()
            || scan.scanInodes(
                context,
                new VisitedDirectory(null, rootPath, root.getDirectory()),
                WORK_PER_SLICE,
                (parent, name, entry) -> {
                  if (!hasAccess(context, entry)) {
                    denyAccess(parent.formatPath(name), entry);
                  }
                },
                (parent, entry) -> {
                  if (!hasAccess(context, entry)) {
                    denyAccess(formatPath(parent, entry), entry);
                  } else if (SnapshotView.isSnapshotList(context.getView(), entry)) {
                    // It is no inode.
                    return;
                  } else if (tryCreatePart(context, parent, entry)) {
                    scan.skipDirectory();
                  } else {
                    entries.addEntry(parent, entry);
                  }
                });
    if (accessError != null) {
      throw accessError;
    }
    BitSet healthyBlocks =
        report.listsHealthyBlocks()
            ? new BitSet()
            : blocks.findHealthyBlocks(entries.getBlockIds());
    entries.drainEntries(healthyBlocks, report, pendingEntries::add);
  }

  private static String formatPath(VisitedDirectory parent, Inode entry) {
    return parent.formatPath(new String(entry.getName(), UTF_8));
  }

  /** Returns null if the directory has been deleted or moved, which a single scan skips too. */
  private @Nullable Inode findPartRoot(CallContext context, PathLookup lookup) throws RemoteError {
    Inode root = lookup.resolvePath(context, context.inode);
    if (root != null) {
      lookup.checkTraversal();
    }
    return root != null && root.isDirectory() && (rootInodeId == 0 || rootInodeId == root.getId())
        ? root
        : null;
  }

  private boolean tryCreatePart(CallContext context, VisitedDirectory parent, Inode entry) {
    if (!entry.isDirectory() || parent.pathLength() > MAX_PART_PATH_LENGTH) {
      return false;
    }
    Summary summary = context.getView().getSummary(entry.getDirectory());
    return summary.fileCount() + summary.directoryCount() >= WORK_PER_SLICE
        && partCreator.test(formatPath(parent, entry));
  }

  private boolean hasAccess(CallContext context, Inode entry) {
    return context.isSuperuser(caller)
        || Permissions.grantsAccess(
            caller, entry.getAttributes(), entry.getExtension(), getRequiredAccess(entry));
  }

  private void denyAccess(String entryPath, Inode entry) {
    if (accessError == null) {
      accessError =
          Permissions.createAccessError(
              caller,
              getRequiredAccess(entry),
              entryPath,
              entry.getAttributes(),
              entry.isDirectory());
    }
  }

  private static int getRequiredAccess(Inode inode) {
    return inode.isDirectory() ? Permissions.READ | Permissions.EXECUTE : Permissions.READ;
  }

  private void checkNextBlock(BlockService blocks, boolean wasAwaitingReports) throws RemoteError {
    FsckEntry entry = pendingEntries.element();
    if (nextBlockIndex == 0 && !report.beginEntry(entry)) {
      pendingEntries.remove();
      return;
    }
    boolean hasBlock = nextBlockIndex < entry.blocks().size();
    if (hasBlock && entry.blocks().get(nextBlockIndex).isHealthy()) {
      report.countHealthyBlock();
    } else if (hasBlock) {
      // Null if the block has been deleted since the entry was collected.
      BlockHealth health = blocks.findBlockHealth(entry.blocks().get(nextBlockIndex).id());
      if (health != null) {
        if (FsckReport.isLost(entry, nextBlockIndex, health)
            && (wasAwaitingReports || mayLackReports(blocks))) {
          throw ReplicaWaits.createUnknownLocationsError();
        }
        report.addBlock(entry, nextBlockIndex, blocks.getBlockPoolId(), health);
      }
    }
    if (++nextBlockIndex >= entry.blocks().size()) {
      nextBlockIndex = 0;
      report.finishFile(pendingEntries.remove());
    }
  }

  /** A server that has just stepped down may lack a report that the new active has received. */
  private static boolean mayLackReports(BlockService blocks) {
    return blocks.isAwaitingReports() || blocks.findRecoveries() == null;
  }
}
