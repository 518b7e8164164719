package io.qjfs.simulation.cluster;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.checkpoint.CopyTargets;
import io.qjfs.server.checkpoint.JournalPurger;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/**
 * Runs the production {@link JournalPurger} on slow and failing checkpoint transfers, and checks
 * each purge: f + 1 servers have stored a checkpoint of the active's incarnation that covers it.
 */
final class CheckpointCopies {
  private final SimulatedCluster cluster;
  private final World world;
  private final long sizeBytes;
  private final long retainedEdits;
  private final double failureProbability;
  private final Map<SimulatedProcess, JournalPurger> purgers = new HashMap<>();
  private final Map<Node, LogPosition> latestCopies = new HashMap<>();

  /** Includes copies that were lost later, which the fault model permits. */
  private final Map<LogPosition, Set<Node>> holders = new HashMap<>();

  CheckpointCopies(SimulatedCluster cluster) {
    this.cluster = cluster;
    world = cluster.getWorld();
    sizeBytes = world.drawBoolean(0.5) ? 1 : 1L << 30;
    retainedEdits = world.getRandom().nextLong(20);
    failureProbability = world.getRandom().nextDouble(0.3);
  }

  /** Stores a new checkpoint on its writer, and sends it to the other namespace servers. */
  void distributeCheckpoint(NamespaceNode writer, LogPosition position) {
    storeCopy(writer, position);
    for (NamespaceNode target : cluster.getNamespaceNodes()) {
      transferCopy(target, position);
    }
  }

  void deleteLatestCopy(Node node) {
    latestCopies.remove(node);
  }

  void purgeJournal(NamespaceNode node) {
    LogPosition latest = latestCopies.get(node);
    JournalStatus status = latest == null ? null : node.getStatus();
    if (latest == null || status == null || status.role() != JournalStatus.Role.ACTIVE) {
      return;
    }
    JournalPurger purger =
        purgers.computeIfAbsent(
            Objects.requireNonNull(node.getProcess()),
            process -> new JournalPurger(new Targets(node), retainedEdits, process::getClockNanos));
    var checkpoint =
        new CheckpointInfo(
            SimulatedCluster.CLUSTER_ID,
            ClusterIdentity.LEGACY,
            latest.epoch(),
            latest.txid(),
            0,
            0,
            sizeBytes,
            1);
    purger.purgeJournal(
        checkpoint,
        status,
        txid -> {
          checkPurge(node, new LogPosition(status.epoch(), txid));
          node.callClient(client -> client.purge(txid));
        });
  }

  private void checkPurge(NamespaceNode node, LogPosition purgePoint) {
    world.countPath("checkpoint.purge_checked");
    Set<Node> covering = new HashSet<>();
    holders.forEach(
        (position, nodes) -> {
          if (position.getIncarnation() == purgePoint.getIncarnation()
              && position.txid() >= purgePoint.txid()) {
            covering.addAll(nodes);
          }
        });
    if (covering.size() < cluster.getMajority()) {
      throw new AssertionError(
          "P1: %s purges through %s with copyCount=%d"
              .formatted(node, purgePoint, covering.size()));
    }
  }

  private CompletableFuture<Boolean> transferCopy(Node target, LogPosition position) {
    CompletableFuture<Boolean> reply = new CompletableFuture<>();
    world.schedule(
        world.drawLogUniform(World.MILLISECOND, World.SECOND),
        () -> {
          boolean isStored = target.getProcess() != null && !world.drawBoolean(failureProbability);
          if (isStored) {
            storeCopy(target, position);
          }
          reply.complete(isStored);
        });
    return reply;
  }

  private void storeCopy(Node node, LogPosition position) {
    latestCopies.merge(node, position, BinaryOperator.maxBy(CheckpointStore.AGE_ORDER));
    holders.computeIfAbsent(position, _ -> new HashSet<>()).add(node);
  }

  private final class Targets implements CopyTargets {
    private final Node localNode;

    Targets(Node localNode) {
      this.localNode = localNode;
    }

    @Override
    public String getLocalId() {
      return localNode.getId();
    }

    @Override
    public List<String> getServerIds() {
      return cluster.getNodes().reversed().stream().map(Node::getId).toList();
    }

    @Override
    public CompletableFuture<Boolean> requestCopy(CheckpointInfo checkpoint, String serverId) {
      Node target = cluster.getNodes().reversed().get(getServerIds().indexOf(serverId));
      return transferCopy(target, new LogPosition(checkpoint.epoch(), checkpoint.txid()));
    }
  }
}
