package io.qjfs.namespace;

import io.qjfs.namespace.SubtreeWalker.Action;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.Inode;
import io.qjfs.store.InodeAttributes;
import io.qjfs.store.NamespaceView;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks one caller's access to every directory of a subtree, in slices. It skips each subtree that
 * the caller owns entirely, which the store decides in constant time.
 */
final class SubtreeAccessCheck {
  enum Purpose {
    /** Needs full access to each non-empty directory, and obeys sticky bits. */
    REMOVAL,
    /** Needs read and execute access to each directory. */
    CONTENT_SUMMARY,
    /** Like a content summary, but HDFS also applies sticky bits. */
    QUOTA_USAGE
  }

  private final Caller caller;
  private final Purpose purpose;
  private final int access;
  private final SubtreeWalker walker;
  private boolean isFinished;
  private @Nullable RemoteError error;

  /** Starts a check of the directory {@code root}. */
  SubtreeAccessCheck(CallContext context, PathLookup lookup, Inode root, Purpose purpose) {
    this.purpose = purpose;
    caller = lookup.getCaller();
    access = purpose == Purpose.REMOVAL ? Permissions.ALL : Permissions.READ | Permissions.EXECUTE;
    walker = new SubtreeWalker(lookup.getPath(), root);
    isFinished =
        checkDirectory(context.getView(), root, lookup.getPath()::toString) != Action.DESCEND;
  }

  /** Returns whether {@code inode} needs a check at all. */
  static boolean isRequired(CallContext context, Caller caller, Inode inode) {
    return inode.isDirectory() && !context.isSuperuser(caller);
  }

  /** Examines up to {@code entryLimit} more entries. Returns whether the result is known. */
  boolean checkEntries(CallContext context, int entryLimit) {
    NamespaceView view = context.getView();
    isFinished =
        isFinished
            || walker.visitEntries(
                context, entryLimit, (parent, entry) -> checkEntry(view, parent, entry));
    return isFinished;
  }

  void throwIfDenied() throws RemoteError {
    if (error != null) {
      throw error;
    }
  }

  private Action checkEntry(NamespaceView view, InodeAttributes parent, Inode entry) {
    if (requiresOwnedChildren(parent) && !Permissions.isOwner(caller, entry.getAttributes())) {
      error = Permissions.createStickyBitError(caller, walker.formatPath(entry));
      return Action.STOP;
    }
    return entry.isDirectory()
        ? checkDirectory(view, entry, () -> walker.formatPath(entry))
        : Action.CONTINUE;
  }

  private boolean requiresOwnedChildren(InodeAttributes directory) {
    return purpose != Purpose.CONTENT_SUMMARY && Permissions.restrictsRemoval(caller, directory);
  }

  private Action checkDirectory(NamespaceView view, Inode directory, Supplier<String> path) {
    InodeAttributes attributes = directory.getAttributes();
    boolean isEmpty = directory.getChildCount() == 0;
    if (!(purpose == Purpose.REMOVAL && isEmpty)
        && !Permissions.grantsAccess(caller, attributes, directory.getExtension(), access)) {
      error = Permissions.createAccessError(caller, access, path.get(), attributes, true);
      return Action.STOP;
    }
    if (isEmpty || view.isSubtreeOwnedBy(directory.getDirectory(), caller.user())) {
      return Action.CONTINUE;
    }
    boolean needsListing =
        requiresOwnedChildren(attributes)
            || view.getSummary(directory.getDirectory()).directoryCount() > 1;
    return needsListing ? Action.DESCEND : Action.CONTINUE;
  }
}
