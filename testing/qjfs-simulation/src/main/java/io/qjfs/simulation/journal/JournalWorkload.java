package io.qjfs.simulation.journal;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;

import io.qjfs.simulation.cluster.CheckpointStore;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.cluster.Workload;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.SimulationEnvironment;
import io.qjfs.simulation.invariant.Invariants;
import io.qjfs.simulation.invariant.SameNamespace;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs a {@link HashingServer} on each namespace server. */
public final class JournalWorkload implements Workload {
  final SimulationEnvironment environment;
  final SameNamespace sameNamespace;
  final long maxCallIntervalNanos;
  final boolean hasStandbyReads;

  /** A checkpoint is the digest at its txid. */
  final CheckpointStore<Long> checkpoints;

  private final Map<NamespaceNode, HashingServer> servers = new HashMap<>();
  boolean loadRunning = true;
  long acknowledgedCount;

  public JournalWorkload(SimulatedCluster cluster, Invariants invariants) {
    environment = cluster.getEnvironment();
    sameNamespace = invariants.sameNamespace();
    maxCallIntervalNanos = environment.drawLogUniform(20 * MILLISECOND, 300 * MILLISECOND);
    hasStandbyReads = environment.drawBoolean(0.6);
    checkpoints = new CheckpointStore<>(cluster, 0L);
  }

  @Override
  public void startServer(NamespaceNode node, SimulatedProcess process) {
    HashingServer server = new HashingServer(this, node, process);
    servers.put(node, server);
    server.start();
  }

  public CheckpointStore<Long> getCheckpoints() {
    return checkpoints;
  }

  /** Makes the running server {@code node} write a checkpoint now, and returns its txid. */
  public long writeCheckpoint(NamespaceNode node) {
    return Objects.requireNonNull(servers.get(node)).writeCheckpoint();
  }

  @Override
  public void wipeServer(NamespaceNode node) {
    checkpoints.deleteLocalCheckpoint(node);
  }

  @Override
  public long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  @Override
  public void stopLoad() {
    loadRunning = false;
  }

  @Override
  public @Nullable String findOutstandingWork() {
    return null;
  }
}
