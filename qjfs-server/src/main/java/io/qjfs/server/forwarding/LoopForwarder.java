package io.qjfs.server.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.server.dispatch.CallForwarder;
import io.qjfs.server.dispatch.ServerRole;
import io.qjfs.server.dispatch.TaskScheduler;
import org.jspecify.annotations.Nullable;

/** Applies the policy to the calls of one event loop, and opens its channel on demand. */
final class LoopForwarder implements CallForwarder {
  /** Limits the attempts on an active that is unreachable or does not accept forwarded calls. */
  private static final long RECONNECT_INTERVAL_NANOS = SECONDS.toNanos(1);

  private static final long CANCELLATION_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final TaskScheduler eventLoop;
  private final ForwardingPolicy policy;
  private final RecentCalls directRetries;
  private final ForwardingChannel.Connector connector;
  private @Nullable ActiveServer holder;
  private @Nullable CallSender sender;
  private long connectNanos;
  private long cancellationNanos;

  LoopForwarder(
      TaskScheduler eventLoop,
      ForwardingPolicy policy,
      RecentCalls directRetries,
      ForwardingChannel.Connector connector) {
    this.eventLoop = eventLoop;
    this.policy = policy;
    this.directRetries = directRetries;
    this.connector = connector;
  }

  /** Callable from any thread. Null stops forwarding. */
  void submitHolder(@Nullable ActiveServer newHolder) {
    eventLoop.execute(
        () -> {
          holder = newHolder;
          releaseCalls();
        });
  }

  @Override
  public boolean tryForwardCall(RpcCall call, boolean isRead, Runnable localDispatch) {
    long nowNanos = eventLoop.getTimeNanos();
    if (holder == null
        || !call.getProtocol().equals(Protocols.CLIENT)
        || call.getRequest().length > ForwardingCodec.MAX_REQUEST_BYTES
        || !policy.admitCall(call, holder.epoch(), nowNanos)) {
      return false;
    }
    if (sender == null
        || (sender.isClosed() && nowNanos - connectNanos >= RECONNECT_INTERVAL_NANOS)) {
      connectNanos = nowNanos;
      cancellationNanos = nowNanos;
      sender =
          new CallSender(
              eventLoop,
              policy::endPeriod,
              () -> policy.recordRefusal(eventLoop.getTimeNanos()),
              connector,
              holder.serverId());
    }
    if (sender.isClosed()) {
      return false;
    }
    if (nowNanos - cancellationNanos >= CANCELLATION_INTERVAL_NANOS) {
      cancellationNanos = nowNanos;
      sender.cancelAbandonedCalls();
    }
    sender.addCall(call, isRead, localDispatch);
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
    directRetries.addClient(call, eventLoop.getTimeNanos());
  }

  @Override
  public void handleRoleChange(ServerRole role) {
    if (role instanceof ServerRole.Active) {
      // This server may be deposed again before the next update of the holder.
      holder = null;
    }
    releaseCalls();
  }

  private void releaseCalls() {
    if (sender != null) {
      sender.handleClose();
      sender = null;
    }
  }
}
