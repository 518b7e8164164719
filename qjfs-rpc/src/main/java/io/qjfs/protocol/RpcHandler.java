package io.qjfs.protocol;

import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;

/**
 * Receives the calls of one event loop, on that loop's thread. Methods must not block. They are
 * never invoked from within a method of {@link RpcCall} or {@link RpcConnection}.
 */
@FunctionalInterface
public interface RpcHandler {
  /**
   * Starts a call, which may complete now or later. A runtime exception is logged and closes the
   * connection, because the outcome of the call is unknown.
   */
  void handleCall(RpcCall call);

  /** Reports that a client has waited for its ping interval without receiving a byte. */
  default void handlePing(RpcConnection connection) {}

  /** Reports that the connection of an authenticated {@code caller} is refused. */
  default void handleRefusedConnection(Caller caller, RemoteError error) {}

  /** Runs once after the last call or ping of an event loop iteration. */
  default void handleReadComplete() {}

  /** Returns whether calls have been waiting for this event loop without a break. */
  default boolean isOverloaded() {
    return false;
  }
}
