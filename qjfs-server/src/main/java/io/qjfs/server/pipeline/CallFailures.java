package io.qjfs.server.pipeline;

import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.MalformedMessageException;
import io.qjfs.protocol.RemoteError;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Confines a failure to its call: a crash would repeat on the standby when the client retries. */
final class CallFailures {
  private static final Logger LOG = LoggerFactory.getLogger(CallFailures.class);

  private CallFailures() {}

  static RemoteError toRemoteError(Throwable failure) {
    return switch (failure) {
      case RemoteError error -> error;
      case MalformedMessageException malformed -> malformed.toRemoteError();
      default -> {
        LOG.error("Internal error in a call, which changed nothing", failure);
        yield new RemoteError(ErrorType.IO, "Internal server error: " + failure);
      }
    };
  }
}
