package io.qjfs.protocol.server;

import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;

/** A reply does not fit in the heap share of {@link ReplyBuffer}. */
public final class ReplyLimitException extends RuntimeException {
  private final ErrorType errorType;

  ReplyLimitException(ErrorType errorType, String message) {
    super(message, null, false, false);
    this.errorType = errorType;
  }

  public RemoteError toRemoteError() {
    return new RemoteError(errorType, String.valueOf(getMessage()));
  }
}
