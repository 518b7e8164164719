package io.qjfs.namespace.access;

import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;

import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.history.SnapshotCoverage;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;

/** The restrictions that snapshots place on changes of the current namespace. */
public final class SnapshotRules {
  private SnapshotRules() {}

  /** Returns whether {@code inode} or a directory below it has a snapshot. */
  public static boolean containsSnapshots(NamespaceView view, Inode inode) {
    return inode.isDirectory() && HistoryReader.getUsage(view, inode).snapshotCount() > 0;
  }

  /** Refuses to delete or move a subtree with a directory that has snapshots. */
  public static void checkRemoval(NamespaceView view, PathLookup lookup, Inode inode)
      throws RemoteError {
    if (containsSnapshots(view, inode)) {
      throw new RemoteError(
          ErrorType.SNAPSHOT,
          "The directory "
              + lookup.getPath()
              + " cannot be deleted or renamed, since it or a subdirectory is snapshottable and"
              + " already has snapshots");
    }
  }

  /** Refuses a move that would put a snapshottable directory below another one. */
  public static void checkMove(NamespaceView view, Inode inode, PathLookup target)
      throws RemoteError {
    if (inode.isDirectory()
        && HistoryReader.getUsage(view, inode).snapshottableCount() > 0
        && findSnapshottableAncestor(view, target.getAncestor()) != NO_DIRECTORY) {
      throw createNestingError(target);
    }
  }

  public static RemoteError createNestingError(PathLookup lookup) {
    return new RemoteError(
        ErrorType.SNAPSHOT,
        "Nested snapshottable directories not allowed: path=" + lookup.getPath());
  }

  public static RemoteError createNotSnapshottableError(String path) {
    return new RemoteError(
        ErrorType.SNAPSHOT, "Directory is not a snapshottable directory: " + path);
  }

  /** Returns the snapshottable directory at or above {@code directory}, or none. */
  public static int findSnapshottableAncestor(NamespaceView view, int directory) {
    int ancestor = directory;
    while (ancestor != NO_DIRECTORY && HistoryReader.findSnapshots(view, ancestor) == null) {
      ancestor = view.getParent(ancestor);
    }
    return ancestor;
  }

  /** Refuses a source of {@code concat} whose blocks a snapshot has. */
  public static void checkConcatSource(
      NamespaceView view, SnapshotCoverage snapshots, PathLookup lookup, Inode file)
      throws RemoteError {
    if (snapshots.isFileShared(file)) {
      boolean mayBeFreed =
          HistoryReader.hasDeletedSnapshots(view) && !snapshots.isLocationInSnapshot(file);
      throw new RemoteError(
          mayBeFreed ? ErrorType.RETRIABLE : ErrorType.SNAPSHOT,
          "Concat: the source file " + lookup.getPath() + " is in snapshot");
    }
  }
}
