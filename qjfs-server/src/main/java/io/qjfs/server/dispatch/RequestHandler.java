package io.qjfs.server.dispatch;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.call.ClientMethod;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcConnection;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.dispatch.LongReadWorker.Result;
import io.qjfs.server.retry.ClientKey;
import io.qjfs.server.retry.RequestFingerprint;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Routes the client calls of one event loop by the server's role: reads to a confirm round, changes
 * to the sequencer. Methods named submit are callable from any thread; all others run on the loop.
 */
public final class RequestHandler implements RpcHandler, CallScheduler.Runner {
  /** Longest time for which a call waits for an active. */
  private static final long CANDIDATE_HOLD_NANOS = SECONDS.toNanos(10);

  /**
   * A client can notice the loss of the active before the journal servers do. A standby therefore
   * holds a call that may be a retry this long, instead of sending the client into its backoff.
   */
  private static final long STANDBY_HOLD_NANOS = MILLISECONDS.toNanos(50);

  /** Longest wait of a change for the audit log. It is below every shipped client timeout. */
  private static final long CONGESTION_HOLD_NANOS = MILLISECONDS.toNanos(250);

  private static final long FORWARDING_POLL_NANOS = MILLISECONDS.toNanos(20);
  private static final long MIN_REPORT_POLL_NANOS = MICROSECONDS.toNanos(200);
  private static final long MIN_NOTIFIED_POLL_NANOS = MILLISECONDS.toNanos(20);

  /** Without reports, thousands of calls wait, and their attempts must not overload the server. */
  private static final long MAX_REPORT_POLL_NANOS = MILLISECONDS.toNanos(150);

  private final TaskScheduler eventLoop;
  private final ClientMethods methods;
  private final CallExecutor executor;
  private final LongReadWorker worker;
  private final JournalLink journal;
  private final Consumer<List<PendingChange.FromClient>> changeSubmitter;
  private final ActivityFlags activity;
  private final CallForwarder forwarder;
  private final DelayedCalls delayedCalls;
  private final CallScheduler scheduler;
  private final StandbyReads standbyReads;
  private ServerRole role = new ServerRole.Standby();
  private long retryRejectionEndNanos;
  private List<ClientCall> newReads = new ArrayList<>();
  private List<PendingChange.FromClient> newChanges = new ArrayList<>();

  public RequestHandler(
      TaskScheduler eventLoop,
      ClientMethods methods,
      CallExecutor executor,
      LongReadWorker worker,
      JournalLink journal,
      Consumer<List<PendingChange.FromClient>> changeSubmitter,
      ActivityFlags activity,
      CallForwarder forwarder,
      StandbyReads standbyReads) {
    this.eventLoop = eventLoop;
    this.methods = methods;
    this.executor = executor;
    this.worker = worker;
    this.journal = journal;
    this.changeSubmitter = changeSubmitter;
    this.activity = activity;
    this.forwarder = forwarder;
    this.standbyReads = standbyReads;
    retryRejectionEndNanos = eventLoop.getTimeNanos();
    delayedCalls = new DelayedCalls(eventLoop, call -> redispatchCalls(List.of(call)));
    scheduler = new CallScheduler(eventLoop, this);
  }

  @Override
  public void handleCall(RpcCall rpc) {
    ClientMethod method =
        methods.findForRequest(rpc.getProtocol(), rpc.getMethod(), rpc.getRequest());
    if (method == null) {
      rpc.sendError(
          new RemoteError(
              ErrorType.NO_SUCH_METHOD,
              "qjfs does not support the method %s of %s"
                  .formatted(rpc.getMethod(), rpc.getProtocol())));
      return;
    }
    long nowNanos = eventLoop.getTimeNanos();
    ClientCall call = new ClientCall(rpc, method, nowNanos);
    if (rpc.isForwarded()) {
      // It is not forwarded again, and does not show that any client reaches this server.
      dispatchCall(call, nowNanos);
    } else if (role instanceof ServerRole.Standby
        && rpc.getRetryCount() > 0
        && nowNanos - retryRejectionEndNanos < 0) {
      rejectCall(rpc);
    } else {
      routeDirectCall(call);
    }
  }

  @Override
  public void handlePing(RpcConnection connection) {
    delayedCalls.sendKeepAlive(connection);
  }

  /** Starts one confirm round and one sequencer task for all calls of this loop iteration. */
  @Override
  public void handleReadComplete() {
    finishCalls();
    standbyReads.startRound(this::completeStandbyReads);
    if (!newReads.isEmpty() && role instanceof ServerRole.Active active) {
      List<ClientCall> reads = newReads;
      newReads = new ArrayList<>();
      journal.submitConfirm(
          active.epoch(),
          isConfirmed -> eventLoop.execute(() -> completeReads(reads, active, isConfirmed)));
    }
  }

  @Override
  public boolean isOverloaded() {
    return scheduler.isOverloaded();
  }

  @Override
  public void announceCalls(List<ClientCall> calls) {
    executor.resolvePaths(calls);
  }

  @Override
  public void runCall(ClientCall call, boolean mayRunLong, long nowNanos) {
    RpcConnection connection = call.rpc().getConnection();
    if (!connection.isOpen()) {
      return;
    }
    executor.setMayRunLong(mayRunLong);
    try {
      if (call.method() instanceof ChangeMethod method) {
        prepareChange(call, method, nowNanos);
      } else if (connection.isWritable() || call.isLeaseRenewal()) {
        executor.executeRead(runsOnStandby(call) ? standbyReads.adaptCall(call) : call, nowNanos);
      } else {
        connection.runWhenWritable(() -> scheduler.addCall(call));
      }
    } catch (NotReadyException e) {
      delayCall(call, e, nowNanos);
    }
  }

  @Override
  public void startOnWorker(ClientCall call, Runnable onEnd) {
    RpcConnection connection = call.rpc().getConnection();
    if (!connection.isWritable()) {
      connection.runWhenWritable(() -> scheduler.addCall(call));
      onEnd.run();
      return;
    }
    worker.submitRead(
        call,
        eventLoop,
        result -> {
          onEnd.run();
          switch (result) {
            case Result.Success(ByteBuf response) -> executor.sendResponse(call, response);
            case Result.Failure(Exception cause) -> executor.sendError(call, null, cause);
            case Result.NotReady(NotReadyException reason) ->
                delayCall(call, reason, eventLoop.getTimeNanos());
          }
        });
  }

  @Override
  public void finishCalls() {
    if (!newChanges.isEmpty()) {
      changeSubmitter.accept(newChanges);
      newChanges = new ArrayList<>();
    }
  }

  public void submitRole(ServerRole newRole) {
    eventLoop.execute(() -> setRole(newRole));
  }

  public void submitHandover() {
    eventLoop.execute(forwarder::beginHandoverPeriod);
  }

  /** For this time, a standby rejects retried calls instead of holding or forwarding them. */
  public void submitRetryRejection(long durationNanos) {
    eventLoop.execute(() -> retryRejectionEndNanos = eventLoop.getTimeNanos() + durationNanos);
  }

  public void submitReplies(List<PlannedCall> committedCalls) {
    eventLoop.execute(() -> committedCalls.forEach(executor::sendOutcome));
  }

  /** Sends a committed outcome again, after a confirm round like any read. */
  public void submitRetryHit(PlannedCall retry, long epoch) {
    journal.submitConfirm(
        epoch,
        isConfirmed -> {
          if (isConfirmed) {
            submitReplies(List.of(retry));
          } else {
            submitRedispatch(retry.request());
          }
        });
  }

  public void submitRedispatch(PendingChange.FromClient request) {
    eventLoop.execute(
        () -> {
          executor.endChange(request);
          redispatchCalls(List.of(request.call()));
        });
  }

  public void submitDisconnect(PendingChange.FromClient request) {
    eventLoop.execute(() -> executor.abandonChange(request));
  }

  /** Only a call that arrives at a standby can show that its client cannot use the active. */
  private void routeDirectCall(ClientCall call) {
    RpcCall rpc = call.rpc();
    if (role instanceof ServerRole.Active) {
      if (rpc.getRetryCount() > 0) {
        forwarder.recordDirectRetry(rpc);
      }
    } else if (role instanceof ServerRole.Standby
        && methods.findOnStandby(rpc.getProtocol(), rpc.getMethod(), rpc.getRequest()) == null
        && forwarder.admitCall(rpc)) {
      if (forwarder.hasRecentReturn()) {
        activity.recordReturnedCall();
      }
      if (tryForwardCall(call)) {
        return;
      }
    }
    dispatchCall(call, call.arrivalNanos());
  }

  private boolean tryForwardCall(ClientCall call) {
    return forwarder.tryForwardCall(
        call.rpc(), call.method() instanceof ReadMethod, () -> redispatchCalls(List.of(call)));
  }

  /** Returns whether the client would fail a rejected call instead of sending it to the active. */
  private boolean requiresForwarding(RpcCall rpc) {
    return !rpc.isForwarded()
        && ((rpc.getRetryCount() < 0 && forwarder.isInHandoverPeriod())
            || methods.isBroadcastChange(rpc.getProtocol(), rpc.getMethod(), rpc.getRequest()));
  }

  private void dispatchCall(ClientCall call, long nowNanos) {
    boolean isHandled =
        role instanceof ServerRole.Active
            ? standbyReads.tryRejectFormerReader(call.rpc())
            : standbyReads.tryHandleCall(call);
    if (!isHandled) {
      dispatchByRole(call, nowNanos);
    }
  }

  private void dispatchByRole(ClientCall call, long nowNanos) {
    switch (role) {
      case ServerRole.Active _ -> {
        recordClientContact(call);
        if (!(call.method() instanceof ChangeMethod)) {
          newReads.add(call);
        } else if (scheduler.hasShortBacklog() || newChanges.size() >= CallScheduler.GROUP_SIZE) {
          scheduler.addCall(call);
        } else {
          runCall(call, false, nowNanos);
        }
      }
      case ServerRole.Candidate _ -> holdOrRejectCall(call, CANDIDATE_HOLD_NANOS, nowNanos);
      case ServerRole.Standby _ ->
          holdOrRejectCall(
              call, call.rpc().getRetryCount() != 0 ? STANDBY_HOLD_NANOS : 0, nowNanos);
    }
  }

  private void recordClientContact(ClientCall call) {
    if (role instanceof ServerRole.Active && !call.rpc().isForwarded()) {
      activity.recordCallAtActive();
    }
  }

  private void prepareChange(ClientCall call, ChangeMethod method, long nowNanos)
      throws NotReadyException {
    if (executor.isObserverCongested() && nowNanos - call.arrivalNanos() < CONGESTION_HOLD_NANOS) {
      delayedCalls.addCall(call, MAX_REPORT_POLL_NANOS);
      return;
    }
    Change change = executor.prepareChange(call, method, nowNanos);
    if (change != null) {
      RpcCall rpc = call.rpc();
      ClientKey key =
          ClientKey.of(rpc.getClientIdHigh(), rpc.getClientIdLow(), rpc.getCaller().user());
      newChanges.add(
          new PendingChange.FromClient(
              change,
              call,
              key,
              rpc.getCallId(),
              rpc.getMethod(),
              rpc.getRetryCount(),
              RequestFingerprint.hashRequest(rpc.getMethod(), rpc.getRequest()),
              executor.beginChange(rpc, change),
              this));
    }
  }

  private void completeReads(
      List<ClientCall> reads, ServerRole.Active roundRole, boolean isConfirmed) {
    if (isConfirmed) {
      scheduler.runCalls(reads);
      return;
    }
    if (role.equals(roundRole)) {
      // The epoch has ended, and the sequencer's role change is still on its way.
      setRole(new ServerRole.Candidate());
    }
    redispatchCalls(reads);
  }

  private boolean runsOnStandby(ClientCall call) {
    return !(role instanceof ServerRole.Active) && StandbyReads.isStandbyRead(call.rpc());
  }

  private void completeStandbyReads(List<ClientCall> reads, boolean isCurrent) {
    if (isCurrent) {
      scheduler.runCalls(reads);
      return;
    }
    long nowNanos = eventLoop.getTimeNanos();
    reads.forEach(call -> dispatchByRole(call, nowNanos));
    handleReadComplete();
  }

  private void delayCall(ClientCall call, NotReadyException reason, long nowNanos) {
    if (reason.hasProgress() && (role instanceof ServerRole.Active || runsOnStandby(call))) {
      call.rpc().getConnection().expectLongReply();
      // The client is silent until the last slice of its call.
      recordClientContact(call);
      if (role instanceof ServerRole.Active
          && call.method() instanceof ReadMethod
          && reason.getEstimatedNanos() >= LongReadWorker.MIN_READ_NANOS) {
        scheduler.addWorkerRead(call, reason.getEstimatedNanos());
      } else {
        scheduler.addLongCall(call, reason.getEstimatedNanos());
      }
      return;
    }
    if (runsOnStandby(call)) {
      if (!StandbyReads.tryRedirectCall(call.rpc())) {
        dispatchByRole(call, nowNanos);
      }
      return;
    }
    long delayNanos = Math.min((nowNanos - call.arrivalNanos()) / 4, MAX_REPORT_POLL_NANOS);
    if (reason.getNotifier() == null) {
      delayedCalls.addCall(call, Math.max(delayNanos, MIN_REPORT_POLL_NANOS));
    } else {
      delayedCalls.addCall(
          call, Math.max(delayNanos, MIN_NOTIFIED_POLL_NANOS), reason.getNotifier());
    }
  }

  private void holdOrRejectCall(ClientCall call, long holdNanos, long nowNanos) {
    RpcCall rpc = call.rpc();
    ClientMethod localMethod =
        methods.findOnStandby(rpc.getProtocol(), rpc.getMethod(), rpc.getRequest());
    long remainingNanos = call.arrivalNanos() + holdNanos - nowNanos;
    if (localMethod != null) {
      ClientMethod method = standbyReads.adaptLocalMethod(rpc, localMethod);
      runCall(new ClientCall(rpc, method, call.arrivalNanos()), true, nowNanos);
    } else if (role instanceof ServerRole.Standby
        && requiresForwarding(rpc)
        && nowNanos - call.arrivalNanos() < CANDIDATE_HOLD_NANOS) {
      if (!tryForwardCall(call)) {
        delayedCalls.addCall(call, FORWARDING_POLL_NANOS);
      }
    } else if (remainingNanos > 0) {
      delayedCalls.addCall(call, remainingNanos);
    } else if (!tryForwardRetry(call)) {
      forwarder.recordRejection(rpc);
      rejectCall(rpc);
    }
  }

  /** A first attempt is rejected, which moves its client to the next server without a backoff. */
  private boolean tryForwardRetry(ClientCall call) {
    return role instanceof ServerRole.Standby
        && !call.rpc().isForwarded()
        && call.rpc().getRetryCount() > 0
        && forwarder.tryForwardRetry(
            call.rpc(), call.method() instanceof ReadMethod, () -> redispatchCalls(List.of(call)));
  }

  /** Makes the client try another server. The call must have had no effect. */
  public static void rejectCall(RpcCall rpc) {
    rpc.sendError(
        new RemoteError(
            ErrorType.STANDBY, "This namespace server is a standby: method=" + rpc.getMethod()));
  }

  private void setRole(ServerRole newRole) {
    handleReadComplete();
    role = newRole;
    forwarder.handleRoleChange(newRole);
    if (newRole instanceof ServerRole.Active) {
      scheduler.beginTakeover();
    }
    redispatchCalls(scheduler.removeAllCalls());
    redispatchCalls(delayedCalls.removeAllCalls());
  }

  private void redispatchCalls(List<ClientCall> calls) {
    long nowNanos = eventLoop.getTimeNanos();
    for (ClientCall call : calls) {
      if (call.rpc().isConnectionOpen()) {
        dispatchCall(call, nowNanos);
      }
    }
    handleReadComplete();
  }
}
