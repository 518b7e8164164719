package io.qjfs.server.warmup;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.ReplyHandler;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** The calls of one client, which fail over between servers. Confined to its event loop. */
final class WarmUpConnection {

  /** Every this many calls, one is sent again after its reply, as if the reply had been lost. */
  private static final int DUPLICATE_INTERVAL = 7;

  private final List<ClientConnection> servers;
  private final Runnable callCounter;
  private final Consumer<Exception> failureHandler;
  private final ClientId clientId = ClientId.createRandom();
  private int serverIndex;
  private int nextCallId;

  WarmUpConnection(
      List<ClientConnection> servers, Runnable callCounter, Consumer<Exception> failureHandler) {
    this.callCounter = callCounter;
    this.servers = servers;
    this.failureHandler = failureHandler;
  }

  void sendCall(RpcMethod method, Consumer<ByteBuf> requestWriter, Consumer<ProtoReader> action) {
    callCounter.run();
    new Call(method, requestWriter, action, failureHandler).sendAttempt();
  }

  /** Runs {@code nextAction} after the reply, which may be an error. */
  void sendFailingCall(RpcMethod method, Consumer<ByteBuf> requestWriter, Runnable nextAction) {
    new Call(method, requestWriter, _ -> nextAction.run(), _ -> nextAction.run()).sendAttempt();
  }

  /** Closes the socket. The next call opens another. */
  void disconnect() {
    servers.get(serverIndex).disconnect();
  }

  private final class Call implements ReplyHandler {
    private final int callId = nextCallId++;
    private final RpcMethod method;
    private final Consumer<ByteBuf> requestWriter;
    private final Consumer<ProtoReader> action;
    private final Consumer<Exception> errorHandler;
    private boolean needsDuplicate = servers.size() > 1 && callId % DUPLICATE_INTERVAL == 0;

    /** Every third call claims to be a retry from the start, as after a failover. */
    private int retryCount = callId % 3 == 0 ? 1 : 0;

    private int attemptServerIndex;

    Call(
        RpcMethod method,
        Consumer<ByteBuf> requestWriter,
        Consumer<ProtoReader> action,
        Consumer<Exception> errorHandler) {
      this.errorHandler = errorHandler;
      this.method = method;
      this.requestWriter = requestWriter;
      this.action = action;
    }

    void sendAttempt() {
      attemptServerIndex = serverIndex;
      ClientConnection server = servers.get(serverIndex);
      requestWriter.accept(server.beginCall(method, clientId, callId, retryCount++));
      server.sendCall(this);
    }

    @Override
    public void handleReply(ProtoReader reply) {
      if (needsDuplicate) {
        needsDuplicate = false;
        sendAttempt();
      } else {
        action.accept(reply);
      }
    }

    @Override
    public void handleError(RemoteError error) {
      if (error.hasType(ErrorType.STANDBY) || error.hasType(ErrorType.RETRIABLE)) {
        retryCall();
      } else {
        errorHandler.accept(error);
      }
    }

    @Override
    public void handleConnectionFailure(IOException failure) {
      retryCall();
    }

    private void retryCall() {
      serverIndex = (attemptServerIndex + 1) % servers.size();
      sendAttempt();
    }
  }
}
