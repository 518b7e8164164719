package io.qjfs.bench.driver;

import io.qjfs.protocol.ProtoReader;

/** One client, which retries each call until a server answers it. Confined to an event loop. */
interface Session {
  /** Receives the final outcome of a call, on the event loop. */
  interface Listener {
    /** {@code nowNanos} is the time at which the client received {@code reply}. */
    void handleReply(ProtoReader reply, long nowNanos);

    void handleFailure(String description);
  }

  /** Sends the current call of {@code operation} with a new call ID. */
  void sendCall(Operation operation, Listener listener);

  /** Releases the session's connections once its operations have finished. */
  void closeWhenIdle();
}
