package io.qjfs.namespace.call;

import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.tree.NamespacePrefetcher;
import java.util.List;

/** One parsed mutation. It passes from an event loop to the sequencer. */
public interface Change {
  /**
   * Does the work that need not run on the sequencer, with the committed view. It reports no
   * errors: {@link #plan} does, so that they are journaled. Background changes need no such call.
   */
  default void prepareChange(CallContext context) throws NotReadyException {}

  /** Names what {@link #plan} will read, so that the cache misses of a group of changes overlap. */
  default void addPrefetchHints(NamespacePrefetcher prefetcher) {}

  /**
   * Adds the primitives of this change to {@code edit}. Runs on the sequencer with the latest view.
   *
   * @return the outcome for {@link ChangeMethod#writeReply}; the array may be shared
   * @throws RemoteError if the call fails; the content of {@code edit} must then be discarded
   */
  byte[] plan(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError;

  /** Returns the audit log fields. Any thread may call it at any time. */
  ChangeDescription getDescription();

  /**
   * Returns the effects that the last {@link #plan} of a background change adds to the audit log.
   */
  default List<ServerAction> getPlannedActions() {
    return List.of();
  }
}
