package io.qjfs.simulation.namespace;

import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;
import static java.util.Objects.requireNonNull;

import io.qjfs.journal.io.Connector;
import io.qjfs.server.forwarding.ForwardingChannel;
import io.qjfs.server.forwarding.ForwardingMessage;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.SimulationEnvironment;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One end of a forwarding channel on the simulated network. It is reset at a random time. */
final class SimulatedChannel implements ForwardingChannel {
  private final SimulationEnvironment environment;
  private final Executor pipeToPeer;
  private @Nullable SimulatedChannel peer;
  private @Nullable Listener listener;
  private boolean isOpen = true;

  private SimulatedChannel(NamespaceWorkload workload, NamespaceNode source, NamespaceNode target) {
    environment = workload.environment;
    SimulatedProcess targetProcess = requireNonNull(target.getProcess());
    pipeToPeer =
        workload
            .cluster
            .getNetwork()
            .createPipe(source.getId(), target.getId(), targetProcess.createThread());
    requireNonNull(source.getProcess())
        .addExitHandler(
            closeSockets -> {
              if (closeSockets) {
                close();
              }
            });
  }

  static ForwardingChannel openChannel(
      NamespaceWorkload workload, NamespaceNode source, String targetId, Listener listener) {
    NamespaceNode target =
        workload.cluster.getNamespaceNodes().stream()
            .filter(node -> node.getId().equals(targetId))
            .findFirst()
            .orElseThrow();
    PipelineServer server = workload.findServer(target);
    if (server == null) {
      return Connector.DISCONNECTED.openChannel(targetId, listener);
    }
    var local = new SimulatedChannel(workload, source, target);
    var remote = new SimulatedChannel(workload, target, source);
    local.peer = remote;
    remote.peer = local;
    local.listener = listener;
    local.pipeToPeer.execute(() -> remote.listener = server.getForwarding().acceptChannel(remote));
    workload.environment.schedule(
        workload.environment.drawLogUniform(SECOND, 1000 * SECOND), remote::close);
    return local;
  }

  @Override
  public void sendMessage(ForwardingMessage message) {
    if (isOpen) {
      environment.countPath(
          "forwarding." + message.getClass().getSimpleName().toLowerCase(Locale.ROOT));
      notifyPeer(peerListener -> peerListener.handleMessage(message));
    }
  }

  @Override
  public boolean isWritable() {
    return environment.drawBoolean(0.9);
  }

  @Override
  public void close() {
    if (isOpen) {
      isOpen = false;
      notifyPeer(Listener::handleClose);
    }
  }

  private void notifyPeer(Consumer<Listener> event) {
    pipeToPeer.execute(
        () -> {
          Listener peerListener = requireNonNull(requireNonNull(peer).listener);
          peerListener.getExecutor().execute(() -> event.accept(peerListener));
        });
  }
}
