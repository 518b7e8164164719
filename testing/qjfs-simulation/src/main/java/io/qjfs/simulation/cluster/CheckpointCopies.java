package io.qjfs.simulation.cluster;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointListing;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.JournalId;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.MemberChange;
import io.qjfs.journal.StoredCheckpoint;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Membership;
import io.qjfs.server.checkpoint.CheckpointReplicator;
import io.qjfs.server.checkpoint.CheckpointServers;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.SimulationEnvironment;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the production {@link CheckpointReplicator} on slow and failing checkpoint transfers, and
 * checks each purge: f + 1 journal servers have stored a checkpoint of the current incarnation that
 * covers it. A server loses its copy with its disk.
 */
public final class CheckpointCopies {
  private final SimulatedCluster cluster;
  private final SimulationEnvironment environment;
  private final long sizeBytes;
  private final long retainedEdits;
  private final double failureProbability;
  private final Map<SimulatedProcess, CheckpointReplicator> replicators = new HashMap<>();
  private final Map<Node, LogPosition> latestCopies = new HashMap<>();

  /** Includes copies that were lost later, which the fault model permits. */
  private final Map<LogPosition, Set<Node>> holders = new HashMap<>();

  private LogPosition purgePoint = LogPosition.ORIGIN;
  private boolean hasLostLastCopy;

  CheckpointCopies(SimulatedCluster cluster) {
    this.cluster = cluster;
    environment = cluster.getEnvironment();
    sizeBytes = environment.drawBoolean(0.5) ? 1 : 1L << 30;
    retainedEdits = environment.getRandom().nextLong(20);
    failureProbability = environment.getRandom().nextDouble(0.3);
  }

  /** Stores a new checkpoint on its writer, and sends it to the other namespace servers. */
  void distributeCheckpoint(NamespaceNode writer, LogPosition position) {
    storeCopy(writer, position);
    for (NamespaceNode target : cluster.getNamespaceNodes()) {
      transferCopy(writer, target, position);
    }
  }

  void deleteLatestCopy(Node node) {
    hasLostLastCopy |= listHolders(purgePoint).equals(List.of(node));
    latestCopies.remove(node);
  }

  /** Returns whether a fault has ever deleted the last copy that covered the purge point. */
  public boolean hasLostLastCopy() {
    return hasLostLastCopy;
  }

  /**
   * Returns null if f + 1 journal servers hold a checkpoint that covers every purged edit, or if
   * faults have left none to copy.
   */
  public @Nullable String findShortage() {
    if (hasLostLastCopy && listHolders(purgePoint).isEmpty()) {
      return null;
    }
    for (JournalNode server : cluster.getMembers()) {
      JournalServerStatus log = server.getStatus();
      // Only a purge proves that the workload has written a checkpoint in this incarnation.
      if (log != null
          && purgePoint.txid() > 0
          && log.getLogEnd().getIncarnation() == purgePoint.getIncarnation()) {
        List<Node> nodes = listHolders(new LogPosition(log.lastLogEpoch(), log.purgedTxid()));
        if (countMembers(cluster.getMemberLists().getLatest(), nodes) < cluster.getMajority()) {
          return "only %s hold a checkpoint for purgedTxid=%d".formatted(nodes, log.purgedTxid());
        }
      }
    }
    return null;
  }

  private static long countMembers(Membership list, Collection<Node> nodes) {
    return nodes.stream().filter(node -> list.containsServer(node.getId())).count();
  }

  private List<Node> listHolders(LogPosition position) {
    return cluster.getNodes().stream()
        .filter(node -> covers(latestCopies.get(node), position))
        .toList();
  }

  private static boolean covers(@Nullable LogPosition copy, LogPosition position) {
    return copy != null
        && copy.getIncarnation() == position.getIncarnation()
        && copy.txid() >= position.txid();
  }

  void purgeJournal(NamespaceNode node) {
    JournalStatus status = holders.isEmpty() ? null : node.getStatus();
    if (status == null) {
      return;
    }
    getReplicator(node)
        .maintainCopies(
            status,
            txid -> {
              checkPurge(
                  node, status.getMembership(), new LogPosition(status.appliedEpoch(), txid));
              node.callClient(client -> client.purge(txid, status.getMembership().memberIds()));
            });
  }

  private CheckpointReplicator getReplicator(NamespaceNode node) {
    return replicators.computeIfAbsent(
        Objects.requireNonNull(node.getProcess()),
        process ->
            new CheckpointReplicator(new Servers(node), retainedEdits, process::getClockNanos));
  }

  /** Runs the production rule for the copies that {@code change} needs, on a running server. */
  public StoredCheckpoint collectCopies(NamespaceNode node, MemberChange change) {
    return getReplicator(node).collectCopies(Objects.requireNonNull(node.getStatus()), change);
  }

  /** Checks that f + 1 members of a new list have stored a checkpoint for their purged edits. */
  void checkNewMembers(Membership list, long epoch) {
    long purgedTxid =
        cluster.getMemberLists().getNodes(list).stream()
            .flatMap(node -> Stream.ofNullable(node.getStatus()))
            .filter(log -> log.lastLogEpoch() == epoch && log.promisedEpoch() == epoch)
            .mapToLong(JournalServerStatus::purgedTxid)
            .max()
            .orElse(0);
    long copyCount = countStoredCopies(list, new LogPosition(epoch, purgedTxid));
    if (purgedTxid > 0 && copyCount <= list.memberIds().size() - list.getMajority()) {
      throw new AssertionError(
          "P1: %s has journalCopyCount=%d for purgedTxid=%d"
              .formatted(list, copyCount, purgedTxid));
    }
  }

  private long countStoredCopies(Membership list, LogPosition requested) {
    Set<Node> covering = new HashSet<>();
    holders.forEach(
        (position, nodes) -> {
          if (covers(position, requested)) {
            covering.addAll(nodes);
          }
        });
    return countMembers(list, covering);
  }

  private void checkPurge(NamespaceNode node, Membership list, LogPosition requested) {
    environment.countPath("checkpoint.purge_checked");
    long copyCount = countStoredCopies(list, requested);
    if (copyCount < list.getMajority()) {
      throw new AssertionError(
          "P1: %s purges through %s with journalCopyCount=%d"
              .formatted(node, requested, copyCount));
    }
    purgePoint = BinaryOperator.maxBy(CheckpointStore.AGE_ORDER).apply(purgePoint, requested);
  }

  private CompletableFuture<Boolean> transferCopy(Node source, Node target, LogPosition position) {
    CompletableFuture<Boolean> reply = new CompletableFuture<>();
    environment.schedule(
        environment.drawLogUniform(MILLISECOND, SECOND),
        () -> {
          Node holder = covers(latestCopies.get(target), position) ? target : source;
          LogPosition copy = holder.getProcess() == null ? null : latestCopies.get(holder);
          boolean isStored =
              covers(copy, position)
                  && target.getProcess() != null
                  && !environment.drawBoolean(failureProbability);
          if (isStored) {
            storeCopy(target, Objects.requireNonNull(copy));
          }
          reply.complete(isStored);
        });
    return reply;
  }

  private void storeCopy(Node node, LogPosition position) {
    latestCopies.merge(node, position, BinaryOperator.maxBy(CheckpointStore.AGE_ORDER));
    holders.computeIfAbsent(position, _ -> new HashSet<>()).add(node);
  }

  private CheckpointListing listCheckpoints(Node node) {
    var identity = new ClusterIdentity(JournalId.UNKNOWN, null);
    return new CheckpointListing(
        Optional.ofNullable(latestCopies.get(node)).stream()
            .map(
                copy ->
                    new CheckpointInfo(
                        SimulatedCluster.CLUSTER_ID,
                        identity,
                        copy.epoch(),
                        copy.txid(),
                        0,
                        0,
                        sizeBytes,
                        1))
            .toList(),
        null);
  }

  private final class Servers implements CheckpointServers {
    private final Node localNode;

    Servers(Node localNode) {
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

    private Node getNode(String serverId) {
      return cluster.getNodes().reversed().get(getServerIds().indexOf(serverId));
    }

    @Override
    public CompletableFuture<Optional<CheckpointListing>> requestListing(String serverId) {
      return CompletableFuture.completedFuture(
          Optional.of(getNode(serverId))
              .filter(node -> node.getProcess() != null)
              .map(CheckpointCopies.this::listCheckpoints));
    }

    @Override
    public CompletableFuture<Boolean> requestCopy(
        CheckpointInfo checkpoint, String sourceId, String serverId) {
      return transferCopy(
          getNode(sourceId),
          getNode(serverId),
          new LogPosition(checkpoint.epoch(), checkpoint.txid()));
    }
  }
}
