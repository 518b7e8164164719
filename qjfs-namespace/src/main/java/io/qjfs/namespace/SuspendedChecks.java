package io.qjfs.namespace;

import io.qjfs.namespace.SubtreeAccessCheck.Purpose;
import io.qjfs.protocol.Caller;
import io.qjfs.store.Inode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Runs subtree checks on the event loops, one slice per execution of a call, and keeps the
 * unfinished ones. A check thus survives its client's RPC timeout and reconnection. Thread-safe.
 */
final class SuspendedChecks {
  /** Bounds the time for which a slice delays the other calls of its event loop. */
  static final int WORK_PER_SLICE = 4096;

  private static final int MAX_CHECK_COUNT = 32;
  private static final long IDLE_MILLIS = 5000;

  private record Subject(Caller caller, long rootInodeId, Purpose purpose) {}

  private record Suspension(SubtreeAccessCheck check, long timeMillis) {}

  private final Map<Subject, Suspension> suspensions = new ConcurrentHashMap<>();

  /**
   * Returns the check of {@code root} once it has granted or denied access in the context's view.
   *
   * @throws NotReadyException if the check needs another slice. No timeout applies.
   */
  SubtreeAccessCheck finishCheck(
      CallContext context, PathLookup lookup, Inode root, Purpose purpose)
      throws NotReadyException {
    Subject subject = new Subject(lookup.getCaller(), root.getId(), purpose);
    Suspension suspension = suspensions.remove(subject);
    SubtreeAccessCheck check =
        suspension == null ? new SubtreeAccessCheck(lookup, root, purpose) : suspension.check();
    if (check.checkCommittedView(context, WORK_PER_SLICE)) {
      return check;
    }
    boolean isAdmitted = suspension != null || suspensions.size() < MAX_CHECK_COUNT;
    Suspension next = new Suspension(check, context.leaseTimers.getTimeMillis());
    if (suspension != null) {
      suspensions.put(subject, next);
    } else if (isAdmitted) {
      // An equal call on another event loop may be further ahead.
      suspensions.putIfAbsent(subject, next);
    }
    throw new NotReadyException(isAdmitted);
  }

  void removeIdleChecks(long nowMillis) {
    suspensions.values().removeIf(entry -> nowMillis - entry.timeMillis() > IDLE_MILLIS);
  }
}
