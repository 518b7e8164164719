package io.qjfs.protocol.client;

import static io.qjfs.protocol.wire.ProtoReader.LENGTH_DELIMITED;
import static io.qjfs.protocol.wire.ProtoReader.VARINT;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.socket.SocketHandler;
import io.qjfs.protocol.socket.TcpSocket;
import io.qjfs.protocol.wire.FrameBuffer;
import io.qjfs.protocol.wire.MalformedMessageException;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One user's pipelined connection to one server. After a failure, the next call connects again; the
 * caller decides on retries and bounds the number of pending calls. Use it only on the event loop
 * of its {@link RpcClient}. Calls made in one event loop iteration share one socket write.
 *
 * <pre>{@code
 * ByteBuf request = connection.beginCall(GET_FILE_INFO, clientId, callId, retryCount);
 * ProtoWriter.writeStringField(request, GetFileInfoRequestProto.SRC_FIELD_NUMBER, path);
 * connection.sendCall(handler);
 * }</pre>
 */
public final class ClientConnection {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  /** An estimate; the output buffer grows if necessary. */
  private static final int HANDSHAKE_BYTES = 128;

  private static final int STATUS_SUCCESS = 0;
  private static final int STATUS_FATAL = 2;
  private static final int MAXIMUM_REPLY_LENGTH = 128 << 20;

  private final RpcClient client;
  private final InetSocketAddress address;
  private final FrameEncoder encoder;
  private final FrameBuffer input = new FrameBuffer();
  private final Int2ObjectHashMap<ReplyHandler> pendingCalls = new Int2ObjectHashMap<>();
  private @Nullable InetSocketAddress localAddress;
  private @Nullable TokenProto token;

  /** Not null while calls wait for the authentication of the current socket. */
  private @Nullable TokenHandshake handshake;

  private @Nullable TcpSocket socket;
  private @Nullable ByteBuf output;
  private int lastCallId;
  private int headersLength;
  private @Nullable IOException connectFailure;
  private boolean connected;
  private boolean timerRunning;
  private boolean replyDeferred;
  private long lastActivityNanos;
  private int pingCount;
  private long connectedNanos = System.nanoTime();
  private long authenticatedNanos = connectedNanos;

  ClientConnection(RpcClient client, InetSocketAddress address, String protocol, String user) {
    this.client = client;
    this.address = address;
    encoder = new FrameEncoder(protocol, user);
  }

  /** Sets the source address of later connection attempts. */
  public void setLocalAddress(InetSocketAddress localAddress) {
    this.localAddress = localAddress;
  }

  /** Makes later connection attempts authenticate with a delegation token. */
  public void setToken(TokenProto token) {
    this.token = token;
  }

  /** Permits a standby to answer later reads. */
  public void setStandbyReads(boolean isPermitted) {
    encoder.setSendsStateId(isPermitted);
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  public boolean isOpen() {
    return socket != null;
  }

  /** Returns the {@link System#nanoTime} at which the latest socket was seen to be connected. */
  public long getConnectedNanos() {
    return connectedNanos;
  }

  /** Returns the {@link System#nanoTime} at which the latest token handshake ended. */
  public long getAuthenticatedNanos() {
    return authenticatedNanos;
  }

  public int getPendingCallCount() {
    return pendingCalls.size();
  }

  /**
   * Returns the heap buffer to which the caller appends the fields of the request message. The
   * event loop's connections share it, so {@link #sendCall} must follow before another call begins.
   *
   * @param callId not negative, and different from this connection's other pending calls
   */
  public ByteBuf beginCall(RpcMethod method, ClientId clientId, int callId, int retryCount) {
    encoder.setClientId(clientId);
    lastCallId = callId;
    ByteBuf request = client.getRequestBuffer().clear();
    encoder.writeRequestHeader(request, callId, retryCount);
    method.writeHeader(request);
    headersLength = request.writerIndex();
    return request;
  }

  /** Queues the request started by {@link #beginCall}. */
  public void sendCall(ReplyHandler handler) {
    queueRequest(handler, 0);
    resumeReplies();
  }

  /**
   * Like {@link #sendCall}, but the reply stays in the socket, and wakes no thread, until {@link
   * #collectReply} or the next call. The read timeout is not enforced meanwhile.
   */
  public void sendCallAndDeferReply(ReplyHandler handler) {
    queueRequest(handler, 0);
    if (socket != null && connected && pendingCalls.size() == 1) {
      replyDeferred = true;
      socket.setReadEnabled(false);
    } else {
      resumeReplies();
    }
  }

  /** Handles a deferred reply now, or else when it arrives. Not callable from a reply handler. */
  public void collectReply() {
    if (replyDeferred && socket != null) {
      replyDeferred = false;
      socket.pollInput();
      if (!replyDeferred && !pendingCalls.isEmpty()) {
        resumeReplies();
      }
    }
  }

  private void resumeReplies() {
    replyDeferred = false;
    if (socket != null) {
      socket.setReadEnabled(true);
    }
    if (!timerRunning) {
      timerRunning = true;
      client.startTimer(this);
    }
  }

  /** Queues the request with {@code trailingFields} appended without a copy, and releases them. */
  public void sendCall(ReplyHandler handler, List<ByteBuf> trailingFields) {
    if (token != null) {
      throw new IllegalStateException("trailingFields cannot wait for a token handshake");
    }
    queueRequest(handler, trailingFields.stream().mapToInt(ByteBuf::readableBytes).sum());
    resumeReplies();
    flushOutput();
    for (ByteBuf fields : trailingFields) {
      if (socket == null) {
        fields.release();
      } else {
        socket.writeBuffer(fields);
      }
    }
  }

  /** Sends an encoded request from any thread. The future completes as in {@link FutureReply}. */
  public CompletableFuture<byte[]> submitCall(
      RpcMethod method, ClientId clientId, int callId, int retryCount, byte[] request) {
    var future = new CompletableFuture<byte[]>();
    return CompletableFuture.runAsync(
            () -> {
              beginCall(method, clientId, callId, retryCount).writeBytes(request);
              sendCall(new FutureReply(future));
            },
            client.getEventLoop())
        .thenCompose(_ -> future);
  }

  /** Closes the socket and fails the pending calls. A later call opens a new socket. */
  public void disconnect() {
    for (ReplyHandler handler : closeSocket()) {
      handler.handleConnectionFailure(new ClosedChannelException());
    }
  }

  private void queueRequest(ReplyHandler handler, int trailingLength) {
    if (pendingCalls.putIfAbsent(lastCallId, handler) != null) {
      throw new IllegalStateException("Call is already pending: callId=" + lastCallId);
    }
    if (pendingCalls.size() == 1) {
      resetTimeout();
    }
    ByteBuf request = client.getRequestBuffer();
    int bodyLength = request.writerIndex() - headersLength;
    int copiedLength =
        request.writerIndex() + ProtoWriter.getVarintSize(bodyLength + trailingLength);
    if (output == null) {
      output =
          ByteBufAllocator.DEFAULT.directBuffer(
              Integer.BYTES + copiedLength + (socket == null ? HANDSHAKE_BYTES : 0));
      if (socket == null) {
        encoder.writeHandshake(output, token != null);
      }
      client.scheduleFlush(this);
    }
    output.writeInt(copiedLength + trailingLength);
    output.writeBytes(request.array(), 0, headersLength);
    ProtoWriter.writeVarint(output, bodyLength + trailingLength);
    output.writeBytes(request.array(), headersLength, bodyLength);
  }

  void flushOutput() {
    ByteBuf frames = output;
    if (frames == null
        || connectFailure != null
        || handshake != null
        || (socket == null && client.getEventLoop().isShuttingDown())) {
      return;
    }
    if (socket == null) {
      try {
        socket = client.openSocket(address, localAddress, new ReplyDecoder());
      } catch (IOException e) {
        connectFailure = e;
        // A separate task, so that no handler runs inside sendCall.
        client.getEventLoop().execute(this::reportConnectFailure);
        return;
      }
      // A busy event loop may have queued the first call long ago.
      resetTimeout();
      handshake = token == null ? null : new TokenHandshake(token);
    }
    if (handshake == null) {
      output = null;
      socket.writeBuffer(frames);
    } else {
      socket.writeBuffer(encoder.encodeSaslStart());
    }
    if (!connected && socket.isConnected()) {
      connected = true;
      connectedNanos = System.nanoTime();
    }
  }

  private void continueHandshake(TokenHandshake current, ProtoReader reply) throws IOException {
    int length = reply.getLimit() - reply.getPosition();
    RpcSaslProto response =
        current.handleMessage(
            RpcSaslProto.parser().parseFrom(reply.getArray(), reply.getPosition(), length));
    if (response == null) {
      handshake = null;
      authenticatedNanos = System.nanoTime();
      client.scheduleFlush(this);
    } else if (socket != null) {
      socket.writeBuffer(encoder.appendSaslFrame(Unpooled.buffer(), response));
    }
  }

  private void reportConnectFailure() {
    if (connectFailure != null) {
      failConnection(connectFailure);
    }
  }

  /** Sends a ping or fails the pending calls when due. Returns whether the timer must continue. */
  boolean checkTimeout(long nowNanos) {
    if (pendingCalls.isEmpty() || replyDeferred) {
      timerRunning = false;
      return false;
    }
    RpcTimeouts timeouts = client.getTimeouts();
    long silentMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastActivityNanos);
    long deadlineMillis =
        connected
            ? (pingCount + 1L) * timeouts.pingIntervalMillis()
            : timeouts.connectTimeoutMillis();
    TcpSocket current = socket;
    if (current == null || silentMillis < deadlineMillis) {
      return true;
    }
    // A busy event loop may not have polled the socket, where a blocking read would have succeeded.
    current.pollInput();
    if (!current.equals(socket) || lastActivityNanos - nowNanos >= 0) {
      return true;
    }
    if (!connected) {
      failConnection(
          new ConnectException(
              "Connect timeout: address=" + address + ", timeoutMillis=" + deadlineMillis));
    } else if (deadlineMillis >= timeouts.readTimeoutMillis()) {
      failConnection(
          new SocketTimeoutException(
              "Read timeout: address=" + address + ", timeoutMillis=" + deadlineMillis));
    } else {
      pingCount++;
      current.writeBuffer(encoder.encodePing());
    }
    return true;
  }

  private void resetTimeout() {
    lastActivityNanos = System.nanoTime();
    pingCount = 0;
  }

  private void dispatchReply(ProtoReader reply) throws IOException {
    int callId = -1;
    int status = STATUS_FATAL;
    String className = "";
    String message = "";
    int frameLimit = reply.beginMessage();
    while (reply.hasRemaining()) {
      int tag = reply.readTag();
      switch (tag) {
        case (RpcResponseHeaderProto.CALLID_FIELD_NUMBER << 3) | VARINT -> callId = reply.readInt();
        case (RpcResponseHeaderProto.STATUS_FIELD_NUMBER << 3) | VARINT -> status = reply.readInt();
        case (RpcResponseHeaderProto.EXCEPTIONCLASSNAME_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
            className = reply.readString();
        case (RpcResponseHeaderProto.ERRORMSG_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
            message = reply.readString();
        default -> reply.skipField(tag);
      }
    }
    reply.endMessage(frameLimit);
    if (status == STATUS_FATAL) {
      var error = new RemoteError(className, message);
      closeSocket().forEach(handler -> handler.handleError(error));
      return;
    }
    if (status == STATUS_SUCCESS) {
      reply.beginMessage();
      if (handshake != null && callId == FrameEncoder.SASL_CALL_ID) {
        continueHandshake(handshake, reply);
        return;
      }
    }
    ReplyHandler handler = pendingCalls.remove(callId);
    if (handler == null) {
      throw new IOException(
          "Reply to a call that is not pending: address=%s, callId=%d".formatted(address, callId));
    }
    try {
      if (status == STATUS_SUCCESS) {
        handler.handleReply(reply);
      } else {
        handler.handleError(new RemoteError(className, message));
      }
    } catch (RuntimeException e) {
      LOG.error("Reply handler failed: address={}, callId={}", address, callId, e);
    }
  }

  private void failConnection(IOException failure) {
    for (ReplyHandler handler : closeSocket()) {
      handler.handleConnectionFailure(failure);
    }
  }

  /** Returns the handlers of the calls that were pending, or none during event loop shutdown. */
  private List<ReplyHandler> closeSocket() {
    if (socket != null) {
      socket.close();
      socket = null;
    }
    if (output != null) {
      output.release();
      output = null;
    }
    connected = false;
    connectFailure = null;
    handshake = null;
    input.clear();
    List<ReplyHandler> handlers = new ArrayList<>(pendingCalls.size());
    if (!pendingCalls.isEmpty() && !client.getEventLoop().isShuttingDown()) {
      pendingCalls.forEachInt((_, handler) -> handlers.add(handler));
    }
    pendingCalls.clear();
    return handlers;
  }

  private final class ReplyDecoder implements SocketHandler {
    @Override
    public void handleInput(byte[] array, int length) {
      resetTimeout();
      input.appendBytes(array, length);
      try {
        decodeFrames();
      } catch (IOException e) {
        failConnection(e);
      } catch (MalformedMessageException e) {
        failConnection(new IOException(e));
      } finally {
        input.detach();
      }
    }

    /** A handler that closes the socket also clears the input, which ends the loop. */
    private void decodeFrames() throws IOException {
      while (input.getSize() >= Integer.BYTES) {
        int length = input.peekFrameLength();
        if (length <= 0 || length > MAXIMUM_REPLY_LENGTH) {
          throw new IOException(
              "Invalid reply frame: address=%s, length=%d".formatted(address, length));
        }
        if (!input.hasCompleteFrame()) {
          return;
        }
        ProtoReader reply = client.getReplyReader();
        reply.reset(input.getArray(), input.getStart() + Integer.BYTES, length);
        input.skipBytes(Integer.BYTES + length);
        dispatchReply(reply);
      }
    }

    @Override
    public void handleOutputProgress() {
      if (!connected) {
        connected = true;
        resetTimeout();
        connectedNanos = lastActivityNanos;
      }
    }

    @Override
    public void handleDisconnect(IOException cause) {
      failConnection(cause);
    }
  }
}
