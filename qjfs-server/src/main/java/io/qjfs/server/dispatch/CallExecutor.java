package io.qjfs.server.dispatch;

import io.netty.buffer.ByteBuf;
import io.qjfs.common.Failures;
import io.qjfs.namespace.call.AsyncMethod;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.server.ReplyLimitException;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.PathHint;
import io.qjfs.store.version.NamespaceReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs the event loop's part of client methods on the committed version, and sends replies. */
public final class CallExecutor {
  private static final long REGISTRATION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A smaller group overlaps too few cache misses to pay for its hints. */
  private static final int MIN_RESOLVED_GROUP_SIZE = 4;

  private final ArrayDeque<PathHint> pathHints = new ArrayDeque<>();
  private final TaskScheduler eventLoop;
  private final NamespaceReader reader;
  private final CallContext context;
  private final CallObserver observer;

  public CallExecutor(
      TaskScheduler eventLoop, NamespaceReader reader, CallContext context, CallObserver observer) {
    this.eventLoop = eventLoop;
    this.reader = reader;
    this.context = context;
    this.observer = observer;
  }

  /** Resolves the paths of reads that are about to execute in this order. Affects speed only. */
  void resolvePaths(List<ClientCall> reads) {
    pathHints.clear();
    if (reads.size() < MIN_RESOLVED_GROUP_SIZE) {
      return;
    }
    for (ClientCall call : reads) {
      PathHint hint =
          call.method() instanceof ReadMethod
              ? ReadMethod.findPathHint(call.rpc().getRequest())
              : null;
      if (hint != null) {
        pathHints.add(hint);
      }
    }
    reader.resolvePaths(pathHints);
  }

  /** See {@link CallContext#setMayRunLong}. */
  void setMayRunLong(boolean mayRunLong) {
    context.setMayRunLong(mayRunLong);
  }

  /** Executes a call that changes nothing, and replies. */
  void executeRead(ClientCall call, long nowNanos) throws NotReadyException {
    RpcCall rpc = call.rpc();
    beginRead(call, nowNanos);
    try {
      switch (call.method()) {
        case ReadMethod method -> {
          if (!pathHints.isEmpty() && pathHints.element().isBackedBy(rpc.getRequest())) {
            context.setPathHint(pathHints.remove());
          }
          method.execute(context, rpc.getCaller(), rpc.getRequest(), rpc.beginReply());
          sendReply(call, null);
        }
        case AsyncMethod method -> {
          CompletableFuture<byte[]> result =
              method.start(context, rpc.getCaller(), rpc.getRequest());
          Optional.ofNullable(method.getFixedResponse()).ifPresent(rpc::keepAliveUntilReply);
          result.whenCompleteAsync(
              (reply, failure) -> sendAsyncResult(call, reply, failure), eventLoop);
        }
        case ChangeMethod _ ->
            throw new IllegalArgumentException("Not a read: method=" + rpc.getMethod());
      }
    } catch (RemoteError | RuntimeException e) {
      sendError(call, null, e);
    } finally {
      reader.end();
    }
  }

  /** Executes a call of a {@link ReadMethod} without replying, so any one thread may do it. */
  void encodeResponse(ClientCall call, long nowNanos, ByteBuf response)
      throws NotReadyException, RemoteError {
    beginRead(call, nowNanos);
    try {
      ((ReadMethod) call.method())
          .execute(context, call.rpc().getCaller(), call.rpc().getRequest(), response);
    } finally {
      reader.end();
    }
  }

  /** Replies with the result of {@link #encodeResponse}, and releases it. */
  void sendResponse(ClientCall call, ByteBuf response) {
    observer.recordCall(call.rpc(), null, null, eventLoop.getTimeNanos() - call.arrivalNanos());
    try {
      call.rpc().sendEncodedReply(response);
    } catch (ReplyLimitException e) {
      call.rpc().sendError(e.toRemoteError());
    }
  }

  /** Returns the change for the sequencer, or null after rejecting an invalid request. */
  @Nullable Change prepareChange(ClientCall call, ChangeMethod method, long nowNanos)
      throws NotReadyException {
    beginRead(call, nowNanos);
    try {
      Change change = method.parse(call.rpc().getCaller(), call.rpc().getRequest());
      change.prepareChange(context);
      return change;
    } catch (RemoteError | RuntimeException e) {
      sendError(call, ObservedChange.INVALID, e);
      return null;
    } finally {
      reader.end();
    }
  }

  /** See {@link CallObserver#beginChange}. */
  long beginChange(RpcCall call, Change change) {
    return observer.beginChange(call, change);
  }

  /** See {@link CallObserver#isCongested}. */
  boolean isObserverCongested() {
    return observer.isCongested();
  }

  void endChange(PendingChange.FromClient request) {
    observer.endChange(request.observerHandle());
  }

  /** Replies with a committed outcome. */
  void sendOutcome(PlannedCall planned) {
    ClientCall call = planned.request().call();
    try {
      byte[] result = OutcomeCodec.decodeResult(call.rpc().getMethod(), planned.outcome());
      if (planned.getReplyWriter().writeReply(result, reader, call.rpc().beginReply())) {
        sendReply(call, new ObservedChange(planned.request(), result));
      } else {
        // A retry has reached a restarted server before the nodes that its original reply names.
        eventLoop.scheduleTask(() -> sendOutcome(planned), REGISTRATION_POLL_NANOS);
      }
    } catch (RemoteError e) {
      sendError(call, new ObservedChange(planned.request(), null), e);
    }
  }

  /** Closes the connection of a change that a later epoch may still commit. */
  void abandonChange(PendingChange.FromClient request) {
    ClientCall call = request.call();
    observer.recordCall(
        call.rpc(),
        new ObservedChange(request, null),
        new RemoteError("OutcomeUnknown", "The server stopped being the active before the commit"),
        eventLoop.getTimeNanos() - call.arrivalNanos());
    call.rpc().closeConnection();
  }

  private void beginRead(ClientCall call, long nowNanos) {
    context.reset(
        reader.beginRead(), nowNanos - call.arrivalNanos() < CallContext.WAIT_TIMEOUT_NANOS);
    context.setWaitedNanos(nowNanos - call.arrivalNanos());
    context.setCallIdentity(
        call.rpc().getClientIdHigh(), call.rpc().getClientIdLow(), call.rpc().getCallId());
  }

  private void sendAsyncResult(ClientCall call, byte[] reply, @Nullable Throwable failure) {
    if (failure == null) {
      call.rpc().beginReply().writeBytes(reply);
      sendReply(call, null);
    } else {
      sendError(call, null, Failures.unwrapFailure(failure));
    }
  }

  private void sendReply(ClientCall call, @Nullable ObservedChange change) {
    observer.recordCall(call.rpc(), change, null, eventLoop.getTimeNanos() - call.arrivalNanos());
    call.rpc().sendReply();
  }

  void sendError(ClientCall call, @Nullable ObservedChange change, Throwable failure) {
    RemoteError error = CallFailures.toRemoteError(failure);
    observer.recordCall(call.rpc(), change, error, eventLoop.getTimeNanos() - call.arrivalNanos());
    call.rpc().sendError(error);
  }
}
