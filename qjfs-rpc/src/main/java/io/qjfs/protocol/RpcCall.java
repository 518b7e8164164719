package io.qjfs.protocol;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ProtoMessages;
import io.qjfs.protocol.wire.RemoteError;
import java.nio.ByteBuffer;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;

/**
 * One received call. It holds no pooled memory, so it needs no release.
 *
 * <p>A call that a proxy user relays has the IDs of its original client, and no retry count.
 *
 * <p>The getters and {@link #isConnectionOpen} are callable from any thread; all other methods only
 * on the event loop that delivered the call. While its connection is open, a call must be completed
 * exactly once, by {@link #sendReply()} or {@link #sendError}, because it counts toward the limits
 * on outstanding calls. After the connection has closed, completion is optional and sends nothing.
 */
public interface RpcCall {
  /** The retry count of a call whose IDs stem from Apache's Router, which passes no count. */
  int RELAYED_RETRY_COUNT = -2;

  /** Returns the interned protocol name; see {@code Protocols}. */
  String getProtocol();

  /** Returns the interned method name. */
  String getMethod();

  int getCallId();

  /** Returns bytes 0 to 7 of the client ID, big-endian. */
  long getClientIdHigh();

  /** Returns bytes 8 to 15 of the client ID, big-endian. */
  long getClientIdLow();

  /**
   * Returns the number of earlier attempts, -1 if the client does not count them, or {@link
   * #RELAYED_RETRY_COUNT}.
   */
  int getRetryCount();

  Caller getCaller();

  /** Returns whether another server has received this call from the client and passed it on. */
  default boolean isForwarded() {
    return false;
  }

  /** Returns whether the request has a state ID, with which a client opts in to standby reads. */
  default boolean permitsStandbyRead() {
    return false;
  }

  /** Returns exactly the encoded request message. The array is never reused or modified. */
  byte[] getRequest();

  /**
   * Returns the request without copying a large one, as a heap buffer. After this call, the request
   * is valid only until completion.
   */
  default ByteBuffer borrowRequest() {
    return ByteBuffer.wrap(getRequest());
  }

  RpcConnection getConnection();

  /**
   * Returns an empty heap buffer for the encoded response message, without a length prefix. The
   * buffer starts at a nonzero index, is shared by the event loop and is valid until its next
   * {@code beginReply}. A partly written reply may be abandoned: call {@link #sendError}, or {@code
   * beginReply} again later.
   */
  ByteBuf beginReply();

  /** Completes the call with the bytes written since {@link #beginReply}. Flushing is automatic. */
  void sendReply();

  /** Completes the call with a generated protobuf message. */
  default void sendReply(MessageLite response) {
    ProtoMessages.writeMessage(beginReply(), response);
    sendReply();
  }

  /** Completes the call with an encoded response message, and releases it, even on failure. */
  default void sendEncodedReply(ByteBuf response) {
    try {
      beginReply().writeBytes(response);
    } finally {
      response.release();
    }
    sendReply();
  }

  /** Completes the call with a response message that has no fields. */
  default void sendEmptyReply() {
    beginReply();
    sendReply();
  }

  /** Completes the call with an exception. The connection stays open. */
  void sendError(RemoteError error);

  /**
   * Keeps the client from timing out during a long call whose only possible response message is
   * {@code response}. Later calls of the connection may wait for this one, and {@link #sendError}
   * may close the connection instead of reporting the error.
   */
  default void keepAliveUntilReply(byte[] response) {}

  default void closeConnection() {
    getConnection().close();
  }

  default boolean isConnectionOpen() {
    return getConnection().isOpen();
  }
}
