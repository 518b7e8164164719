package io.qjfs.protocol.client;

import static io.qjfs.protocol.ProtoReader.LENGTH_DELIMITED;
import static io.qjfs.protocol.ProtoReader.VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.FrameBuffer;
import io.qjfs.protocol.MalformedMessageException;
import io.qjfs.protocol.ProtoReader;
import io.qjfs.protocol.ProtoWriter;
import io.qjfs.protocol.RemoteError;
import io.qjfs.protocol.socket.SocketHandler;
import io.qjfs.protocol.socket.TcpSocket;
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
 * ProtoWriter.writeStringField(request, 1, path);
 * connection.sendCall(handler);
 * }</pre>
 */
public final class ClientConnection {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  /** Magic, version 9, service class 0. The authentication protocol follows. */
  private static final byte[] PREAMBLE = {'h', 'r', 'p', 'c', 9, 0};

  /** An estimate; the output buffer grows if necessary. */
  private static final int HANDSHAKE_BYTES = 128;

  private static final int CONNECTION_CONTEXT_CALL_ID = -3;
  private static final int PING_CALL_ID = -4;
  private static final int SASL_CALL_ID = -33;
  private static final int NO_RETRY_COUNT = -1;
  private static final int PROTOBUF_RPC_KIND = 2;
  private static final int STATUS_SUCCESS = 0;
  private static final int STATUS_FATAL = 2;
  private static final int MAXIMUM_REPLY_LENGTH = 128 << 20;

  private final RpcClient client;
  private final InetSocketAddress address;
  private final byte[] protocol;
  private final byte[] user;
  private final FrameBuffer input = new FrameBuffer();
  private final Int2ObjectHashMap<ReplyHandler> pendingCalls = new Int2ObjectHashMap<>();
  private @Nullable InetSocketAddress localAddress;
  private @Nullable TokenProto token;

  /** Not null while calls wait for the authentication of the current socket. */
  private @Nullable TokenHandshake handshake;

  private @Nullable TcpSocket socket;
  private @Nullable ByteBuf output;
  private ClientId lastClientId = new ClientId(0, 0);
  private int lastCallId;
  private int headersLength;
  private @Nullable IOException connectFailure;
  private boolean connected;
  private boolean timerRunning;
  private boolean replyDeferred;
  private long lastActivityNanos;
  private int pingCount;

  ClientConnection(RpcClient client, InetSocketAddress address, String protocol, String user) {
    this.client = client;
    this.address = address;
    this.protocol = protocol.getBytes(UTF_8);
    this.user = user.getBytes(UTF_8);
  }

  /** Sets the source address of later connection attempts. */
  public void setLocalAddress(InetSocketAddress localAddress) {
    this.localAddress = localAddress;
  }

  /** Makes later connection attempts authenticate with a delegation token. */
  public void setToken(TokenProto token) {
    this.token = token;
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  public boolean isOpen() {
    return socket != null;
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
    lastClientId = clientId;
    lastCallId = callId;
    ByteBuf request = client.getRequestBuffer().clear();
    writeRequestHeader(request, callId, retryCount);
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
        writeHandshake(output);
      }
      client.scheduleFlush(this);
    }
    output.writeInt(copiedLength + trailingLength);
    output.writeBytes(request.array(), 0, headersLength);
    ProtoWriter.writeVarint(output, bodyLength + trailingLength);
    output.writeBytes(request.array(), headersLength, bodyLength);
  }

  private void writeHandshake(ByteBuf frames) {
    if (token == null) {
      frames.writeBytes(PREAMBLE).writeByte(0);
    }
    int frame = beginFrame(frames, CONNECTION_CONTEXT_CALL_ID);
    int context = ProtoWriter.beginDelimited(frames);
    int userInfo = ProtoWriter.beginMessage(frames, 2);
    ProtoWriter.writeBytesField(frames, 1, user);
    ProtoWriter.endMessage(frames, userInfo);
    ProtoWriter.writeBytesField(frames, 3, protocol);
    ProtoWriter.endMessage(frames, context);
    endFrame(frames, frame);
  }

  /** Writes the header of a frame that is not a call. Returns the argument of {@link #endFrame}. */
  private int beginFrame(ByteBuf frames, int callId) {
    int contentIndex = frames.writeInt(0).writerIndex();
    writeRequestHeader(frames, callId, NO_RETRY_COUNT);
    return contentIndex;
  }

  private static void endFrame(ByteBuf frames, int contentIndex) {
    frames.setInt(contentIndex - Integer.BYTES, frames.writerIndex() - contentIndex);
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
        socket =
            TcpSocket.openConnection(
                client.getSockets(), address, localAddress, new ReplyDecoder());
      } catch (IOException e) {
        connectFailure = e;
        // A separate task, so that no handler runs inside sendCall.
        client.getEventLoop().execute(this::reportConnectFailure);
        return;
      }
      handshake = token == null ? null : new TokenHandshake(token);
    }
    if (handshake == null) {
      output = null;
      socket.writeBuffer(frames);
    } else {
      ByteBuf preamble = Unpooled.buffer().writeBytes(PREAMBLE).writeByte(SASL_CALL_ID);
      socket.writeBuffer(appendSaslFrame(preamble, TokenHandshake.FIRST_MESSAGE));
    }
    connected = socket.isConnected();
  }

  private ByteBuf appendSaslFrame(ByteBuf frames, RpcSaslProto message) {
    int frame = beginFrame(frames, SASL_CALL_ID);
    ProtoWriter.writeVarint(frames, message.getSerializedSize());
    endFrame(frames.writeBytes(message.toByteArray()), frame);
    return frames;
  }

  private void continueHandshake(TokenHandshake current, ProtoReader reply) throws IOException {
    int length = reply.getLimit() - reply.getPosition();
    RpcSaslProto response =
        current.handleMessage(
            RpcSaslProto.parser().parseFrom(reply.getArray(), reply.getPosition(), length));
    if (response == null) {
      handshake = null;
      client.scheduleFlush(this);
    } else if (socket != null) {
      socket.writeBuffer(appendSaslFrame(Unpooled.buffer(), response));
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
      ByteBuf ping = Unpooled.buffer();
      endFrame(ping, beginFrame(ping, PING_CALL_ID));
      current.writeBuffer(ping);
    }
    return true;
  }

  private void resetTimeout() {
    lastActivityNanos = System.nanoTime();
    pingCount = 0;
  }

  private void writeRequestHeader(ByteBuf request, int callId, int retryCount) {
    int header = ProtoWriter.beginDelimited(request);
    ProtoWriter.writeVarintField(request, 1, PROTOBUF_RPC_KIND);
    ProtoWriter.writeVarintField(request, 2, 0);
    ProtoWriter.writeZigZagField(request, 3, callId);
    int clientId = ProtoWriter.beginMessage(request, 4);
    request.writeLong(lastClientId.high()).writeLong(lastClientId.low());
    ProtoWriter.endMessage(request, clientId);
    ProtoWriter.writeZigZagField(request, 5, retryCount);
    ProtoWriter.endMessage(request, header);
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
        case (1 << 3) | VARINT -> callId = reply.readInt();
        case (2 << 3) | VARINT -> status = reply.readInt();
        case (4 << 3) | LENGTH_DELIMITED -> className = reply.readString();
        case (5 << 3) | LENGTH_DELIMITED -> message = reply.readString();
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
      if (handshake != null && callId == SASL_CALL_ID) {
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
      }
    }

    @Override
    public void handleDisconnect(IOException cause) {
      failConnection(cause);
    }
  }
}
