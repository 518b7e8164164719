package io.qjfs.server.dispatch;

import static java.util.Objects.requireNonNull;

import io.qjfs.common.memory.HeapShare;
import io.qjfs.protocol.RpcConnection;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls of one event loop that wait for a takeover or for a replica report. */
final class DelayedCalls {
  /** Half of the RPC timeout in the shipped client configuration. */
  private static final long KEEP_ALIVE_NANOS = 200_000_000;

  /** The RPC server's byte budget does not cover these calls once their connection has closed. */
  static final long MAX_RETAINED_BYTES = HeapShare.DELAYED_CALLS.getLimitBytesPerEventLoop();

  /** One delay of a call. Compared by identity, so the timer of an earlier delay has no effect. */
  private static final class Delay {
    /** Null after the delay, because its timer and its notifier outlive it. */
    private @Nullable ClientCall call;

    Delay(ClientCall call) {
      this.call = call;
    }

    ClientCall getCall() {
      return requireNonNull(call);
    }
  }

  private final TaskScheduler eventLoop;
  private final Consumer<ClientCall> timeoutAction;
  private final Map<RpcConnection, SequencedSet<Delay>> delaysByConnection = new LinkedHashMap<>();

  /** Size of the requests of the delayed calls. */
  private long retainedBytes;

  DelayedCalls(TaskScheduler eventLoop, Consumer<ClientCall> timeoutAction) {
    this.eventLoop = eventLoop;
    this.timeoutAction = timeoutAction;
  }

  /** Passes the call to timeoutAction after delayNanos, unless it is removed earlier. */
  void addCall(ClientCall call, long delayNanos) {
    addCall(call, delayNanos, _ -> {});
  }

  /** Also passes to notifier a callback with which any thread can end the delay early. */
  void addCall(ClientCall call, long delayNanos, Consumer<Runnable> notifier) {
    if (retainedBytes >= MAX_RETAINED_BYTES) {
      call.rpc()
          .sendError(
              new RemoteError(
                  ErrorType.RETRIABLE, "Too many calls are waiting: sizeBytes=" + retainedBytes));
      return;
    }
    retainedBytes += call.rpc().getRequest().length;
    Delay delay = new Delay(call);
    RpcConnection connection = call.rpc().getConnection();
    SequencedSet<Delay> delays =
        delaysByConnection.computeIfAbsent(connection, _ -> new LinkedHashSet<>());
    if (delays.isEmpty() && delayNanos > KEEP_ALIVE_NANOS) {
      scheduleKeepAlive(connection, delays);
    }
    delays.add(delay);
    Runnable endTask = () -> endDelay(delay);
    eventLoop.scheduleTask(endTask, delayNanos);
    notifier.accept(() -> eventLoop.execute(endTask));
  }

  private void endDelay(Delay delay) {
    if (delay.call != null) {
      timeoutAction.accept(removeDelay(delay));
    }
  }

  /**
   * Answers one call with an error that makes the client retry on this server. Any reply resets its
   * RPC timeout, whose expiry would make it reconnect and resend every call. The newest call is
   * chosen, so that older ones still reach their timeouts. Does nothing unless the client is known
   * to retry, because any other would fail the call.
   */
  void sendKeepAlive(RpcConnection connection) {
    SequencedSet<Delay> delays = delaysByConnection.get(connection);
    if (delays != null && hasRetriedCall(delays)) {
      removeDelay(delays.getLast())
          .rpc()
          .sendError(
              new RemoteError(
                  ErrorType.RETRIABLE,
                  "The call is waiting for a takeover or for replica reports"));
    }
  }

  private static boolean hasRetriedCall(SequencedSet<Delay> delays) {
    return delays.stream().anyMatch(delay -> delay.getCall().rpc().getRetryCount() > 0);
  }

  /** For clients that send no pings. */
  private void scheduleKeepAlive(RpcConnection connection, SequencedSet<Delay> delays) {
    eventLoop.scheduleTask(
        () -> {
          if (!delays.isEmpty()) {
            sendKeepAlive(connection);
            scheduleKeepAlive(connection, delays);
          }
        },
        KEEP_ALIVE_NANOS);
  }

  List<ClientCall> removeAllCalls() {
    List<ClientCall> calls =
        delaysByConnection.values().stream()
            .flatMap(SequencedSet::stream)
            .map(this::releaseCall)
            .toList();
    delaysByConnection.values().forEach(SequencedSet::clear);
    delaysByConnection.clear();
    return calls;
  }

  private ClientCall removeDelay(Delay delay) {
    ClientCall call = releaseCall(delay);
    delaysByConnection.computeIfPresent(
        call.rpc().getConnection(),
        (_, delays) -> delays.remove(delay) && delays.isEmpty() ? null : delays);
    return call;
  }

  private ClientCall releaseCall(Delay delay) {
    ClientCall call = delay.getCall();
    delay.call = null;
    retainedBytes -= call.rpc().getRequest().length;
    return call;
  }
}
