package io.qjfs.namespace;

import io.qjfs.namespace.SubtreeAccessCheck.Purpose;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.Inode;
import io.qjfs.store.Summary;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks the permission to remove a subtree without a long traversal on the sequencer. The event
 * loop checks a large subtree with several owners beforehand, in slices; the sequencer accepts that
 * result if the number of directories is the same. See journal/subtree-permissions.md.
 */
final class RemovalCheck {
  static final int ENTRIES_PER_SLICE = 8192;

  private record Subject(Caller caller, long rootInodeId, long directoryCount) {}

  /** Keeps unfinished checks, because each attempt of a call is a new change. Thread-safe. */
  static final class SuspendedChecks {
    private static final int MAX_CHECK_COUNT = 256;
    private static final long TIMEOUT_MILLIS = 2000;

    private record Suspension(SubtreeAccessCheck check, long timeMillis) {}

    private final Map<Subject, Suspension> suspensions = new HashMap<>();

    private synchronized @Nullable SubtreeAccessCheck removeCheck(Subject subject, long nowMillis) {
      suspensions.values().removeIf(entry -> nowMillis - entry.timeMillis() > TIMEOUT_MILLIS);
      Suspension suspension = suspensions.remove(subject);
      return suspension == null ? null : suspension.check();
    }

    private synchronized void addCheck(Subject subject, SubtreeAccessCheck check, long nowMillis) {
      if (suspensions.size() < MAX_CHECK_COUNT) {
        suspensions.put(subject, new Suspension(check, nowMillis));
      }
    }

    synchronized void removeAllChecks() {
      suspensions.clear();
    }
  }

  private final PathLookup lookup;
  private @Nullable SubtreeAccessCheck finishedCheck;
  private @Nullable Subject checkedSubject;

  RemovalCheck(PathLookup lookup) {
    this.lookup = lookup;
  }

  void prepare(CallContext context, @Nullable Inode root) throws NotReadyException {
    if (root == null
        || !SubtreeAccessCheck.isRequired(context, lookup.getCaller(), root)
        || Quotas.countNames(context.getView().getSummary(root.getDirectory()))
            < ENTRIES_PER_SLICE / 2) {
      return;
    }
    Subject subject = getSubject(context, root);
    long nowMillis = context.leaseTimers.getTimeMillis();
    SubtreeAccessCheck check = context.suspendedChecks.removeCheck(subject, nowMillis);
    if (check == null) {
      check = new SubtreeAccessCheck(context, lookup, root, Purpose.REMOVAL);
    }
    if (check.checkEntries(context, ENTRIES_PER_SLICE)) {
      finishedCheck = check;
      checkedSubject = subject;
    } else if (context.isWaitingAllowed()) {
      context.suspendedChecks.addCheck(subject, check, nowMillis);
      throw new NotReadyException();
    }
  }

  void checkSubtree(CallContext context, Inode root) throws RemoteError {
    if (!SubtreeAccessCheck.isRequired(context, lookup.getCaller(), root)) {
      return;
    }
    SubtreeAccessCheck check = new SubtreeAccessCheck(context, lookup, root, Purpose.REMOVAL);
    if (check.checkEntries(context, ENTRIES_PER_SLICE)) {
      check.throwIfDenied();
    } else if (finishedCheck != null && getSubject(context, root).equals(checkedSubject)) {
      finishedCheck.throwIfDenied();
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

  private Subject getSubject(CallContext context, Inode root) {
    Summary summary = context.getView().getSummary(root.getDirectory());
    return new Subject(lookup.getCaller(), root.getId(), summary.directoryCount());
  }
}
