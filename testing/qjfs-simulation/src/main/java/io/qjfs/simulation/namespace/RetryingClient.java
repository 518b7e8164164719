package io.qjfs.simulation.namespace;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;

import io.qjfs.protocol.wire.Protocols;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.environment.SimulationEnvironment;
import io.qjfs.simulation.fault.FaultInjector;
import java.util.List;
import java.util.function.Consumer;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;

/** Retries each call with the same call ID on one server after another, as Hadoop's client does. */
final class RetryingClient {
  private static final double DUPLICATE_PROBABILITY = 0.1;

  private final NamespaceWorkload workload;
  private final SimulationEnvironment environment;
  private final RpcHost host;
  private final long clientId;
  private final long timeoutNanos;
  private final boolean hasStandbyReads;
  private int callId;
  private int serverIndex;

  RetryingClient(NamespaceWorkload workload) {
    this(
        workload,
        workload.environment.getRandom().nextLong(),
        workload.environment.drawLogUniform(200 * MILLISECOND, 2 * SECOND),
        workload.hasStandbyReads);
  }

  /** {@code clientId} modulo the number of client hosts is the index of the client's host. */
  RetryingClient(
      NamespaceWorkload workload, long clientId, long timeoutNanos, boolean hasStandbyReads) {
    List<String> hostNames = FaultInjector.CLIENT_HOSTS;
    this.workload = workload;
    environment = workload.environment;
    host = new RpcHost(workload, hostNames.get(Math.floorMod(clientId, hostNames.size())));
    this.clientId = clientId;
    this.timeoutNanos = timeoutNanos;
    this.hasStandbyReads = hasStandbyReads;
    // Some clients' call IDs wrap during the run.
    callId =
        environment.drawBoolean(0.5) ? 0 : Integer.MAX_VALUE - environment.getRandom().nextInt(50);
  }

  void sendRead(String method, MessageLite.Builder message, Consumer<Reply> handler) {
    if (hasStandbyReads) {
      serverIndex = environment.getRandom().nextInt(workload.cluster.getNamespaceNodes().size());
    }
    sendAttempt(createRequest(method, message), 0, handler);
  }

  /** Sends a change, and sometimes a duplicate of it much later. */
  void sendChange(String method, MessageLite.Builder message, Consumer<Reply> handler) {
    Request request = createRequest(method, message);
    int changeIndex = workload.beginChange();
    sendAttempt(
        request,
        0,
        reply -> {
          workload.checkReply(changeIndex, reply);
          if (environment.drawBoolean(DUPLICATE_PROBABILITY)) {
            environment.countPath("client.duplicate_change");
            environment.schedule(
                environment.drawLogUniform(10 * MILLISECOND, 5 * SECOND),
                () ->
                    sendAttempt(
                        request, 1, duplicate -> workload.checkReply(changeIndex, duplicate)));
          }
          handler.accept(reply);
        });
  }

  private Request createRequest(String method, MessageLite.Builder message) {
    callId = (callId + 1) & Integer.MAX_VALUE;
    return new Request(
        Protocols.CLIENT, method, message.build(), clientId, callId, hasStandbyReads);
  }

  private void sendAttempt(Request request, int retryCount, Consumer<Reply> handler) {
    List<NamespaceNode> servers = workload.cluster.getNamespaceNodes();
    int attemptedIndex = serverIndex;
    host.sendAttempt(
        servers.get(attemptedIndex),
        request,
        retryCount,
        timeoutNanos,
        reply -> {
          if (reply.isPresent() && !reply.get().isRetriable()) {
            handler.accept(reply.get());
            return;
          }
          environment.countPath(
              reply.isPresent() ? "client.retry_after_refusal" : "client.retry_without_reply");
          serverIndex = (attemptedIndex + 1) % servers.size();
          long backoffNanos =
              environment.getRandom().nextLong(1 + Math.min(retryCount, 10) * 30L * MILLISECOND);
          environment.schedule(backoffNanos, () -> sendAttempt(request, retryCount + 1, handler));
        });
  }
}
