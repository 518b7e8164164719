package io.qjfs.namespace.access;

import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.GuardedChange;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.PathName;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.tree.NamespacePrefetcher;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** A change that addresses an inode by its path, which it pre-resolves on the event loop. */
public abstract class PathChange extends GuardedChange {
  public final PathLookup lookup;

  /** A copy, so that the sequencer does not load the path. */
  private boolean hasRawPath;

  /** The {@link #planEdit} of a change that needs no time and no other preparation. */
  @FunctionalInterface
  public interface Planner {
    byte[] planEdit(CallContext context, PathLookup lookup, EditBuilder edit) throws RemoteError;
  }

  public PathChange(Caller caller, PathName path) {
    lookup = new PathLookup(caller, path);
    hasRawPath = path.isRaw();
  }

  /** Subjects a further path of the request to {@link #checkCaller}. */
  protected final void addPath(PathName path) {
    hasRawPath |= path.isRaw();
  }

  /** Only a superuser may change anything through /.reserved/raw. */
  @Override
  protected final void checkCaller(CallContext context) throws RemoteError {
    if (hasRawPath) {
      context.checkSuperuser(lookup.getCaller());
    }
  }

  public static Change fromPlanner(
      Caller caller, ByteString path, @Nullable String detail, Planner planner) throws RemoteError {
    return new PathChange(caller, PathName.parse(path)) {
      @Override
      public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
          throws RemoteError {
        return planner.planEdit(context, lookup, edit);
      }

      @Override
      public ChangeDescription getDescription() {
        return describeChange(detail);
      }
    };
  }

  @Override
  public void prepareChange(CallContext context) throws NotReadyException {
    lookup.prepareParent(context);
  }

  @Override
  public void addPrefetchHints(NamespacePrefetcher prefetcher) {
    lookup.addPrefetchHint(prefetcher);
  }

  @Override
  public ChangeDescription getDescription() {
    return describeChange(null);
  }

  public final ChangeDescription describeChange(@Nullable String detail) {
    return new ChangeDescription(lookup.getPath().toString(), null, detail);
  }
}
