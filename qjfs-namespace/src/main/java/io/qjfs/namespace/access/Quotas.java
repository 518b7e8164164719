package io.qjfs.namespace.access;

import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.attribute.Quota;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.history.SnapshotCoverage;
import io.qjfs.store.history.SnapshotUsage;
import io.qjfs.store.history.SnapshotView;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.Summary;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks that growth stays within the quota of each directory above an inode. */
public final class Quotas {
  private record Growth(long removedNames, long addedNames, long addedSpace) {}

  private Quotas() {}

  /** Checks growth at a resolved path. */
  public static void checkGrowth(
      CallContext context, PathLookup lookup, long nameDelta, long spaceDelta) throws RemoteError {
    checkAncestors(context, lookup, 0, new Growth(0, nameDelta, spaceDelta));
  }

  /** Checks an overwrite, which fails if a name quota is already exceeded. */
  public static void checkOverwrite(
      CallContext context, PathLookup lookup, Inode replaced, SnapshotCoverage snapshots)
      throws RemoteError {
    if (lookup.hasQuota()) {
      checkAncestors(
          context, lookup, 0, new Growth(snapshots.isLocationInSnapshot(replaced) ? 0 : 1, 1, 0));
    }
  }

  /** Checks a rename. It changes the usage only of directories below the common ancestor. */
  public static void checkMove(
      CallContext context,
      PathLookup source,
      Inode moved,
      PathLookup destination,
      @Nullable Inode replaced)
      throws RemoteError {
    if (!destination.hasQuota()) {
      return;
    }
    int firstDepth = findSharedDepth(context.getView(), source, destination) + 1;
    Summary usage = summarizeInode(context.getView(), moved);
    long nameDelta = countNames(usage) - (replaced == null ? 0 : 1);
    long spaceDelta = usage.spaceConsumed() - (replaced == null ? 0 : replaced.getSpaceConsumed());
    checkAncestors(context, destination, firstDepth, new Growth(0, nameDelta, spaceDelta));
  }

  /** Returns the depth of the deepest directory at or above the ancestors of both lookups. */
  private static int findSharedDepth(NamespaceView view, PathLookup first, PathLookup second) {
    int firstDirectory = first.getAncestor();
    int secondDirectory = second.getAncestor();
    int depth = Math.max(first.getAncestorDepth(), second.getAncestorDepth());
    for (; firstDirectory != secondDirectory; depth--) {
      if (depth <= first.getAncestorDepth()) {
        firstDirectory = view.getParent(firstDirectory);
      }
      if (depth <= second.getAncestorDepth()) {
        secondDirectory = view.getParent(secondDirectory);
      }
    }
    return depth;
  }

  /** Checks growth of a file that was found by inode ID. */
  public static void checkFileGrowth(
      CallContext context, Inode file, Supplier<String> path, long spaceDelta) throws RemoteError {
    NamespaceView view = context.getView();
    for (int directory = view.findAncestorWithExtension(file.getParent());
        directory != NamespaceView.NO_DIRECTORY;
        directory = view.findAncestorWithExtension(view.getParent(directory))) {
      checkDirectory(
          context,
          directory,
          new Growth(0, 0, spaceDelta),
          () -> "a directory above " + path.get());
    }
  }

  private static void checkAncestors(
      CallContext context, PathLookup lookup, int firstDepth, Growth growth) throws RemoteError {
    if (!lookup.hasQuota()) {
      return;
    }
    int directory = lookup.getAncestor();
    for (int depth = lookup.getAncestorDepth(); depth >= firstDepth; depth--) {
      int prefixDepth = depth;
      checkDirectory(context, directory, growth, () -> lookup.getPath().formatPrefix(prefixDepth));
      directory = context.getView().getParent(directory);
    }
  }

  private static void checkDirectory(
      CallContext context, int directory, Growth growth, Supplier<String> name) throws RemoteError {
    context.getView().readDirectory(directory, context.scratchInode);
    byte[] extension = context.scratchInode.getExtension();
    if (!InodeExtension.hasFlag(extension, InodeExtension.HAS_QUOTA)) {
      return;
    }
    Quota quota = InodeExtension.decodeQuota(extension);
    Summary usage = summarizeInode(context.getView(), context.scratchInode);
    long nameCount = countNames(usage) - growth.removedNames();
    if (exceedsLimit(quota.nameLimit(), nameCount, growth.addedNames())) {
      throw new RemoteError(
          ErrorType.NAME_QUOTA_EXCEEDED,
          "The name quota of %s is exceeded: quota=%d, nameCount=%d"
              .formatted(name.get(), quota.nameLimit(), nameCount + growth.addedNames()));
    }
    if (exceedsLimit(quota.spaceLimit(), usage.spaceConsumed(), growth.addedSpace())) {
      throw new RemoteError(
          ErrorType.SPACE_QUOTA_EXCEEDED,
          "The space quota of %s is exceeded: quota=%d, spaceConsumed=%d"
              .formatted(
                  name.get(), quota.spaceLimit(), usage.spaceConsumed() + growth.addedSpace()));
    }
  }

  private static boolean exceedsLimit(long limit, long usage, long delta) {
    return limit != Quota.UNLIMITED && delta > 0 && usage > limit - delta;
  }

  /** Includes what snapshots keep of the inodes that were removed from the subtree. */
  public static Summary summarizeInode(NamespaceView view, Inode inode) {
    Summary current =
        inode.isDirectory()
            ? view.getSummary(inode.getDirectory())
            : new Summary(1, 0, inode.getLength(), inode.getSpaceConsumed());
    return view.hasUsedSnapshots() ? getSnapshotUsage(view, inode).addTo(current) : current;
  }

  public static SnapshotUsage getSnapshotUsage(NamespaceView view, Inode inode) {
    return SnapshotView.isBelowSnapshots(view, inode)
        ? SnapshotUsage.ZERO
        : HistoryReader.getUsage(view, inode);
  }

  public static long countNames(Summary summary) {
    return summary.fileCount() + summary.directoryCount();
  }
}
