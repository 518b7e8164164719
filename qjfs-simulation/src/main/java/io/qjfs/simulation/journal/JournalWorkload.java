package io.qjfs.simulation.journal;

import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.cluster.Workload;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.World;
import io.qjfs.simulation.invariant.Invariants;
import io.qjfs.simulation.invariant.SameNamespace;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Runs a {@link HashingServer} on each namespace server. Checkpoints are shared and never lost. */
public final class JournalWorkload implements Workload {
  final World world;
  final SameNamespace sameNamespace;
  final long maxCallIntervalNanos;

  /** The digest of each checkpoint by txid. */
  final NavigableMap<Long, Long> checkpoints = new TreeMap<>(Map.of(0L, 0L));

  final Map<NamespaceNode, Long> localCheckpointTxids = new HashMap<>();
  double checkpointProbability;
  boolean loadRunning = true;
  long acknowledgedCount;

  public JournalWorkload(SimulatedCluster cluster, Invariants invariants) {
    world = cluster.getWorld();
    sameNamespace = invariants.sameNamespace();
    maxCallIntervalNanos = world.drawLogUniform(20 * World.MILLISECOND, 300 * World.MILLISECOND);
    checkpointProbability = world.drawBoolean(0.5) ? world.getRandom().nextDouble(0.1) : 0;
  }

  @Override
  public void startServer(NamespaceNode node, SimulatedProcess process) {
    new HashingServer(this, node, process).start();
  }

  @Override
  public void wipeServer(NamespaceNode node) {
    localCheckpointTxids.remove(node);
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
