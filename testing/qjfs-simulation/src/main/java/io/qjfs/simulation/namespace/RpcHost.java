package io.qjfs.simulation.namespace;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;

import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.SimulatedThread;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** A machine from which clients or a storage node call namespace servers. */
final class RpcHost {
  private final NamespaceWorkload workload;
  private final String name;
  private final SimulatedThread thread;

  RpcHost(NamespaceWorkload workload, String name) {
    this.workload = workload;
    this.name = name;
    this.thread = new SimulatedProcess(workload.environment).createThread();
  }

  /**
   * Calls {@code handler} once: with the reply, or empty after a timeout or a closed connection.
   */
  void sendAttempt(
      NamespaceNode node,
      Request request,
      int retryCount,
      long timeoutNanos,
      Consumer<Optional<Reply>> handler) {
    AtomicBoolean finished = new AtomicBoolean();
    Consumer<Optional<Reply>> finishOnce =
        reply -> {
          if (!finished.getAndSet(true)) {
            workload.environment.trace(
                () ->
                    "%s > %s %s %s: %s"
                        .formatted(
                            name,
                            node,
                            request.method(),
                            request
                                .message()
                                .toString()
                                .replaceAll("(?s)^registration.*?\n}|\\s+", " "),
                            reply));
            handler.accept(reply);
          }
        };
    PipelineServer server = workload.findServer(node);
    SimulatedProcess process = node.getProcess();
    if (server == null || process == null || process.isRefusingConnections()) {
      thread.schedule(
          workload.environment.drawLogUniform(MILLISECOND, timeoutNanos),
          () -> finishOnce.accept(Optional.empty()));
      return;
    }
    Executor replyPipe = workload.cluster.getNetwork().createPipe(node.getId(), name, thread);
    var call =
        new SimulatedCall(
            request, retryCount, reply -> replyPipe.execute(() -> finishOnce.accept(reply)));
    server.receiveCall(name, call);
    // The client leaves at once. The server may execute the call before it notices the reset.
    process.addResetHandler(
        () -> {
          replyPipe.execute(() -> finishOnce.accept(Optional.empty()));
          if (workload.environment.drawBoolean(0.5)) {
            call.close();
          }
        });
    thread.schedule(timeoutNanos, () -> finishOnce.accept(Optional.empty()));
  }

  /** Pauses the host, which then runs {@code continuation} before it handles any other reply. */
  void pauseBefore(Runnable continuation, long durationNanos) {
    thread.getProcess().pauseUntil(workload.environment.getTimeNanos() + durationNanos + 1);
    workload.environment.schedule(durationNanos, continuation);
  }
}
