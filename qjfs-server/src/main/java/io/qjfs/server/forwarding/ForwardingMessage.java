package io.qjfs.server.forwarding;

import io.qjfs.protocol.auth.Caller;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** A message on a {@link ForwardingChannel}. A standby sends calls, which the active completes. */
public sealed interface ForwardingMessage {
  /** The first message of the active. A standby sends no call before it. */
  record Accepted() implements ForwardingMessage {}

  /** One attempt of a client's call. {@code sequence} identifies it within the channel. */
  record Call(
      long sequence,
      Caller caller,
      String method,
      long clientIdHigh,
      long clientIdLow,
      int callId,
      int retryCount,
      ByteString request)
      implements ForwardingMessage {}

  /** Completes a call with its response message. */
  record Success(long sequence, ByteString response) implements ForwardingMessage {}

  /** Completes a call with an exception. */
  record Failure(long sequence, String className, String text) implements ForwardingMessage {}

  /** Completes a call whose outcome is unknown. */
  record Disconnect(long sequence) implements ForwardingMessage {}

  /** Precedes the completion of a call of which another retry has reached the active directly. */
  record DirectContact(long sequence) implements ForwardingMessage {}
}
