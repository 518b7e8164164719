package io.qjfs.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;
import org.apache.hadoop.thirdparty.protobuf.Parser;

/** A call, by default on its own connection, that records how it was completed. */
public final class FakeCall implements RpcCall, RpcConnection {
  public Caller caller = Caller.createLocal("root");
  public int retryCount = -1;
  public boolean hasStateId;
  public RpcConnection connection = this;
  public long clientIdHigh = 1;
  public long clientIdLow = 2;
  public boolean isWritable = true;

  public volatile byte[] reply;
  public volatile RemoteError error;
  private final String protocol;
  private final String method;
  private final int callId;
  private final byte[] request;
  private final ByteBuf replyBuffer = Unpooled.buffer(0);
  private boolean isOpen = true;

  /** Creates a {@code ClientProtocol} call. */
  public FakeCall(String method, int callId, byte[] request) {
    this(Protocols.CLIENT, method, callId, request);
  }

  /** Creates a {@code DatanodeProtocol} call, whose call ID is unused. */
  public FakeCall(String method, byte[] request) {
    this(Protocols.DATANODE, method, 0, request);
  }

  private FakeCall(String protocol, String method, int callId, byte[] request) {
    this.protocol = protocol;
    this.method = method;
    this.callId = callId;
    this.request = request;
  }

  public boolean isAnswered() {
    return reply != null || error != null;
  }

  public <T> T parseReply(Parser<T> parser) {
    if (reply == null) {
      throw new AssertionError("Call did not succeed: method=" + method, error);
    }
    try {
      return parser.parseFrom(reply);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public boolean isWritable() {
    return isWritable;
  }

  /** Drops {@code task}, because the connection never becomes writable by itself. */
  @Override
  public void runWhenWritable(Runnable task) {}

  @Override
  public String getProtocol() {
    return protocol;
  }

  @Override
  public String getMethod() {
    return method;
  }

  @Override
  public int getCallId() {
    return callId;
  }

  @Override
  public long getClientIdHigh() {
    return clientIdHigh;
  }

  @Override
  public long getClientIdLow() {
    return clientIdLow;
  }

  @Override
  public int getRetryCount() {
    return retryCount;
  }

  @Override
  public boolean permitsStandbyRead() {
    return hasStateId;
  }

  @Override
  public Caller getCaller() {
    return caller;
  }

  @Override
  public byte[] getRequest() {
    return request;
  }

  @Override
  public RpcConnection getConnection() {
    return connection;
  }

  @Override
  public ByteBuf beginReply() {
    return replyBuffer.clear();
  }

  @Override
  public void sendReply() {
    checkUnanswered();
    reply = ByteBufUtil.getBytes(replyBuffer);
  }

  @Override
  public void sendError(RemoteError failure) {
    checkUnanswered();
    error = failure;
  }

  private void checkUnanswered() {
    if (isAnswered()) {
      throw new AssertionError("Call completed twice: method=" + method);
    }
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public void close() {
    isOpen = false;
  }
}
