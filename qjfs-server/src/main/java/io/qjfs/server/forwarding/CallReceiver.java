package io.qjfs.server.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.Protocols;
import io.qjfs.protocol.RemoteError;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcConnection;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.server.pipeline.TaskScheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** The active's end of one channel: passes its calls to a request handler. Event loop only. */
final class CallReceiver implements ForwardingChannel.Listener {
  private static final long WRITABLE_POLL_NANOS = MILLISECONDS.toNanos(5);

  private final TaskScheduler eventLoop;
  private final RpcHandler handler;
  private final CallerAuthorizer authorizer;
  private final ForwardingChannel channel;
  private final RecentCalls directRetries;
  private final ForwardedAttempts attempts;
  private final LongAdder callCount;
  private final ByteBuf response = Unpooled.buffer();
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
    if (directRetries.removeCall(call, 0, 0) != RecentCalls.ABSENT) {
      channel.sendMessage(new ForwardingMessage.DirectContact(header.sequence()));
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

  @Override
  public void handleClose() {
    isChannelOpen = false;
    attempts.removeClosedAttempts();
  }

  /** A call that also stands for its client's connection to the standby. */
  private final class ForwardedCall implements RpcCall, RpcConnection {
    private final ForwardingMessage.Call message;
    private final byte[] request;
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
      return response.clear();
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
      if (isWritable()) {
        task.run();
      } else {
        eventLoop.scheduleTask(() -> runWhenWritable(task), WRITABLE_POLL_NANOS);
      }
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
