package io.qjfs.server.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcConnection;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.server.ReplyBuffer;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.dispatch.RequestHandler;
import io.qjfs.server.dispatch.TaskScheduler;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** The active's end of one channel: passes its calls to a request handler. Event loop only. */
final class CallReceiver implements ForwardingChannel.Listener {
  private static final long WRITABLE_POLL_NANOS = MILLISECONDS.toNanos(5);

  /** The active does not learn that the client of a forwarded call has left. */
  private static final long WRITABLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  private static final long DIRECT_CONTACT_NANOS = MILLISECONDS.toNanos(1000);

  private record DeferredRead(ForwardedCall call, Runnable task) {}

  private final TaskScheduler eventLoop;
  private final RpcHandler handler;
  private final CallerAuthorizer authorizer;
  private final ForwardingChannel channel;
  private final RecentCalls directRetries;
  private final ForwardedAttempts attempts;
  private final LongAdder callCount;
  private final ReplyBuffer response;
  private final ArrayDeque<DeferredRead> deferredReads = new ArrayDeque<>();
  private volatile boolean isChannelOpen = true;
  private boolean isReadCompleteScheduled;

  CallReceiver(
      TaskScheduler eventLoop,
      RpcHandler handler,
      CallerAuthorizer authorizer,
      ForwardingChannel channel,
      RecentCalls directRetries,
      ForwardedAttempts attempts,
      LongAdder callCount) {
    this.eventLoop = eventLoop;
    this.handler = handler;
    this.authorizer = authorizer;
    this.channel = channel;
    this.directRetries = directRetries;
    this.attempts = attempts;
    this.callCount = callCount;
    response = new ReplyBuffer(eventLoop);
  }

  @Override
  public Executor getExecutor() {
    return eventLoop;
  }

  @Override
  public void handleMessage(ForwardingMessage message) {
    if (!isChannelOpen || !(message instanceof ForwardingMessage.Call header)) {
      channel.close();
      return;
    }
    var call = new ForwardedCall(header);
    callCount.increment();
    attempts.addAttempt(call, eventLoop);
    if (directRetries.removeCall(call, 0, 0) != RecentCalls.ABSENT
        || (handler.isOverloaded() && hasDirectContact(call))) {
      channel.sendMessage(new ForwardingMessage.DirectContact(header.sequence()));
      if (handler.isOverloaded()) {
        RequestHandler.rejectCall(call);
        return;
      }
    }
    CompletableFuture<Caller> authorization = authorizer.authorizeCaller(header.caller());
    if (authorization.isDone()) {
      dispatchCall(call, authorization);
    } else {
      authorization.whenComplete(
          (_, _) -> eventLoop.execute(() -> dispatchCall(call, authorization)));
    }
  }

  private void dispatchCall(ForwardedCall call, CompletableFuture<Caller> authorization) {
    if (!call.isOpen()) {
      return;
    }
    if (authorization.isCompletedExceptionally()) {
      if (authorization.exceptionNow() instanceof RemoteError refusal) {
        call.sendError(refusal);
      } else {
        call.close();
      }
      return;
    }
    call.caller = authorization.resultNow();
    handler.handleCall(call);
    if (!isReadCompleteScheduled) {
      isReadCompleteScheduled = true;
      eventLoop.execute(
          () -> {
            isReadCompleteScheduled = false;
            handler.handleReadComplete();
          });
    }
  }

  /**
   * Most calls of a pipelining client time out in its socket, where the active has not read them.
   */
  private boolean hasDirectContact(RpcCall call) {
    long ageNanos = directRetries.getClientAge(call, 0, eventLoop.getTimeNanos());
    return ageNanos != RecentCalls.ABSENT && ageNanos < DIRECT_CONTACT_NANOS;
  }

  @Override
  public void handleClose() {
    isChannelOpen = false;
    attempts.removeClosedAttempts();
  }

  private void resumeDeferredReads() {
    long nowNanos = eventLoop.getTimeNanos();
    for (int count = deferredReads.size(); count > 0; count--) {
      DeferredRead read = deferredReads.remove();
      if (nowNanos - read.call().arrivalNanos > WRITABLE_TIMEOUT_NANOS) {
        read.call()
            .sendError(
                new RemoteError(ErrorType.RETRIABLE, "Too many forwarded replies are pending"));
      } else if (read.call().isWritable()) {
        eventLoop.execute(read.task());
      } else {
        deferredReads.add(read);
      }
    }
    if (!deferredReads.isEmpty()) {
      eventLoop.scheduleTask(this::resumeDeferredReads, WRITABLE_POLL_NANOS);
    }
  }

  /** A call that also stands for its client's connection to the standby. */
  private final class ForwardedCall implements RpcCall, RpcConnection {
    private final ForwardingMessage.Call message;
    private final byte[] request;
    private final long arrivalNanos = eventLoop.getTimeNanos();
    private Caller caller;
    private volatile boolean isCompleted;

    ForwardedCall(ForwardingMessage.Call message) {
      this.message = message;
      caller = message.caller();
      request = message.request().toByteArray();
    }

    @Override
    public boolean isForwarded() {
      return true;
    }

    @Override
    public String getProtocol() {
      return Protocols.CLIENT;
    }

    @Override
    public String getMethod() {
      return message.method();
    }

    @Override
    public int getCallId() {
      return message.callId();
    }

    @Override
    public long getClientIdHigh() {
      return message.clientIdHigh();
    }

    @Override
    public long getClientIdLow() {
      return message.clientIdLow();
    }

    @Override
    public int getRetryCount() {
      return message.retryCount();
    }

    @Override
    public Caller getCaller() {
      return caller;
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
      return response.beginResponse();
    }

    @Override
    public void sendReply() {
      completeCall(
          new ForwardingMessage.Success(
              message.sequence(), ByteString.copyFrom(response.nioBuffer())));
    }

    @Override
    public void sendError(RemoteError error) {
      completeCall(
          new ForwardingMessage.Failure(
              message.sequence(), error.getClassName(), error.getMessage()));
    }

    @Override
    public boolean isOpen() {
      return isChannelOpen && !isCompleted;
    }

    @Override
    public void close() {
      completeCall(new ForwardingMessage.Disconnect(message.sequence()));
    }

    @Override
    public boolean isWritable() {
      return !isOpen() || channel.isWritable();
    }

    @Override
    public void runWhenWritable(Runnable task) {
      if (deferredReads.isEmpty()) {
        eventLoop.scheduleTask(CallReceiver.this::resumeDeferredReads, WRITABLE_POLL_NANOS);
      }
      deferredReads.add(new DeferredRead(this, task));
    }

    private void completeCall(ForwardingMessage completion) {
      if (isOpen()) {
        isCompleted = true;
        attempts.removeAttempt(this);
        channel.sendMessage(completion);
      }
    }
  }
}
