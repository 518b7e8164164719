package io.qjfs.protocol.client;

import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;

/**
 * Receives the outcome of one call. Exactly one method runs, on the event loop and never inside
 * {@link ClientConnection#sendCall}. It may send further calls.
 */
public interface ReplyHandler {
  /** {@code reply} spans the response message and is valid only until this method returns. */
  void handleReply(ProtoReader reply);

  /** The server answered with an exception. */
  void handleError(RemoteError error);

  /** The connection failed, closed or timed out. The call may or may not have been executed. */
  void handleConnectionFailure(IOException failure);
}
