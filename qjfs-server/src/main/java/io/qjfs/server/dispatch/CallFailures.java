package io.qjfs.server.dispatch;

import io.qjfs.protocol.server.ReplyLimitException;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.MalformedMessageException;
import io.qjfs.protocol.wire.RemoteError;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Confines a failure to its call: a crash would repeat on the standby when the client retries. */
public final class CallFailures {
  private static final Logger LOG = LoggerFactory.getLogger(CallFailures.class);

  private CallFailures() {}

  public static RemoteError toRemoteError(Throwable failure) {
    return switch (failure) {
      case RemoteError error -> error;
      case MalformedMessageException malformed -> malformed.toRemoteError();
      case ReplyLimitException limit -> limit.toRemoteError();
      default -> {
        LOG.error("Internal error in a call, which changed nothing", failure);
        yield new RemoteError(ErrorType.IO, "Internal server error: " + failure);
      }
    };
  }
}
