package io.qjfs.namespace;

import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.Inode;
import io.qjfs.store.Summary;
import org.jspecify.annotations.Nullable;

/**
 * Checks the permission to remove a subtree without a long traversal on the sequencer. The event
 * loop checks a large subtree with several owners beforehand, in slices; the sequencer accepts that
 * result if the number of directories is the same. See journal/subtree-permissions.md.
 */
final class RemovalCheck {
  static final int ENTRIES_PER_SLICE = 8192;

  private final PathLookup lookup;
  private @Nullable SubtreeAccessCheck preparedCheck;
  private long preparedInodeId;
  private long preparedDirectoryCount;

  RemovalCheck(PathLookup lookup) {
    this.lookup = lookup;
  }

  void prepare(CallContext context, @Nullable Inode root) throws NotReadyException {
    if (root == null || !SubtreeAccessCheck.isRequired(context, lookup.getCaller(), root)) {
      return;
    }
    Summary summary = context.getView().getSummary(root.getDirectory());
    if (Quotas.countNames(summary) < ENTRIES_PER_SLICE / 2) {
      return;
    }
    if (preparedCheck == null || !isPreparedFor(root, summary)) {
      preparedCheck = new SubtreeAccessCheck(context, lookup, root, true);
      preparedInodeId = root.getId();
      preparedDirectoryCount = summary.directoryCount();
    }
    context.waitUntil(preparedCheck.checkEntries(context, ENTRIES_PER_SLICE));
  }

  void checkSubtree(CallContext context, Inode root) throws RemoteError {
    if (!SubtreeAccessCheck.isRequired(context, lookup.getCaller(), root)) {
      return;
    }
    SubtreeAccessCheck check = new SubtreeAccessCheck(context, lookup, root, true);
    if (check.checkEntries(context, ENTRIES_PER_SLICE)) {
      check.throwIfDenied();
    } else if (preparedCheck != null
        && preparedCheck.isFinished()
        && isPreparedFor(root, context.getView().getSummary(root.getDirectory()))) {
      preparedCheck.throwIfDenied();
    } else {
      throw new RemoteError(
          ErrorType.IO,
          "The permission check of "
              + lookup.getPath()
              + " did not finish, because the subtree has several owners and is changing or very"
              + " large. Retry, remove its subdirectories separately, or remove it as a"
              + " superuser.");
    }
  }

  private boolean isPreparedFor(Inode root, Summary summary) {
    return root.getId() == preparedInodeId && summary.directoryCount() == preparedDirectoryCount;
  }
}
