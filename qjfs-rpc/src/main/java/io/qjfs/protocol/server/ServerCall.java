package io.qjfs.protocol.server;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcConnection;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.CallerContext;
import io.qjfs.protocol.server.RequestDecoder.MethodHeader;
import io.qjfs.protocol.wire.PooledRequest;
import io.qjfs.protocol.wire.RemoteError;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A call received by {@link RpcServer}. */
final class ServerCall implements RpcCall {
  private final ServerConnection connection;
  private final MethodHeader header;

  /** The ID in the frame. {@code identity} has another one if the call is relayed. */
  private final int callId;

  private final CallIdentity identity;
  private final boolean hasStateId;
  private final Caller caller;
  private final byte[] request;

  /** Replaces {@code request} if not null. */
  private final @Nullable PooledRequest pooledRequest;

  private @Nullable PaddedReply paddedReply;
  private boolean completed;

  ServerCall(
      ServerConnection connection,
      MethodHeader header,
      int callId,
      CallIdentity identity,
      boolean hasStateId,
      Caller caller,
      byte[] request,
      @Nullable PooledRequest pooledRequest) {
    this.connection = connection;
    this.header = header;
    this.callId = callId;
    this.identity = identity;
    this.hasStateId = hasStateId;
    this.caller = caller;
    this.request = request;
    this.pooledRequest = pooledRequest;
  }

  @Override
  public String getProtocol() {
    return header.protocol();
  }

  @Override
  public String getMethod() {
    return header.method();
  }

  @Override
  public int getCallId() {
    return identity.callId();
  }

  @Override
  public long getClientIdHigh() {
    return identity.clientIdHigh();
  }

  @Override
  public long getClientIdLow() {
    return identity.clientIdLow();
  }

  @Override
  public int getRetryCount() {
    return identity.retryCount();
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
    return pooledRequest == null ? request : pooledRequest.getCopy();
  }

  @Override
  public ByteBuffer borrowRequest() {
    return pooledRequest == null ? ByteBuffer.wrap(request) : pooledRequest.borrowMessage();
  }

  /** Includes the caller context, which the call retains too. */
  int getRequestLength() {
    CallerContext context = caller.context();
    return (pooledRequest == null ? request.length : pooledRequest.getLength())
        + (context == null ? 0 : context.text().length());
  }

  @Override
  public RpcConnection getConnection() {
    return connection;
  }

  @Override
  public ByteBuf beginReply() {
    return connection.getEncoder().beginBody();
  }

  @Override
  public void sendReply() {
    markCompleted();
    ByteBuf remainder = stopPadding();
    connection.completeCall(
        callId,
        getRequestLength(),
        remainder != null ? remainder : connection.getEncoder().encodeSuccess(callId),
        0);
  }

  @Override
  public void sendEncodedReply(ByteBuf response) {
    if (paddedReply != null || connection.hasSecurityLayer()) {
      RpcCall.super.sendEncodedReply(response);
      return;
    }
    markCompleted();
    ByteBuf head = connection.getEncoder().encodeSuccessHead(callId, response.readableBytes());
    if (connection.completeCall(callId, getRequestLength(), head, response.readableBytes())) {
      connection.writeWithoutCopy(response);
    } else {
      response.release();
    }
  }

  @Override
  public void sendError(RemoteError error) {
    markCompleted();
    if (stopPadding() == null) {
      connection.completeCall(
          callId, getRequestLength(), connection.getEncoder().encodeError(callId, error), 0);
    } else if (connection.isOpen()) {
      connection.abortReply(error);
    }
  }

  @Override
  public void keepAliveUntilReply(byte[] response) {
    paddedReply = connection.startPadding(callId, response);
  }

  private @Nullable ByteBuf stopPadding() {
    return paddedReply == null ? null : paddedReply.stopPadding();
  }

  private void markCompleted() {
    if (completed) {
      throw new IllegalStateException("Call completed twice: " + this);
    }
    completed = true;
    if (pooledRequest != null) {
      pooledRequest.releaseArray();
    }
  }

  @Override
  public String toString() {
    return "method=" + header.method() + ", callId=" + callId + ", " + connection;
  }
}
