package io.qjfs.namespace.call;

import static java.util.Objects.requireNonNull;

import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.history.SnapshotView;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.PathHint;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The view and the time budget of the current call, and flyweights. Each thread has its own. */
public final class CallContext {
  /** The time after which a call proceeds without the replica reports that it waits for. */
  public static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The work of a short call. One unit is the listing of one file. */
  public static final int MAX_SHORT_WORK = 256;

  /** The inode that the call addresses. */
  public final Inode inode = new Inode();

  /** The destination of a rename. */
  public final Inode destinationInode = new Inode();

  /** For scans and quota checks, which must not overwrite {@link #inode}. */
  public final Inode scratchInode = new Inode();

  private final NamespaceOptions options;
  private @Nullable NamespaceView view;
  private @Nullable PathHint pathHint;
  private boolean waitingAllowed;
  private boolean isStandbyRead;
  private boolean mayReadSnapshots;
  private boolean mayRunLong = true;
  private long waitedNanos;
  private long callKey;

  public CallContext(NamespaceOptions options) {
    this.options = options;
  }

  /** Starts a call. With {@code waitingAllowed}, it may throw {@link NotReadyException}. */
  public CallContext reset(NamespaceView view, boolean waitingAllowed) {
    pathHint = null;
    isStandbyRead = false;
    mayReadSnapshots = false;
    this.view = view;
    this.waitingAllowed = waitingAllowed;
    return this;
  }

  /** Marks the current call as a read on a standby. Cleared by {@link #reset}. */
  public void markStandbyRead() {
    isStandbyRead = true;
    waitingAllowed = true;
  }

  /** Lets the paths of the current call lead into snapshots. Cleared by {@link #reset}. */
  public void allowSnapshotReads() {
    mayReadSnapshots = true;
  }

  public boolean mayReadSnapshots() {
    return mayReadSnapshots;
  }

  /** Extends the view by the snapshots; see {@link SnapshotView} for {@code listsSnapshots}. */
  public void enterSnapshotView(boolean listsSnapshots) {
    if (!(view instanceof SnapshotView)) {
      view = new SnapshotView(getView(), listsSnapshots);
    }
  }

  public boolean isStandbyRead() {
    return isStandbyRead;
  }

  /** Sets the time since the current attempt of the call arrived. */
  public void setWaitedNanos(long nanos) {
    waitedNanos = nanos;
  }

  public long getWaitedNanos() {
    return waitedNanos;
  }

  /** Sets the identity that all attempts of the current call share. */
  public void setCallIdentity(long clientIdHigh, long clientIdLow, int callId) {
    callKey = (clientIdHigh * 31 + clientIdLow) * 0x9E37_79B9_7F4A_7C15L + callId;
  }

  /** Returns a hash of the arguments of {@link #setCallIdentity}. */
  public long getCallKey() {
    return callKey;
  }

  /** While false, a call yields with {@link NotReadyException} before it does much work. */
  public void setMayRunLong(boolean mayRunLong) {
    this.mayRunLong = mayRunLong;
  }

  public boolean allowsWork(long work) {
    return mayRunLong || work <= MAX_SHORT_WORK;
  }

  /** Yields unless the call may do {@code work} now. */
  public void requestWork(long work) throws NotReadyException {
    if (!allowsWork(work)) {
      throw new NotReadyException(work);
    }
  }

  /** Offers the current call a path that was resolved ahead of it. Cleared by {@link #reset}. */
  public void setPathHint(PathHint hint) {
    pathHint = hint;
  }

  public @Nullable PathHint getPathHint() {
    return pathHint;
  }

  public NamespaceView getView() {
    return requireNonNull(view, "reset must precede the call");
  }

  public boolean isSuperuser(Caller caller) {
    return options.isSuperuser(caller);
  }

  public void checkSuperuser(Caller caller) throws RemoteError {
    if (!isSuperuser(caller)) {
      throw Permissions.createError(caller, "is not a superuser");
    }
  }

  public boolean isWaitingAllowed() {
    return waitingAllowed;
  }

  /** Requests a retry unless {@code condition} holds or the call has already timed out. */
  public void waitUntil(boolean condition) throws NotReadyException {
    if (!condition && waitingAllowed) {
      throw new NotReadyException();
    }
  }
}
