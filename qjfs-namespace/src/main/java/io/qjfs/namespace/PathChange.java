package io.qjfs.namespace;

import io.qjfs.protocol.Caller;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.NamespacePrefetcher;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** A change that addresses an inode by its path, which it pre-resolves on the event loop. */
abstract class PathChange extends GuardedChange {
  final PathLookup lookup;

  /** The {@link #planEdit} of a change that needs no time and no other preparation. */
  @FunctionalInterface
  interface Planner {
    byte[] planEdit(CallContext context, PathLookup lookup, EditBuilder edit) throws RemoteError;
  }

  PathChange(Caller caller, PathName path) {
    lookup = new PathLookup(caller, path);
  }

  static Change fromPlanner(
      Caller caller, ByteString path, @Nullable String detail, Planner planner) throws RemoteError {
    return new PathChange(caller, PathName.parse(path)) {
      @Override
      byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
        return planner.planEdit(context, lookup, edit);
      }

      @Override
      public ChangeDescription getDescription() {
        return describeChange(detail);
      }
    };
  }

  @Override
  public void prepare(CallContext context) throws NotReadyException {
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

  final ChangeDescription describeChange(@Nullable String detail) {
    return new ChangeDescription(lookup.getPath().toString(), null, detail);
  }
}
