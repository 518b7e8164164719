package io.qjfs.protocol.wire;

/** The bytes from a peer are not a valid protobuf message or RPC frame. */
public final class MalformedMessageException extends RuntimeException {
  public MalformedMessageException(String message) {
    super(message, null, false, false);
  }

  public RemoteError toRemoteError() {
    return new RemoteError(ErrorType.IO, "Malformed request: " + getMessage());
  }
}
