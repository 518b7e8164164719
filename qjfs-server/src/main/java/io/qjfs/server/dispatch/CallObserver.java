package io.qjfs.server.dispatch;

import io.qjfs.namespace.call.Change;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.wire.RemoteError;
import org.jspecify.annotations.Nullable;

/** Receives every executed call of one event loop, for metrics and the audit log. */
@FunctionalInterface
public interface CallObserver {
  long NO_HANDLE = -1;

  /**
   * Called before a change goes to the sequencer. Unless its connection closes first, the returned
   * handle comes back with {@link #recordCall} or {@link #endChange}.
   */
  default long beginChange(RpcCall call, Change change) {
    return NO_HANDLE;
  }

  /** Returns whether new changes should wait, because their records arrive too fast. */
  default boolean isCongested() {
    return false;
  }

  /** Called for a change that the sequencer has returned without effect. */
  default void endChange(long handle) {}

  /**
   * Called before the reply is queued, so that an acknowledged change has its audit entry.
   *
   * @param change null for a read
   * @param error null for a success
   */
  void recordCall(
      RpcCall call,
      @Nullable ObservedChange change,
      @Nullable RemoteError error,
      long latencyNanos);
}
