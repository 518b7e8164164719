package io.qjfs.server.dispatch;

import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.wire.RemoteError;
import org.jspecify.annotations.Nullable;

/** Receives every executed call of one event loop, for metrics and the audit log. */
@FunctionalInterface
public interface CallObserver {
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
