package io.qjfs.namespace.call;

import java.util.List;

/** Periodic work of the active, and the source of its own changes. */
@FunctionalInterface
public interface BackgroundTask {
  /** Runs on one thread at a time, with the committed view. */
  List<? extends Change> collectChanges(CallContext context, long elapsedMillis);

  /** Runs on the sequencer at each takeover. */
  default void becomeActive() {}
}
