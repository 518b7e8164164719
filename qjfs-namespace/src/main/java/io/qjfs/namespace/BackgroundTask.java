package io.qjfs.namespace;

import java.util.List;

/** A source of the active's own changes; see {@link ClientMethods#collectBackgroundChanges}. */
@FunctionalInterface
public interface BackgroundTask {
  List<? extends Change> collectChanges(CallContext context, long elapsedMillis);

  /** Runs on the sequencer at each takeover. */
  default void becomeActive() {}
}
