package io.qjfs.simulation.namespace;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcConnection;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/**
 * One attempt of a call, on a connection of its own. The server never learns that the caller has
 * timed out, so an abandoned attempt may execute long after its retry.
 */
final class SimulatedCall implements RpcCall, RpcConnection {
  static final Caller CALLER = Caller.createLocal("root");

  private final Request request;
  private final int retryCount;
  private final Consumer<Optional<Reply>> replyHandler;
  private final ByteBuf response = Unpooled.buffer();
  private boolean open = true;
  private boolean completed;

  /** The handler receives an empty reply if the server closes the connection. */
  SimulatedCall(Request request, int retryCount, Consumer<Optional<Reply>> replyHandler) {
    this.request = request;
    this.retryCount = retryCount;
    this.replyHandler = replyHandler;
  }

  @Override
  public ByteBuf beginReply() {
    return response.clear();
  }

  @Override
  public void sendReply() {
    completeCall(new Reply(ByteString.copyFrom(response.nioBuffer()), null));
  }

  @Override
  public void sendError(RemoteError error) {
    completeCall(new Reply(ByteString.EMPTY, error));
  }

  private void completeCall(Reply reply) {
    if (completed) {
      throw new AssertionError("Second reply to method=" + request.method());
    }
    completed = true;
    if (open) {
      replyHandler.accept(Optional.of(reply));
    }
  }

  @Override
  public void close() {
    if (open && !completed) {
      replyHandler.accept(Optional.empty());
    }
    open = false;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public String getProtocol() {
    return request.protocol();
  }

  @Override
  public String getMethod() {
    return request.method();
  }

  @Override
  public int getCallId() {
    return request.callId();
  }

  @Override
  public long getClientIdHigh() {
    return 1;
  }

  @Override
  public long getClientIdLow() {
    return request.clientId();
  }

  @Override
  public int getRetryCount() {
    return retryCount;
  }

  @Override
  public boolean permitsStandbyRead() {
    return request.permitsStandbyRead();
  }

  @Override
  public Caller getCaller() {
    return CALLER;
  }

  @Override
  public byte[] getRequest() {
    return request.message().toByteArray();
  }

  @Override
  public RpcConnection getConnection() {
    return this;
  }
}
