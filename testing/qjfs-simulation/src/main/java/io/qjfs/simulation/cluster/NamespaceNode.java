package io.qjfs.simulation.cluster;

import io.qjfs.common.JournalId;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.client.ClientEnvironment;
import io.qjfs.journal.client.QuorumJournalClient;
import io.qjfs.journal.io.Connector;
import io.qjfs.journal.protocol.MachineHeartbeat;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.SimulatedThread;
import io.qjfs.simulation.environment.SimulationEnvironment;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A machine that runs the production {@link QuorumJournalClient} under a {@link Workload}. */
public final class NamespaceNode extends Node {
  private record Instance(
      JournalClient client, SimulatedThread journalThread, SimulatedThread sequencerThread) {}

  /** The ID in the checkpoint that format writes. */
  public static final JournalId FORMATTED_ID = JournalId.createUnassigned(0, 1);

  private @Nullable Instance instance;
  private @Nullable JournalOptions options;
  private long watchdogPausedUntilNanos;
  private JournalId checkpointJournalId = FORMATTED_ID;
  private JournalId journalId = FORMATTED_ID;
  private Consumer<JournalId> journalIdListener = _ -> {};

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
            cluster.getEnvironment().getRandom(),
            options != null ? options : cluster.getOptions(),
            cluster.getCounters());
    journalId = checkpointJournalId;
    var binding = new JournalBinding(SimulatedCluster.CLUSTER_ID, journalId, this::handleFinalId);
    JournalClient client =
        new ObservedClient(
            this,
            new QuorumJournalClient(
                binding,
                getId(),
                getJournalServerIds(),
                environment,
                new ObservedListener(this, listener)));
    if (cluster.isListJournaled()) {
      client.enableMemberChanges();
    }
    instance = new Instance(client, journalThread, sequencerThread);
    return client;
  }

  private void handleFinalId(JournalId finalId) {
    journalId = finalId;
    journalIdListener.accept(finalId);
  }

  /** Passes the journal ID of the running server to {@code listener}, now and once it is final. */
  public void watchJournalId(Consumer<JournalId> listener) {
    journalIdListener = listener;
    listener.accept(journalId);
  }

  /** Returns the journal ID of the state in memory. */
  public JournalId getJournalId() {
    return journalId;
  }

  /** Sets the journal ID in the header of the checkpoint that the next start loads. */
  public void setCheckpointJournalId(JournalId id) {
    checkpointJournalId = id;
  }

  /** Replaces the cluster's options on this machine, for the next start. */
  public void setOptions(JournalOptions newOptions) {
    options = newOptions;
  }

  /** From now on, sends machine heartbeats whenever a server process exists, even a paused one. */
  public void startMachineHeartbeats() {
    SimulationEnvironment environment = cluster.getEnvironment();
    environment.schedule(MachineHeartbeat.PERIOD.toNanos(), this::startMachineHeartbeats);
    if (getProcess() == null || environment.getTimeNanos() < watchdogPausedUntilNanos) {
      return;
    }
    for (JournalNode node : cluster.getJournalNodes()) {
      JournalNode.Instance target = node.getInstance();
      if (target != null) {
        ByteBuffer datagram = MachineHeartbeat.encodeDatagram(SimulatedCluster.CLUSTER_ID, getId());
        cluster
            .getNetwork()
            .sendDatagram(
                getId(),
                node.getId(),
                target.thread(),
                () -> target.server().handleDatagram(datagram));
      }
    }
  }

  /** Suspends the machine heartbeats until {@code simulationNanos}. */
  public void pauseWatchdogUntil(long simulationNanos) {
    watchdogPausedUntilNanos = Math.max(watchdogPausedUntilNanos, simulationNanos);
  }

  /** Calls the journal client on its thread, if the server is running. */
  public void callClient(Consumer<JournalClient> call) {
    Instance current = instance;
    if (current != null) {
      current.journalThread().execute(() -> call.accept(current.client()));
    }
  }

  /** Blocks the request path, but not the journal client, until {@code simulationNanos}. */
  public void stallSequencerUntil(long simulationNanos) {
    if (instance != null) {
      instance.sequencerThread().stallUntil(simulationNanos);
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
