package io.qjfs.server.dispatch;

import io.qjfs.protocol.RpcCall;

/** Passes calls of one event loop from a standby to the active. Confined to that loop. */
public interface CallForwarder {
  /**
   * Takes over a call that has just reached this standby, if its client cannot use the active.
   *
   * @param localDispatch returns the call to the caller, which may reject it; runs only if the call
   *     has certainly had no effect
   */
  boolean tryForwardCall(RpcCall call, boolean isRead, Runnable localDispatch);

  /** Records that this standby has answered a client's call with StandbyException. */
  void recordRejection(RpcCall call);

  /** Records that a retried call has reached this active without a standby. */
  void recordDirectRetry(RpcCall call);

  /** Releases the calls that wait for the previous active. */
  void handleRoleChange(ServerRole role);
}
