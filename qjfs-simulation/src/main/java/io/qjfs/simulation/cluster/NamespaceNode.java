package io.qjfs.simulation.cluster;

import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.client.ClientEnvironment;
import io.qjfs.journal.client.QuorumJournalClient;
import io.qjfs.journal.io.Connector;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.SimulatedThread;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A machine that runs the production {@link QuorumJournalClient} under a {@link Workload}. */
public final class NamespaceNode extends Node {
  private record Instance(
      JournalClient client, SimulatedThread journalThread, SimulatedThread sequencerThread) {}

  private @Nullable Instance instance;

  NamespaceNode(String id, SimulatedCluster cluster) {
    super(id, cluster);
  }

  @Override
  void startServer(SimulatedProcess process) {
    process.addExitHandler(_ -> instance = null);
    cluster.getWorkload().startServer(this, process);
  }

  /** Creates the process's journal client, whose calls and events the invariants observe. */
  public JournalClient createClient(
      SimulatedThread journalThread, SimulatedThread sequencerThread, JournalListener listener) {
    Connector connector =
        (serverId, handler) ->
            JournalConnection.open(this, journalThread, handler, cluster.getJournalNode(serverId));
    var environment =
        new ClientEnvironment(
            journalThread,
            connector,
            cluster.getWorld().getRandom(),
            cluster.getOptions(),
            cluster.getCounters());
    List<String> serverIds = cluster.getJournalNodes().stream().map(Node::getId).toList();
    JournalClient client =
        new ObservedClient(
            cluster,
            new QuorumJournalClient(
                SimulatedCluster.CLUSTER_ID,
                getId(),
                serverIds,
                environment,
                new ObservedListener(this, listener)));
    instance = new Instance(client, journalThread, sequencerThread);
    return client;
  }

  /** Calls the journal client on its thread, if the server is running. */
  public void callClient(Consumer<JournalClient> call) {
    Instance current = instance;
    if (current != null) {
      current.journalThread().execute(() -> call.accept(current.client()));
    }
  }

  /** Blocks the request path, but not the journal client, until {@code worldNanos}. */
  public void stallSequencerUntil(long worldNanos) {
    if (instance != null) {
      instance.sequencerThread().stallUntil(worldNanos);
    }
  }

  /** Returns the journal client's status, or null if the server is not running. */
  public @Nullable JournalStatus getStatus() {
    return instance == null ? null : instance.client().getStatus();
  }

  /** Returns whether the journal client believes that it is the active. */
  public boolean isActive() {
    JournalStatus status = getStatus();
    return status != null && status.role() == JournalStatus.Role.ACTIVE;
  }
}
