package io.qjfs.server.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.server.dispatch.CallForwarder;
import io.qjfs.server.dispatch.ServerRole;
import io.qjfs.server.dispatch.TaskScheduler;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Applies the policy to the calls of one event loop, and opens its channel on demand. */
final class LoopForwarder implements CallForwarder {
  /** Limits the attempts on an active that is unreachable or does not accept forwarded calls. */
  private static final long RECONNECT_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Exceeds the 5 s for which the Go client avoids a server that has rejected a call. */
  private static final long HANDOVER_PERIOD_NANOS = SECONDS.toNanos(6);

  /** Time for a successor that hands over in turn to answer the calls that it has received. */
  private static final long DRAIN_NANOS = MILLISECONDS.toNanos(500);

  private final TaskScheduler eventLoop;
  private final ForwardingPolicy policy;
  private final RecentCalls directRetries;
  private final ForwardedAttempts attempts;
  private final ForwardingChannel.Connector connector;
  private @Nullable ActiveServer latestHolder;

  /** Null until {@link #latestHolder} is stable. */
  private @Nullable ActiveServer holder;

  private @Nullable CallSender sender;
  private long connectNanos;
  private OptionalLong handoverNanos = OptionalLong.empty();

  LoopForwarder(
      TaskScheduler eventLoop,
      ForwardingPolicy policy,
      RecentCalls directRetries,
      ForwardedAttempts attempts,
      ForwardingChannel.Connector connector) {
    this.eventLoop = eventLoop;
    this.policy = policy;
    this.directRetries = directRetries;
    this.attempts = attempts;
    this.connector = connector;
  }

  /** Callable from any thread. Null stops forwarding. */
  void submitHolder(@Nullable ActiveServer newHolder) {
    eventLoop.execute(
        () -> {
          latestHolder = newHolder;
          holder = null;
          releaseCalls();
        });
  }

  /** Callable from any thread. See {@link ForwardingService#STABLE_UPDATE_COUNT}. */
  void submitStableHolder(@Nullable ActiveServer stableHolder) {
    eventLoop.execute(
        () -> {
          latestHolder = stableHolder;
          holder = stableHolder;
        });
  }

  @Override
  public boolean admitCall(RpcCall call) {
    return holder != null && policy.admitCall(call, holder.epoch(), eventLoop.getTimeNanos());
  }

  @Override
  public boolean hasRecentReturn() {
    return policy.hasRecentReturn(eventLoop.getTimeNanos());
  }

  @Override
  public boolean tryForwardCall(RpcCall call, boolean isRead, Runnable localDispatch) {
    return holder != null && trySendCall(call, isRead, true, localDispatch);
  }

  @Override
  public boolean tryForwardRetry(RpcCall call, boolean isRead, Runnable localDispatch) {
    return latestHolder != null
        && policy.admitRetry(call, latestHolder.epoch(), eventLoop.getTimeNanos())
        && trySendCall(call, isRead, false, localDispatch);
  }

  private boolean trySendCall(
      RpcCall call, boolean isRead, boolean isMetered, Runnable localDispatch) {
    long nowNanos = eventLoop.getTimeNanos();
    if (latestHolder == null
        || !call.getProtocol().equals(Protocols.CLIENT)
        || call.getRequest().length > ForwardingCodec.MAX_REQUEST_BYTES
        || !policy.isAuthenticationCurrent(call)) {
      return false;
    }
    if (sender == null
        || (sender.isClosed() && nowNanos - connectNanos >= RECONNECT_INTERVAL_NANOS)) {
      connectNanos = nowNanos;
      sender = new CallSender(eventLoop, policy, connector, latestHolder.serverId());
    }
    if (sender.isClosed()) {
      return false;
    }
    sender.addCall(call, isRead, isMetered, localDispatch);
    return true;
  }

  @Override
  public void recordRejection(RpcCall call) {
    if (holder != null) {
      policy.recordRejection(call, holder.epoch(), eventLoop.getTimeNanos());
    }
  }

  @Override
  public void recordDirectRetry(RpcCall call) {
    directRetries.addCall(call, 0, 0);
    directRetries.addClient(call, 0, eventLoop.getTimeNanos());
    attempts.cancelEarlierAttempt(call);
  }

  @Override
  public void beginHandoverPeriod() {
    handoverNanos = OptionalLong.of(eventLoop.getTimeNanos());
  }

  @Override
  public boolean isInHandoverPeriod() {
    return handoverNanos.isPresent()
        && eventLoop.getTimeNanos() - handoverNanos.getAsLong() < HANDOVER_PERIOD_NANOS;
  }

  @Override
  public void handleRoleChange(ServerRole role) {
    if (role instanceof ServerRole.Active) {
      // This server may be deposed again before the next update of the holder.
      latestHolder = null;
      holder = null;
    }
    releaseCalls();
  }

  private void releaseCalls() {
    CallSender previousSender = sender;
    // A released call may open the next channel.
    sender = null;
    if (previousSender != null && isInHandoverPeriod()) {
      eventLoop.scheduleTask(previousSender::handleClose, DRAIN_NANOS);
    } else if (previousSender != null) {
      previousSender.handleClose();
    }
  }
}
