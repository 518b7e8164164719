package io.qjfs.server.dispatch;

import io.qjfs.namespace.call.ServerAction;

/** Receives the changes that no client has requested, on the sequencer. */
@FunctionalInterface
public interface ActionObserver {
  ActionObserver NONE = _ -> _ -> {};

  /** An action whose edit may commit. */
  @FunctionalInterface
  interface PendingAction {
    /** {@code isCommitted} is false if the epoch has ended, and a later one may commit the edit. */
    void finishAction(boolean isCommitted);
  }

  /** Called before the edit of {@code action} is sent to the journal. */
  PendingAction beginAction(ServerAction action);
}
