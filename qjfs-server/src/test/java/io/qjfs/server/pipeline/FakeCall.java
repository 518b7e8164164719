package io.qjfs.server.pipeline;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.Protocols;
import io.qjfs.protocol.RemoteError;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcConnection;

/** A call on its own connection that records how it was completed. */
final class FakeCall implements RpcCall, RpcConnection {
  private final String method;
  private final int callId;
  private final byte[] request;
  private final ByteBuf replyBuffer = Unpooled.buffer();
  private boolean isOpen = true;
  byte[] reply;
  RemoteError error;

  FakeCall(String method, int callId, byte[] request) {
    this.method = method;
    this.callId = callId;
    this.request = request;
  }

  boolean isAnswered() {
    return reply != null || error != null;
  }

  @Override
  public String getProtocol() {
    return Protocols.CLIENT;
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
    return 1;
  }

  @Override
  public long getClientIdLow() {
    return 2;
  }

  @Override
  public int getRetryCount() {
    return -1;
  }

  @Override
  public Caller getCaller() {
    return Caller.createLocal("root");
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
    return replyBuffer.clear();
  }

  @Override
  public void sendReply() {
    reply = ByteBufUtil.getBytes(replyBuffer);
  }

  @Override
  public void sendError(RemoteError remoteError) {
    error = remoteError;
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
