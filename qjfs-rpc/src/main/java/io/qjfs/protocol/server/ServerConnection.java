package io.qjfs.protocol.server;

import static io.qjfs.protocol.server.LargeFrameBudget.MAX_SMALL_FRAME_BYTES;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.qjfs.protocol.RpcConnection;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.TokenMonitor;
import io.qjfs.protocol.socket.SocketHandler;
import io.qjfs.protocol.socket.SocketLoop;
import io.qjfs.protocol.socket.TcpSocket;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.FatalRpcException;
import io.qjfs.protocol.wire.FrameArrayPool;
import io.qjfs.protocol.wire.FrameBuffer;
import io.qjfs.protocol.wire.MalformedMessageException;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.concurrent.RejectedExecutionException;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Framing and flow control of one connection. Confined to its event loop. */
final class ServerConnection implements RpcConnection, SocketHandler {
  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);

  /** Outside the user's quota, so that a heartbeat or status call never waits for other calls. */
  private static final int GUARANTEED_CALLS = 2;

  /** Reply bytes per event loop iteration, and unsent bytes, at which a connection waits. */
  private static final int MAX_UNSENT_BYTES = 64 << 10;

  private static final int MIN_OUTPUT_BYTES = 256;
  private static final byte[] ZERO_BYTE = {0};

  /** By default 10 s, after which Hadoop's client closes an idle connection itself. */
  private static final int EVICTION_TIMEOUT_DIVISOR = 6;

  /** See {@link RpcLimits#maxBufferedBytes}. */
  private static final int UNSENT_BYTES_DIVISOR = 4;

  private final ServerLoop loop;
  private final TcpSocket socket;
  private final InetSocketAddress remoteAddress;
  private final FrameBuffer input = new FrameBuffer();
  private final KeepAlive keepAlive = new KeepAlive();

  private @Nullable Handshake handshake;
  private @Nullable SaslSecurityLayer securityLayer;
  private @Nullable Caller caller;
  private @Nullable TokenMonitor tokenMonitor;
  private @Nullable UserQuota quota;
  private @Nullable ByteBuf output;
  private @Nullable ArrayDeque<Runnable> deferredTasks;

  private volatile boolean open = true;
  private boolean resumeScheduled;
  private boolean permitsRelaying;

  /** Whether buffered input waits for the server, not for more bytes from the client. */
  private boolean inputBlocked;

  /** Whether the only outstanding call has sent a part of its reply. */
  private boolean outputReserved;

  private int writeCount;
  private int outstandingCalls;
  private int outstandingWeight;
  private int outputSizeHint = MIN_OUTPUT_BYTES;
  private int frameReservationBytes;
  private int consumedReservationBytes;
  private long largeRequestBytes;
  private long smallRequestBytes;
  private long unsentBytes;
  private long bufferedBytes;
  private long lastFrameMillis;
  private long lastWriteMillis;

  ServerConnection(ServerLoop loop, InetSocketAddress remoteAddress, int descriptor) {
    this.loop = loop;
    this.remoteAddress = remoteAddress;
    lastFrameMillis = loop.getTimeMillis();
    handshake = new Handshake(this, loop, remoteAddress.getAddress());
    socket = TcpSocket.adoptDescriptor(loop.sockets, descriptor, this);
  }

  @Override
  public void handleInput(byte[] array, int length) {
    if (open) {
      if (getInputBytes() == 0 && handshake == null) {
        lastFrameMillis = loop.getTimeMillis();
      }
      input.appendBytes(array, length);
      processInput();
    }
  }

  @Override
  public int getMaxReadBytes() {
    return loop.getMaxReadBytes();
  }

  /** The client has left, so its waiting calls are not even read. */
  @Override
  public boolean discardsInputAtShutdown() {
    return open && inputBlocked;
  }

  @Override
  public int getExpectedBulkBytes() {
    return Math.max(0, frameReservationBytes - getInputBytes());
  }

  private void processInput() {
    if (inputBlocked && handshake == null) {
      lastFrameMillis = loop.getTimeMillis();
    }
    inputBlocked = false;
    try {
      boolean progress = true;
      while (open && progress) {
        progress = processNextFrame();
      }
    } catch (FatalRpcException e) {
      fail(e);
    } catch (MalformedMessageException e) {
      String message = "Malformed request: " + e.getMessage();
      fail(new FatalRpcException(RpcErrorCodeProto.FATAL_DESERIALIZING_REQUEST, message));
    } catch (RuntimeException e) {
      closeAfterException(e);
    }
    if (consumedReservationBytes > 0) {
      // Released only after the call is counted, or another event loop could take the bytes.
      loop.largeFrames.adjustReservation(-consumedReservationBytes);
      consumedReservationBytes = 0;
    }
    loop.decoder.endFrame();
    input.detach();
    if (securityLayer != null) {
      securityLayer.getInput().detach();
    }
    // A handshake keeps reading, which saves two epoll_ctl calls for its short wait.
    socket.setReadEnabled(
        !inputBlocked || (handshake != null && getInputBytes() < SocketLoop.READ_BYTES));
    updateBufferedBytes();
  }

  private boolean processNextFrame() throws FatalRpcException {
    if (handshake != null) {
      inputBlocked = handshake.isWaiting();
      if (inputBlocked || !handshake.readPreamble(input)) {
        return false;
      }
    }
    SaslSecurityLayer layer = securityLayer;
    FrameBuffer frames = layer == null ? input : layer.getInput();
    if (isFrameReady(frames)) {
      inputBlocked = !admitFrame();
      if (!inputBlocked) {
        handleFrame(frames);
      }
      return !inputBlocked;
    }
    if (layer != null && !inputBlocked && isFrameReady(input)) {
      layer.unwrapFrame(beginFrame(input), loop.decoder);
      return true;
    }
    return false;
  }

  /** Checks the length of the next frame, and reserves memory for a large incomplete one. */
  private boolean isFrameReady(FrameBuffer frames) throws FatalRpcException {
    if (frames.getSize() < Integer.BYTES) {
      return false;
    }
    int length = frames.peekFrameLength();
    int limit = handshake == null ? loop.limits.maxRequestBytes() : MAX_SMALL_FRAME_BYTES;
    if (length <= 0 || length > limit) {
      throw FatalRpcException.createProtocolError(
          "Frame length=" + length + " is outside the range 1.." + limit);
    }
    if (frames.hasCompleteFrame()) {
      return true;
    }
    if (length > MAX_SMALL_FRAME_BYTES && frameReservationBytes == 0) {
      inputBlocked = !loop.largeFrames.tryReserve(this, length);
      if (!inputBlocked) {
        frameReservationBytes = length;
        frames.ensureCapacity(Integer.BYTES + length + SocketLoop.READ_BYTES, loop.frameArrays);
      }
    }
    return false;
  }

  /** Applies back-pressure. Whatever ends the wait resumes the connection. */
  private boolean admitFrame() {
    if (quota == null) {
      return true;
    }
    if (outputReserved) {
      return false;
    }
    if (!isWritable()) {
      resumeWhenWritable();
      return false;
    }
    if (outstandingCalls < GUARANTEED_CALLS || loop.admission.hasCapacity(quota)) {
      return true;
    }
    quota.waitingConnections.add(this);
    return false;
  }

  /** Consumes a complete frame, which stays readable through the decoder. Returns its call ID. */
  private int beginFrame(FrameBuffer frames) {
    int length = frames.peekFrameLength();
    int offset = frames.getStart() + Integer.BYTES;
    frames.skipBytes(Integer.BYTES + length);
    if (length == frameReservationBytes) {
      frameReservationBytes = 0;
      consumedReservationBytes += length;
    } else if (length > MAX_SMALL_FRAME_BYTES) {
      // A half-closed socket is read to its end, which can complete a waiting frame.
      loop.largeFrames.removeConnection(this, 0);
    }
    return loop.decoder.beginFrame(frames.getArray(), offset, length);
  }

  private void handleFrame(FrameBuffer frames) throws FatalRpcException {
    boolean isPoolable = frames.peekFrameLength() >= FrameArrayPool.MIN_FRAME_BYTES;
    int callId = beginFrame(frames);
    if (handshake != null) {
      handshake.handleFrame(callId);
      return;
    }
    lastFrameMillis = loop.getTimeMillis();
    if (callId >= 0) {
      FrameArrayPool pool = isPoolable && frames.tryDisownArray() ? loop.frameArrays : null;
      ServerCall call = loop.decoder.readCall(this, requireNonNull(caller), pool);
      countCall(call.getRequestLength(), 1);
      keepAlive.recordCall(loop.decoder.getRetryCount());
      loop.dispatchCall(call);
    } else if (callId == RequestDecoder.PING_CALL_ID) {
      loop.dispatchPing(this);
    } else {
      throw FatalRpcException.createProtocolError("Unexpected callId=" + callId);
    }
  }

  private void countCall(int requestBytes, int sign) {
    int weight = 1;
    long deltaBytes = (long) sign * requestBytes;
    if (requestBytes > MAX_SMALL_FRAME_BYTES) {
      largeRequestBytes += deltaBytes;
      loop.largeFrames.adjustReservation(deltaBytes);
    } else {
      smallRequestBytes += deltaBytes;
      weight += requestBytes >> 10;
    }
    outstandingCalls += sign;
    outstandingWeight += sign * weight;
    loop.admission.adjustWeight(requireNonNull(quota), sign * weight);
  }

  void enableSecurityLayer(SaslSecurityLayer layer) {
    securityLayer = layer;
  }

  void completeHandshake(Caller authenticatedCaller) {
    loop.shares.removeConnection(getOwner());
    handshake = null;
    caller = authenticatedCaller;
    permitsRelaying = loop.authentication.permitsRelaying(authenticatedCaller);
    quota = loop.admission.acquireQuota(authenticatedCaller.user());
    if (!loop.shares.addConnection(getOwner(), loop.counters.openConnections.get())) {
      closeForLimit(loop.shares.describeRefusal(getOwner()));
    }
  }

  boolean permitsRelaying() {
    return permitsRelaying;
  }

  /** Returns the key of this connection in {@link ConnectionShares}. */
  Object getOwner() {
    return quota == null ? remoteAddress.getAddress() : quota.user;
  }

  /** Returns whether a full port may close this connection for a new one. */
  boolean isEvictable() {
    long idleMillis = loop.getTimeMillis() - Math.max(lastFrameMillis, lastWriteMillis);
    return (handshake != null && loop.shares.exceedsShare(getOwner()))
        || (outstandingCalls == 0
            && unsentBytes == 0
            && frameReservationBytes == 0
            && idleMillis >= loop.limits.stallTimeout().toMillis() / EVICTION_TIMEOUT_DIVISOR);
  }

  ReplyEncoder getEncoder() {
    if (!loop.eventLoop.inEventLoop()) {
      throw new IllegalStateException("Reply from outside the event loop: " + this);
    }
    return loop.encoder;
  }

  PaddedReply startPadding(int callId, byte[] response) {
    return new PaddedReply(this, loop.eventLoop, callId, response);
  }

  int getWriteCount() {
    return writeCount;
  }

  /** If exactly one call is outstanding, admits no other until that one completes. */
  boolean tryReserveOutput() {
    outputReserved = outstandingCalls == 1 && !keepAlive.hasPrefix();
    return outputReserved;
  }

  /** Closes the connection, because a reply that has begun cannot become an error. */
  void abortReply(RemoteError error) {
    loop.logClose(this, "its long call failed: " + error.getMessage());
    close();
  }

  /** Returns whether {@code frame} was written, so that its {@code tailBytes} must follow. */
  boolean completeCall(int callId, int requestBytes, ByteBuf frame, int tailBytes) {
    outputReserved = false;
    if (!open) {
      return false;
    }
    countCall(requestBytes, -1);
    loop.recordReply();
    boolean isAdmitted = keepAlive.admitFrame(frame.readableBytes() + tailBytes);
    writeFrame(isAdmitted ? frame : loop.encoder.encodeError(callId, KeepAlive.createRefusal()));
    return isAdmitted;
  }

  boolean hasSecurityLayer() {
    return securityLayer != null;
  }

  /** Writes {@code bytes} after the output so far, and releases them. */
  void writeWithoutCopy(ByteBuf bytes) {
    flushReplies();
    unsentBytes += bytes.readableBytes();
    writeToSocket(bytes);
  }

  @Override
  public void expectLongReply() {
    keepAlive.expectLongFrame();
  }

  void keepClientAlive() {
    if (open
        && outstandingCalls > 0
        && unsentBytes == 0
        && !outputReserved
        && keepAlive.visitConnection()) {
      appendOutput(ZERO_BYTE, 0, 1);
    }
  }

  /** Copies an encoded frame to the output, which is flushed at the end of the iteration. */
  void writeFrame(ByteBuf plainFrame) {
    ByteBuf frame =
        securityLayer == null ? plainFrame : securityLayer.wrapFrame(plainFrame, loop.encoder);
    int startIndex = keepAlive.skipPrefix(frame);
    appendOutput(frame.array(), startIndex, frame.writerIndex() - startIndex);
  }

  private void appendOutput(byte[] array, int offset, int length) {
    if (output == null) {
      output = ByteBufAllocator.DEFAULT.directBuffer(Math.max(outputSizeHint, length));
      loop.scheduleFlush(this);
    }
    if (unsentBytes == 0) {
      lastWriteMillis = loop.getTimeMillis();
    }
    output.writeBytes(array, offset, length);
    unsentBytes += length;
    writeCount++;
  }

  void flushReplies() {
    ByteBuf replies = output;
    if (replies == null) {
      return;
    }
    output = null;
    int length = replies.readableBytes();
    outputSizeHint = Math.clamp(2L * length, MIN_OUTPUT_BYTES, MAX_UNSENT_BYTES / 4);
    writeToSocket(replies);
  }

  private void writeToSocket(ByteBuf bytes) {
    socket.writeBuffer(bytes);
    if (socket.getUnsentBytes() < unsentBytes) {
      handleOutputProgress();
    } else {
      updateBufferedBytes();
    }
    resumeQuotaWaiter();
  }

  @Override
  public void handleOutputProgress() {
    unsentBytes = socket.getUnsentBytes() + (output == null ? 0 : output.readableBytes());
    lastWriteMillis = loop.getTimeMillis();
    updateBufferedBytes();
    if (inputBlocked || deferredTasks != null) {
      scheduleResume();
    }
  }

  /** Resumes the user's longest waiting connection, which resumes the next one in turn. */
  private void resumeQuotaWaiter() {
    if (quota != null && !quota.waitingConnections.isEmpty() && loop.admission.hasCapacity(quota)) {
      quota.waitingConnections.removeFirst().scheduleResume();
    }
  }

  /** Callable from any thread. */
  void submitResume() {
    try {
      loop.eventLoop.execute(this::scheduleResume);
    } catch (RejectedExecutionException e) {
      LOG.debug("The event loop has stopped, {}", this, e);
    }
  }

  void scheduleResume() {
    if (!resumeScheduled) {
      resumeScheduled = true;
      loop.scheduleResume(this);
    }
  }

  void resume() {
    resumeScheduled = false;
    runDeferredTasks();
    if (open) {
      processInput();
    }
    resumeQuotaWaiter();
  }

  private void runDeferredTasks() {
    ArrayDeque<Runnable> tasks = deferredTasks;
    if (tasks == null) {
      return;
    }
    for (int count = tasks.size(); count > 0 && isWritable(); count--) {
      try {
        tasks.remove().run();
      } catch (RuntimeException e) {
        closeAfterException(e);
      }
    }
    if (tasks.isEmpty()) {
      deferredTasks = null;
    } else {
      resumeWhenWritable();
    }
  }

  @Override
  public boolean isWritable() {
    return unsentBytes < MAX_UNSENT_BYTES || !open;
  }

  @Override
  public void runWhenWritable(Runnable task) {
    if (deferredTasks == null) {
      deferredTasks = new ArrayDeque<>();
    }
    deferredTasks.add(task);
    resumeWhenWritable();
  }

  /** With unsent bytes, the completion of their write resumes the connection. */
  private void resumeWhenWritable() {
    if (unsentBytes == 0 || isWritable()) {
      scheduleResume();
    }
  }

  private int getInputBytes() {
    return input.getSize() + (securityLayer == null ? 0 : securityLayer.getInput().getSize());
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  private void updateBufferedBytes() {
    int spareBytes = frameReservationBytes == 0 ? input.getSpareBytes() : 0;
    int unreservedInputBytes = Math.max(0, getInputBytes() - frameReservationBytes) + spareBytes;
    long currentBytes =
        open ? unreservedInputBytes + smallRequestBytes + unsentBytes / UNSENT_BYTES_DIVISOR : 0;
    loop.adjustBufferedBytes(currentBytes - bufferedBytes);
    bufferedBytes = currentBytes;
  }

  void setTokenMonitor(@Nullable TokenMonitor monitor) {
    tokenMonitor = monitor;
  }

  void handleTick() {
    long inputAgeMillis = loop.getTimeMillis() - lastFrameMillis;
    long outputAgeMillis = loop.getTimeMillis() - lastWriteMillis;
    long stallMillis = loop.limits.stallTimeout().toMillis();
    boolean awaitsInput = !open || handshake != null || (getInputBytes() > 0 && !inputBlocked);
    if (awaitsInput && inputAgeMillis > stallMillis) {
      closeForLimit("its handshake or request is incomplete after stallTimeoutMs=" + stallMillis);
    } else if (unsentBytes > 0 && outputAgeMillis > stallMillis) {
      closeForLimit("it has not read its replies for stallTimeoutMs=" + stallMillis);
    } else if (outstandingCalls == 0
        && Math.min(inputAgeMillis, outputAgeMillis) > loop.limits.idleTimeout().toMillis()) {
      close();
    } else if (tokenMonitor != null && tokenMonitor.pollRefusal()) {
      // The client authenticates again, with a newer token if it has one.
      close();
    } else if (caller != null) {
      try {
        caller = loop.authentication.refreshGroups(caller);
        permitsRelaying = loop.authentication.permitsRelaying(caller);
      } catch (RemoteError _) {
        // The client's next handshake gets the refusal.
        close();
      }
    }
  }

  /** Reports the error, then discards input until the client closes: a reset could drop it. */
  void fail(FatalRpcException failure) {
    if (failure.getErrorCode() != RpcErrorCodeProto.FATAL_UNAUTHORIZED) {
      loop.counters.protocolErrors.increment();
      loop.logClose(this, failure.getError().getMessage());
    } else if (!failure.getError().hasType(ErrorType.STANDBY)) {
      loop.counters.authenticationFailures.increment();
      loop.logClose(this, failure.getError().getMessage());
    }
    if (outstandingCalls > 0) {
      // A fatal reply fails all pending calls, but the outcome of these is unknown.
      close();
      return;
    }
    writeFrame(loop.encoder.encodeFatal(failure));
    flushReplies();
    releaseResources();
    socket.shutdownOutput();
    socket.setReadEnabled(true);
  }

  void closeForLimit(String reason) {
    loop.counters.limitedConnections.increment();
    loop.logClose(this, reason);
    close();
  }

  void closeAfterException(Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.error("Closing connection after an unexpected exception, {}", this, cause);
    }
    close();
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    flushReplies();
    releaseResources();
    // Unlike a reset, an orderly close delivers the replies that the kernel has accepted.
    socket.disableReset();
    socket.close();
    loop.removeConnection(this);
  }

  private void releaseResources() {
    if (!open) {
      return;
    }
    open = false;
    input.clear();
    securityLayer = null;
    updateBufferedBytes();
    loop.largeFrames.removeConnection(this, frameReservationBytes + largeRequestBytes);
    if (quota != null) {
      loop.admission.adjustWeight(quota, -outstandingWeight);
      quota.waitingConnections.remove(this);
      loop.admission.releaseQuota(quota);
      resumeQuotaWaiter();
    }
    if (deferredTasks != null) {
      scheduleResume();
    }
  }

  @Override
  public void handleDisconnect(IOException cause) {
    if (open && outstandingCalls > 0) {
      loop.acceptPacer.recordAbandonedConnection();
    }
    releaseResources();
    loop.removeConnection(this);
  }

  @Override
  public String toString() {
    return "client=" + remoteAddress + (caller == null ? "" : ", user=" + caller.user());
  }
}
