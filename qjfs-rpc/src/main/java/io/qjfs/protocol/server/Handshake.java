package io.qjfs.protocol.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.AuthenticationMethod;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.SaslAcceptor;
import io.qjfs.protocol.auth.UserNames;
import io.qjfs.protocol.wire.FatalRpcException;
import io.qjfs.protocol.wire.FrameBuffer;
import io.qjfs.protocol.wire.ProtoMessages;
import io.qjfs.protocol.wire.RemoteError;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto.SaslState;
import org.jspecify.annotations.Nullable;

/** The start of a connection: preamble, optional SASL, connection context and group lookup. */
final class Handshake {
  private static final byte[] MAGIC = "hrpc".getBytes(US_ASCII);
  private static final int PREAMBLE_BYTES = 7;

  private enum State {
    PREAMBLE,
    SASL,
    CONTEXT
  }

  private final ServerConnection connection;
  private final ServerLoop loop;
  private final Authentication authentication;
  private final InetAddress address;

  private State state = State.PREAMBLE;
  private boolean waiting;

  /** Null with simple authentication. */
  private @Nullable SaslExchange exchange;

  Handshake(ServerConnection connection, ServerLoop loop, InetAddress address) {
    this.connection = connection;
    this.loop = loop;
    this.address = address;
    authentication = loop.authentication;
  }

  /** Returns whether another thread is working on the previous frame. */
  boolean isWaiting() {
    return waiting;
  }

  /** Consumes the preamble if it is still expected. Returns false while it is incomplete. */
  boolean readPreamble(FrameBuffer input) throws FatalRpcException {
    if (state != State.PREAMBLE) {
      return true;
    }
    if (input.getSize() < PREAMBLE_BYTES) {
      return false;
    }
    byte[] array = input.getArray();
    int start = input.getStart();
    input.skipBytes(PREAMBLE_BYTES);
    if (!Arrays.equals(array, start, start + MAGIC.length, MAGIC, 0, MAGIC.length)) {
      throw FatalRpcException.createProtocolError("This port serves Hadoop RPC only");
    }
    if (array[start + 4] != ReplyEncoder.RPC_VERSION) {
      throw new FatalRpcException(
          RpcErrorCodeProto.FATAL_VERSION_MISMATCH,
          "Unsupported RPC version=" + array[start + 4] + ", expected " + ReplyEncoder.RPC_VERSION);
    }
    switch (array[start + 6]) {
      case 0 -> selectSimple();
      case RequestDecoder.SASL_CALL_ID -> state = State.SASL;
      default ->
          throw FatalRpcException.createProtocolError(
              "Unknown authenticationProtocol=" + array[start + 6]);
    }
    return true;
  }

  private void selectSimple() throws FatalRpcException {
    if (!authentication.isSimpleAllowed(address)) {
      throw FatalRpcException.createUnauthorized(authentication.describeSimpleRefusal(address));
    }
    exchange = null;
    state = State.CONTEXT;
  }

  /** Handles the frame whose header the event loop's decoder has just read. */
  void handleFrame(int callId) throws FatalRpcException {
    try {
      if (state == State.SASL && callId == RequestDecoder.SASL_CALL_ID) {
        handleSasl(ProtoMessages.parseMessage(RpcSaslProto.parser(), loop.decoder.readMessage()));
      } else if (state == State.CONTEXT && callId == RequestDecoder.CONNECTION_CONTEXT_CALL_ID) {
        handleContext(UserNames.parseConnectionContext(loop.decoder.readMessage()));
      } else if (callId != RequestDecoder.PING_CALL_ID) {
        throw FatalRpcException.createProtocolError(
            "Unexpected callId=" + callId + " in handshake state=" + state);
      }
    } catch (RemoteError e) {
      throw FatalRpcException.createUnauthorized(e);
    }
  }

  private void handleSasl(RpcSaslProto message) throws FatalRpcException {
    SaslAcceptor acceptor = authentication.getSaslAcceptor();
    if (acceptor == null) {
      // A client that holds any token attempts SASL. Immediate success makes it fall back.
      selectSimple();
      sendSasl(RpcSaslProto.newBuilder().setState(SaslState.SUCCESS).build());
      return;
    }
    if (message.getState() == SaslState.INITIATE
        && message.getAuthsCount() == 1
        && message.getAuths(0).getMethod().equals(AuthenticationMethod.SIMPLE.name())) {
      selectSimple();
      return;
    }
    if (exchange == null) {
      exchange = new SaslExchange(acceptor, authentication.isSimpleAllowed(address));
    }
    SaslExchange current = exchange;
    awaitResult(
        acceptor.submitTask(message.getSerializedSize(), () -> current.handleMessage(message)),
        reply -> {
          sendSasl(reply);
          if (reply.getState() == SaslState.SUCCESS) {
            state = State.CONTEXT;
            connection.setTokenMonitor(current.createTokenMonitor());
            current.createSecurityLayer().ifPresent(connection::enableSecurityLayer);
          }
        });
  }

  private void sendSasl(RpcSaslProto message) {
    connection.writeFrame(loop.encoder.encodeSasl(message));
  }

  private void handleContext(UserNames statedNames) throws RemoteError {
    if (authentication.isForServices()) {
      String principal = exchange == null ? null : exchange.findPrincipal();
      connection.completeHandshake(authentication.authorizeService(principal, address));
      return;
    }
    AuthenticationMethod method =
        exchange == null ? AuthenticationMethod.SIMPLE : exchange.getMethod();
    UserNames names =
        exchange == null
            ? authentication.resolveSimpleNames(statedNames)
            : exchange.resolveNames(statedNames);
    UserNames.checkUserName(names.user());
    if (names.realUser() != null) {
      UserNames.checkUserName(names.realUser());
    }
    awaitResult(
        authentication.getGroupResolver().resolveGroups(names.user()),
        (Set<String> groups) -> {
          Caller caller = new Caller(names.user(), groups, address, method, names.realUser());
          try {
            authentication.authorizeImpersonation(caller);
            connection.completeHandshake(caller);
          } catch (RemoteError e) {
            loop.handler.handleRefusedConnection(caller, e);
            connection.fail(FatalRpcException.createUnauthorized(e));
          }
        });
  }

  /** Runs {@code action} on the event loop. Further frames wait until then. */
  private <T> void awaitResult(CompletableFuture<T> future, Consumer<T> action) {
    if (future.isDone()) {
      handleResult(future, action);
      return;
    }
    waiting = true;
    future.whenCompleteAsync(
        (_, _) -> {
          waiting = false;
          if (connection.isOpen()) {
            handleResult(future, action);
            connection.scheduleResume();
          }
        },
        loop.eventLoop);
  }

  private <T> void handleResult(CompletableFuture<T> future, Consumer<T> action) {
    if (future.state() == Future.State.SUCCESS) {
      action.accept(future.resultNow());
    } else if (future.exceptionNow() instanceof RemoteError error) {
      connection.fail(FatalRpcException.createUnauthorized(error));
    } else {
      connection.closeAfterException(future.exceptionNow());
    }
  }
}
