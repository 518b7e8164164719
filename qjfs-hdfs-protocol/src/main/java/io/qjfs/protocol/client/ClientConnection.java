package io.qjfs.protocol.client;

import static io.qjfs.protocol.ProtoReader.LENGTH_DELIMITED;
import static io.qjfs.protocol.ProtoReader.VARINT;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.ProtoMessages;
import io.qjfs.protocol.ProtoReader;
import io.qjfs.protocol.ProtoWriter;
import io.qjfs.protocol.RemoteError;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.IpcConnectionContextProto;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.UserInformationProto;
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

  /** Magic, version 9, service class 0, no SASL. */
  private static final byte[] PREAMBLE = {'h', 'r', 'p', 'c', 9, 0, 0};

  private static final int CONNECTION_CONTEXT_CALL_ID = -3;
  private static final int PING_CALL_ID = -4;
  private static final int NO_RETRY_COUNT = -1;
  private static final int PROTOBUF_RPC_KIND = 2;
  private static final int STATUS_SUCCESS = 0;
  private static final int STATUS_FATAL = 2;
  private static final int MAXIMUM_REPLY_LENGTH = 128 << 20;

  private final RpcClient client;
  private final InetSocketAddress address;
  private final String protocol;
  private final String user;
  private final Int2ObjectHashMap<ReplyHandler> pendingCalls = new Int2ObjectHashMap<>();
  private @Nullable InetSocketAddress localAddress;
  private @Nullable Channel channel;
  private @Nullable ByteBuf output;
  private ClientId lastClientId = new ClientId(0, 0);
  private int lastCallId;
  private int headersLength;
  private boolean connected;
  private boolean timerRunning;
  private long lastActivityNanos;
  private int pingCount;

  ClientConnection(RpcClient client, InetSocketAddress address, String protocol, String user) {
    this.client = client;
    this.address = address;
    this.protocol = protocol;
    this.user = user;
  }

  /** Sets the source address of later connection attempts. */
  public void setLocalAddress(InetSocketAddress localAddress) {
    this.localAddress = localAddress;
  }

  public InetSocketAddress getAddress() {
    return address;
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
  }

  /** Queues the request with {@code trailingFields} appended without a copy, and releases them. */
  public void sendCall(ReplyHandler handler, ByteBuf trailingFields) {
    Channel current = queueRequest(handler, trailingFields.readableBytes());
    current.write(output, current.voidPromise());
    output = null;
    current.write(trailingFields, current.voidPromise());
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
    failConnection(channel, new ClosedChannelException());
  }

  private Channel queueRequest(ReplyHandler handler, int trailingLength) {
    if (pendingCalls.putIfAbsent(lastCallId, handler) != null) {
      throw new IllegalStateException("Call is already pending: callId=" + lastCallId);
    }
    if (pendingCalls.size() == 1) {
      resetTimeout();
    }
    if (!timerRunning) {
      timerRunning = true;
      client.startTimer(this);
    }
    Channel current = channel == null ? openChannel() : channel;
    ByteBuf request = client.getRequestBuffer();
    int bodyLength = request.writerIndex() - headersLength;
    int copiedLength =
        request.writerIndex() + ProtoWriter.getVarintSize(bodyLength + trailingLength);
    if (output == null) {
      output = current.alloc().directBuffer(Integer.BYTES + copiedLength);
      client.scheduleFlush(this);
    }
    output.writeInt(copiedLength + trailingLength);
    output.writeBytes(request.array(), 0, headersLength);
    ProtoWriter.writeVarint(output, bodyLength + trailingLength);
    output.writeBytes(request.array(), headersLength, bodyLength);
    return current;
  }

  private Channel openChannel() {
    ChannelFuture connectFuture =
        Transport.newBootstrap(client.getEventLoop())
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS, client.getTimeouts().connectTimeoutMillis())
            .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, localAddress == null ? null : true)
            .handler(new ReplyDecoder())
            .connect(address, localAddress);
    Channel opened = connectFuture.channel();
    channel = opened;
    // A separate task, so that no handler runs inside sendCall.
    connectFuture.addListener(
        _ -> client.getEventLoop().execute(() -> handleConnectResult(connectFuture)));

    ByteBuf context = Unpooled.buffer();
    writeRequestHeader(context, CONNECTION_CONTEXT_CALL_ID, NO_RETRY_COUNT);
    ProtoMessages.writeDelimited(
        context,
        IpcConnectionContextProto.newBuilder()
            .setUserInfo(UserInformationProto.newBuilder().setEffectiveUser(user))
            .setProtocol(protocol)
            .build());
    opened.write(Unpooled.wrappedBuffer(PREAMBLE));
    writeFrame(opened, context);
    return opened;
  }

  private void handleConnectResult(ChannelFuture result) {
    if (!result.isSuccess()) {
      failConnection(result.channel(), toIoException(result.cause()));
    } else if (result.channel().equals(channel)) {
      connected = true;
      resetTimeout();
      flushOutput();
    }
  }

  void flushOutput() {
    Channel current = channel;
    if (current == null || !connected) {
      return;
    }
    if (output != null) {
      ByteBuf frames = output;
      output = null;
      current.write(frames, current.voidPromise());
    }
    current.flush();
  }

  /** Sends a ping or fails the pending calls when due. Returns whether the timer must continue. */
  boolean checkTimeout(long nowNanos) {
    if (pendingCalls.isEmpty()) {
      timerRunning = false;
      return false;
    }
    long deadlineMillis = (pingCount + 1L) * client.getTimeouts().pingIntervalMillis();
    Channel current = channel;
    if (current != null
        && connected
        && nowNanos - lastActivityNanos >= TimeUnit.MILLISECONDS.toNanos(deadlineMillis)) {
      if (deadlineMillis >= client.getTimeouts().readTimeoutMillis()) {
        failConnection(
            current,
            new SocketTimeoutException(
                "Read timeout: address=%s, timeoutMillis=%d".formatted(address, deadlineMillis)));
      } else {
        pingCount++;
        ByteBuf ping = Unpooled.buffer();
        writeRequestHeader(ping, PING_CALL_ID, NO_RETRY_COUNT);
        writeFrame(current, ping);
        current.flush();
      }
    }
    return true;
  }

  private void resetTimeout() {
    lastActivityNanos = System.nanoTime();
    pingCount = 0;
  }

  private static void writeFrame(Channel destination, ByteBuf content) {
    destination.write(Unpooled.copyInt(content.readableBytes()));
    destination.write(content);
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

  private void dispatchReply(Channel source, ProtoReader reply) throws IOException {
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
      closeChannel(source).forEach(handler -> handler.handleError(error));
      return;
    }
    if (status == STATUS_SUCCESS) {
      reply.beginMessage();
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

  /** Fails the pending calls, unless {@code failedChannel} has already been replaced. */
  private void failConnection(@Nullable Channel failedChannel, IOException failure) {
    if (failedChannel != null && failedChannel.equals(channel)) {
      closeChannel(failedChannel).forEach(handler -> handler.handleConnectionFailure(failure));
    }
  }

  /** Returns the handlers of the calls that were pending, or none during event loop shutdown. */
  private List<ReplyHandler> closeChannel(Channel current) {
    channel = null;
    connected = false;
    if (output != null) {
      output.release();
      output = null;
    }
    List<ReplyHandler> handlers = List.copyOf(pendingCalls.values());
    pendingCalls.clear();
    if (current.isRegistered()) {
      current.close();
    }
    return client.getEventLoop().isShuttingDown() ? List.of() : handlers;
  }

  private static IOException toIoException(Throwable cause) {
    return cause instanceof IOException failure ? failure : new IOException(cause);
  }

  private final class ReplyDecoder extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
        throws IOException {
      resetTimeout();
      while (input.readableBytes() >= Integer.BYTES && context.channel().equals(channel)) {
        int length = input.getInt(input.readerIndex());
        if (length <= 0 || length > MAXIMUM_REPLY_LENGTH) {
          throw new IOException(
              "Invalid reply frame: address=%s, length=%d".formatted(address, length));
        }
        if (input.readableBytes() < Integer.BYTES + length) {
          return;
        }
        ProtoReader reply = client.getReplyReader();
        reply.reset(input, input.readerIndex() + Integer.BYTES, length);
        input.skipBytes(Integer.BYTES + length);
        dispatchReply(context.channel(), reply);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
      super.channelInactive(context);
      failConnection(context.channel(), new EOFException("Connection closed: address=" + address));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      // Before the connection is established, handleConnectResult reports the actual cause.
      if (connected) {
        failConnection(context.channel(), toIoException(cause));
      }
    }
  }
}
