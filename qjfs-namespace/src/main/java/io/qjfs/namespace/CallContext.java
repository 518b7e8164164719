package io.qjfs.namespace;

import static java.util.Objects.requireNonNull;

import io.qjfs.blocks.BlockService;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.Inode;
import io.qjfs.store.NamespaceView;
import io.qjfs.store.PathHint;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ListCorruptFileBlocksRequestProto;
import org.jspecify.annotations.Nullable;

/** The view that a call uses, the shared services, and one thread's flyweights. Not thread-safe. */
public final class CallContext {
  final NamespaceOptions options;
  final BlockService blocks;
  final LeaseTimers leaseTimers;
  final AccessChangeLog accessChanges;
  final SuspendedWalks<SubtreeAccessCheck.Subject, SubtreeAccessCheck> suspendedChecks;
  final SuspendedWalks<ListCorruptFileBlocksRequestProto, FileScan> suspendedListings;
  final RollbackRepair rollbackRepair;

  /** The inode that the call addresses. */
  final Inode inode = new Inode();

  /** The destination of a rename. */
  final Inode destinationInode = new Inode();

  /** For scans and quota checks, which must not overwrite {@link #inode}. */
  final Inode scratchInode = new Inode();

  final FileTemplate.Cache fileTemplates = new FileTemplate.Cache();

  private final ReplicaWaits replicaWaits;
  private final MemoryAdmission admission;
  private @Nullable NamespaceView view;
  private @Nullable PathHint pathHint;
  private boolean waitingAllowed;
  private long waitedNanos;
  private long callKey;

  CallContext(
      NamespaceOptions options,
      BlockService blocks,
      LeaseTimers leaseTimers,
      ReplicaWaits replicaWaits,
      AccessChangeLog accessChanges,
      SuspendedWalks<SubtreeAccessCheck.Subject, SubtreeAccessCheck> suspendedChecks,
      SuspendedWalks<ListCorruptFileBlocksRequestProto, FileScan> suspendedListings,
      RollbackRepair rollbackRepair,
      MemoryAdmission admission) {
    this.options = options;
    this.blocks = blocks;
    this.leaseTimers = leaseTimers;
    this.replicaWaits = replicaWaits;
    this.accessChanges = accessChanges;
    this.suspendedChecks = suspendedChecks;
    this.suspendedListings = suspendedListings;
    this.rollbackRepair = rollbackRepair;
    this.admission = admission;
  }

  /** Starts a call. With {@code waitingAllowed}, it may throw {@link NotReadyException}. */
  public CallContext reset(NamespaceView view, boolean waitingAllowed) {
    pathHint = null;
    this.view = view;
    this.waitingAllowed = waitingAllowed;
    return this;
  }

  /** Sets the time since the current attempt of the call arrived. */
  public void setWaitedNanos(long nanos) {
    waitedNanos = nanos;
  }

  /** Sets the identity that all attempts of the current call share. */
  public void setCallIdentity(long clientIdHigh, long clientIdLow, int callId) {
    callKey = (clientIdHigh * 31 + clientIdLow) * 0x9E37_79B9_7F4A_7C15L + callId;
  }

  /** Returns the waiting time of the current call, including earlier attempts that polled it. */
  long pollTotalWaitedMillis() {
    return Math.max(
        waitedNanos / 1_000_000,
        replicaWaits.pollElapsedMillis(callKey, leaseTimers.getTimeMillis()).orElse(0));
  }

  long getWaitedNanos() {
    return waitedNanos;
  }

  /** Offers the current call a path that was resolved ahead of it. Cleared by {@link #reset}. */
  public void setPathHint(PathHint hint) {
    pathHint = hint;
  }

  @Nullable PathHint getPathHint() {
    return pathHint;
  }

  public NamespaceView getView() {
    return requireNonNull(view, "reset must precede the call");
  }

  public boolean isSuperuser(Caller caller) {
    return caller.user().equals(options.superuser())
        || caller.groups().contains(options.supergroup());
  }

  /** Requests a retry unless {@code condition} holds or the call has already timed out. */
  void waitUntil(boolean condition) throws NotReadyException {
    if (!condition && waitingAllowed) {
      throw new NotReadyException();
    }
  }

  /** Like {@link #waitUntil}, but fails after the wait unless the server has its block reports. */
  void waitForLocations(boolean hasLocations) throws NotReadyException, RemoteError {
    waitUntil(hasLocations);
    if (!hasLocations && blocks.isAwaitingReports()) {
      throw new RemoteError(
          ErrorType.RETRIABLE,
          "Block locations are not known yet: the server is waiting for storage node reports");
    }
  }

  /** Requests a retry until a timeout that all attempts of the call share. */
  void waitForReplica(long blockId) throws NotReadyException {
    waitUntil(!mayWaitForReplica(blockId));
  }

  /** Like {@link #waitUntil}, with a timeout that all attempts to extend a pipeline share. */
  void waitForTargets(long blockId, boolean hasTargets) throws NotReadyException {
    // The complement keeps this timeout apart from that of the block's replica report.
    waitUntil(
        hasTargets
            || (waitedNanos >= ReplicaWaits.UNTRACKED_NANOS
                && blocks.isWarm()
                && replicaWaits.pollTimeout(~blockId, leaseTimers.getTimeMillis())));
  }

  /** Returns false once the timeout of {@link #waitForReplica} has expired. */
  boolean mayWaitForReplica(long blockId) {
    if (waitedNanos < ReplicaWaits.UNTRACKED_NANOS) {
      return waitingAllowed;
    }
    blocks.prioritizeReports(blockId);
    boolean isTimedOut =
        blocks.isWarm() && replicaWaits.pollTimeout(blockId, leaseTimers.getTimeMillis());
    return !isTimedOut && waitingAllowed;
  }

  /** Sequencer only. */
  public MemoryAdmission getAdmission() {
    return admission;
  }
}
