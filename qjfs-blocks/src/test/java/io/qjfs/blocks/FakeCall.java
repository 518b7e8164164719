package io.qjfs.blocks;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.Protocols;
import io.qjfs.protocol.RemoteError;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcConnection;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;
import org.apache.hadoop.thirdparty.protobuf.Parser;

/** A {@code DatanodeProtocol} call that records its result. */
final class FakeCall implements RpcCall, RpcConnection {
  private static final Caller CALLER = Caller.createLocal("hdfs");

  final ByteBuf reply = Unpooled.buffer(0);
  volatile boolean isCompleted;
  RemoteError error;
  private final String method;
  private final byte[] request;
  private boolean isOpen = true;

  FakeCall(String method, byte[] request) {
    this.method = method;
    this.request = request;
  }

  <T> T parseReply(Parser<T> parser) {
    if (!isCompleted || error != null) {
      throw new AssertionError("Call did not succeed: method=" + method, error);
    }
    try {
      return parser.parseFrom(ByteBufUtil.getBytes(reply));
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public String getProtocol() {
    return Protocols.DATANODE;
  }

  @Override
  public String getMethod() {
    return method;
  }

  @Override
  public int getCallId() {
    return 0;
  }

  @Override
  public long getClientIdHigh() {
    return 0;
  }

  @Override
  public long getClientIdLow() {
    return 0;
  }

  @Override
  public int getRetryCount() {
    return 0;
  }

  @Override
  public Caller getCaller() {
    return CALLER;
  }

  @Override
  public byte[] getRequest() {
    return request;
  }

  @Override
  public RpcConnection getConnection() {
    return this;
  }

  @Override
  public ByteBuf beginReply() {
    return reply.clear();
  }

  @Override
  public void sendReply() {
    if (isCompleted) {
      throw new AssertionError("Call completed twice: method=" + method);
    }
    isCompleted = true;
  }

  @Override
  public void sendError(RemoteError failure) {
    error = failure;
    sendReply();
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
