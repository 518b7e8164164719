package io.qjfs.server.pipeline;

import io.qjfs.protocol.RpcConnection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls of one event loop that wait for a takeover or for a replica report. */
final class DelayedCalls {
  /** One delay of a call. Compared by identity, so the timer of an earlier delay has no effect. */
  private static final class Delay {
    private final ClientCall call;

    Delay(ClientCall call) {
      this.call = call;
    }
  }

  private final TaskScheduler eventLoop;
  private final Consumer<ClientCall> timeoutAction;
  private final Map<RpcConnection, SequencedSet<Delay>> delaysByConnection = new LinkedHashMap<>();

  DelayedCalls(TaskScheduler eventLoop, Consumer<ClientCall> timeoutAction) {
    this.eventLoop = eventLoop;
    this.timeoutAction = timeoutAction;
  }

  /** Passes the call to timeoutAction after delayNanos, unless it is removed earlier. */
  void addCall(ClientCall call, long delayNanos) {
    Delay delay = new Delay(call);
    delaysByConnection
        .computeIfAbsent(call.rpc().getConnection(), _ -> new LinkedHashSet<>())
        .add(delay);
    eventLoop.scheduleTask(
        () -> {
          if (removeDelay(delay)) {
            timeoutAction.accept(call);
          }
        },
        delayNanos);
  }

  /** Removes the connection's newest call, so that older ones still reach their timeouts. */
  @Nullable ClientCall removeNewestCall(RpcConnection connection) {
    SequencedSet<Delay> delays = delaysByConnection.get(connection);
    if (delays == null) {
      return null;
    }
    Delay delay = delays.getLast();
    removeDelay(delay);
    return delay.call;
  }

  List<ClientCall> removeAllCalls() {
    List<ClientCall> calls =
        delaysByConnection.values().stream()
            .flatMap(SequencedSet::stream)
            .map(delay -> delay.call)
            .toList();
    delaysByConnection.clear();
    return calls;
  }

  private boolean removeDelay(Delay delay) {
    RpcConnection connection = delay.call.rpc().getConnection();
    SequencedSet<Delay> delays = delaysByConnection.get(connection);
    if (delays == null || !delays.remove(delay)) {
      return false;
    }
    if (delays.isEmpty()) {
      delaysByConnection.remove(connection);
    }
    return true;
  }
}
