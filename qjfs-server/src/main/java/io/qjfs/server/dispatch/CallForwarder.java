package io.qjfs.server.dispatch;

import io.qjfs.protocol.RpcCall;

/** Passes calls of one event loop from a standby to the active. Confined to that loop. */
public interface CallForwarder {
  /** Records a call's arrival at this standby. Returns whether its client cannot use the active. */
  boolean admitCall(RpcCall call);

  /**
   * Returns whether a client has just failed at the active. Its later calls are forwarded for
   * minutes without another attempt, so they show nothing about the active.
   */
  boolean hasRecentReturn();

  /**
   * Sends a call to the active, unless no active is known or it accepts no channel.
   *
   * @param localDispatch returns the call to the caller, which may reject it; runs only if the call
   *     has certainly had no effect
   */
  boolean tryForwardCall(RpcCall call, boolean isRead, Runnable localDispatch);

  /**
   * Like {@link #tryForwardCall}, for a retried call whose client may be able to use the active.
   * Returns false unless a rejection could send the client through its backoff to another standby.
   */
  boolean tryForwardRetry(RpcCall call, boolean isRead, Runnable localDispatch);

  /** Records that this standby has answered a client's call with StandbyException. */
  void recordRejection(RpcCall call);

  /** Records that a retried call has reached this active without a standby. */
  void recordDirectRetry(RpcCall call);

  /** Records that this server hands over now. */
  void beginHandoverPeriod();

  /** Returns whether a client may still avoid the successor because of an earlier rejection. */
  boolean isInHandoverPeriod();

  /** Releases the calls that wait for the previous active. */
  void handleRoleChange(ServerRole role);
}
