package io.qjfs.namespace.subtree;

import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.access.Quotas;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.AccessChangeLog;
import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.subtree.SubtreeAccessCheck.Purpose;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.history.SnapshotView;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks the access to a whole subtree without a long traversal on the sequencer. The event loop
 * checks a large subtree beforehand, and the sequencer checks what has changed since. See
 * journal/subtree-permissions.md.
 */
public final class SubtreeChecker {
  private static final int SEQUENCER_WORK_LIMIT = 4 * SuspendedWalks.WORK_PER_SLICE;

  /**
   * For a smaller subtree, a traversal costs the sequencer no more than reading the log of changes.
   */
  private static final int MIN_PREPARED_INODE_COUNT = 256;

  private record Subject(Caller caller, long rootInodeId, String path, Purpose purpose) {
    Subject {
      // The attempts of a relayed call differ in their contexts.
      caller = caller.withContext(null);
    }
  }

  private final AccessChangeLog accessChanges;
  private final SuspendedWalks<Subject, SubtreeScan> snapshotScans;
  private final SuspendedWalks<Subject, SubtreeAccessCheck> suspendedChecks;

  public SubtreeChecker(AccessChangeLog accessChanges, LongSupplier clockMillis) {
    this.accessChanges = accessChanges;
    suspendedChecks = new SuspendedWalks<>(clockMillis);
    snapshotScans = new SuspendedWalks<>(clockMillis);
  }

  public BackgroundTask getExpiryTask() {
    return (context, elapsedMillis) -> {
      snapshotScans.collectChanges(context, elapsedMillis);
      return suspendedChecks.collectChanges(context, elapsedMillis);
    };
  }

  /** Runs one slice on an event loop. Returns once access is granted. */
  public void checkReadAccess(CallContext context, PathLookup lookup, Inode root, Purpose purpose)
      throws NotReadyException, RemoteError {
    if (SnapshotView.isBelowSnapshots(context.getView(), root)) {
      checkSnapshotAccess(context, lookup, root, purpose);
      return;
    }
    var slice = new SubtreeAccessCheck.ReadSlice(context);
    finishCheck(context, lookup, root, purpose, slice);
    slice.throwIfDenied();
  }

  /** A snapshot never changes, so a plain scan suffices. */
  private void checkSnapshotAccess(
      CallContext context, PathLookup lookup, Inode root, Purpose purpose)
      throws NotReadyException, RemoteError {
    int access = Permissions.READ | Permissions.EXECUTE;
    lookup.checkAccess(root, access);
    String path = lookup.getPath().toString();
    var start = new VisitedDirectory(null, path, root.getDirectory());
    Summary summary = context.getView().getSummary(root.getDirectory());
    List<RemoteError> denials = new ArrayList<>();
    snapshotScans.finishWalk(
        context,
        lookup.getCaller().user(),
        Quotas.countNames(summary),
        new Subject(lookup.getCaller(), root.getId(), path, purpose),
        SubtreeScan.createWithFullPaths(),
        (scan, workLimit) ->
            summary.directoryCount() == 1
                || scan.scanInodes(
                    context,
                    start,
                    workLimit,
                    (_, _, _) -> {},
                    (parent, entry) -> {
                      if (!entry.isDirectory()) {
                        return;
                      }
                      if (denials.isEmpty() && !lookup.hasAccess(entry, access)) {
                        denials.add(
                            Permissions.createAccessError(
                                lookup.getCaller(),
                                access,
                                parent.formatPath(entry.name.toString()),
                                entry.getAttributes(),
                                true));
                      }
                      if (context.getView().getSummary(entry.getDirectory()).directoryCount()
                          == 1) {
                        scan.skipDirectory();
                      }
                    })
                || !denials.isEmpty());
    if (!denials.isEmpty()) {
      throw denials.getFirst();
    }
  }

  /** Runs one slice on an event loop. Returns the check once it has granted or denied access. */
  private SubtreeAccessCheck finishCheck(
      CallContext context,
      PathLookup lookup,
      Inode root,
      Purpose purpose,
      SuspendedWalks.Slice<SubtreeAccessCheck> slice)
      throws NotReadyException {
    return suspendedChecks.finishWalk(
        context,
        lookup.getCaller().user(),
        Quotas.countNames(context.getView().getSummary(root.getDirectory())),
        new Subject(lookup.getCaller(), root.getId(), lookup.getPath().toString(), purpose),
        new SubtreeAccessCheck(accessChanges, lookup, root, purpose),
        slice);
  }

  /** Returns the argument for {@link #checkRemoval}. */
  public @Nullable SubtreeAccessCheck prepareRemoval(
      CallContext context, PathLookup lookup, @Nullable Inode root) throws NotReadyException {
    NamespaceView view = context.getView();
    if (root == null
        || !SubtreeAccessCheck.isRequired(view, lookup, root)
        || Quotas.countNames(view.getSummary(root.getDirectory())) < MIN_PREPARED_INODE_COUNT) {
      return null;
    }
    return finishCheck(
        context,
        lookup,
        root,
        Purpose.REMOVAL,
        (check, workLimit) -> check.checkCommittedView(context, workLimit));
  }

  public void checkRemoval(
      CallContext context,
      PathLookup lookup,
      Inode root,
      @Nullable SubtreeAccessCheck preparedCheck)
      throws RemoteError {
    if (!SubtreeAccessCheck.isRequired(context.getView(), lookup, root)
        || (preparedCheck != null
            && preparedCheck.hasRoot(root)
            && preparedCheck.checkLatestView(context, SEQUENCER_WORK_LIMIT))
        || new SubtreeAccessCheck(accessChanges, lookup, root, Purpose.REMOVAL)
            .checkLatestView(context, SEQUENCER_WORK_LIMIT)) {
      return;
    }
    // The next attempt checks the new directories on its event loop.
    throw SubtreeAccessCheck.createUnfinishedError(ErrorType.RETRIABLE, lookup.getPath());
  }
}
