package io.qjfs.simulation.fault;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;

import io.qjfs.common.Epochs;
import io.qjfs.common.JournalId;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.status.ForcedClaimPlan;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.environment.SimulatedDisk;
import io.qjfs.simulation.environment.SimulationEnvironment;
import io.qjfs.simulation.invariant.Durability;
import io.qjfs.simulation.journal.JournalWorkload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Removes the claim quorum for good, then acts as the operator who forces a claim while other
 * faults go on. The servers that the operator gave up return later with their data.
 */
public final class QuorumLoss {
  /** The edits that empty servers must copy within one progress timeout. */
  private static final int COPY_STEP_EDITS = 2_000;

  private final SimulatedCluster cluster;
  private final SimulationEnvironment environment;
  private final Durability durability;
  private final List<Node> excludedNodes = new ArrayList<>();

  /** Servers with a forgotten incarnation, which count as having lost data after they return. */
  private final List<JournalNode> abandonedServers = new ArrayList<>();

  private boolean isOperatorActive;
  private JournalId journalId = JournalId.UNKNOWN;

  public QuorumLoss(SimulatedCluster cluster, Durability durability) {
    this.cluster = cluster;
    this.environment = cluster.getEnvironment();
    this.durability = durability;
  }

  /** Empties every journal disk but the one with the best log, so that nothing may be lost. */
  public void runWithSurvivingLog() {
    List<JournalNode> servers = waitForIntactServers();
    servers.sort(Comparator.comparing(QuorumLoss::getLogEnd));
    servers.subList(0, servers.size() - 1).forEach(this::emptyDisk);
    forceClaims(_ -> -1);
  }

  /**
   * Isolates up to f journal servers, and empties or reboots the others.
   *
   * @param checkpointWriter makes a server write a checkpoint, and returns its txid
   */
  public void runWithDataLoss(ToLongFunction<NamespaceNode> checkpointWriter) {
    List<JournalNode> servers = waitForIntactServers();
    int excludedCount = environment.getRandom().nextInt(cluster.getMajority());
    servers.subList(0, excludedCount).forEach(this::excludeNode);
    if (environment.drawBoolean(0.6)) {
      excludeNode(environment.drawElement(cluster.getNamespaceNodes()));
    }
    List<JournalNode> remaining = servers.subList(excludedCount, servers.size());
    int emptyCount =
        environment.drawBoolean(0.5)
            ? remaining.size()
            : environment
                .getRandom()
                .nextInt(excludedCount == 0 ? cluster.getMajority() : 0, remaining.size());
    LogPosition survivingEnd =
        remaining.stream()
            .skip(emptyCount)
            .map(QuorumLoss::getLogEnd)
            .max(Comparator.naturalOrder())
            .orElse(LogPosition.ORIGIN);
    durability.permitLossAfter(survivingEnd);
    remaining.subList(0, emptyCount).forEach(this::emptyDisk);
    remaining.subList(emptyCount, remaining.size()).forEach(this::rebootNode);
    forceClaims(checkpointWriter);
  }

  /**
   * Causes two rollbacks. Before the second, up to f journal servers are isolated and all other
   * servers get empty disks or disks from before the first, so either incarnation may be the
   * higher.
   */
  public void runWithForgottenRollback(JournalWorkload workload) {
    Map<JournalNode, SimulatedDisk> oldDisks = new LinkedHashMap<>();
    for (JournalNode server : waitForIntactServers()) {
      oldDisks.put(
          server,
          environment.drawBoolean(0.5)
              ? server.getDisk().copyDurable()
              : new SimulatedDisk(environment));
    }
    runWithDataLoss(workload::writeCheckpoint);

    environment.countPath("fault.forgotten_rollback");
    List<JournalNode> servers = waitForIntactServers();
    abandonedServers.addAll(
        servers.subList(0, environment.getRandom().nextInt(1, cluster.getMajority())));
    abandonedServers.forEach(this::excludeNode);
    if (environment.drawBoolean(0.7)) {
      excludeNode(environment.drawElement(cluster.getNamespaceNodes()));
    }
    List<Node> remaining =
        cluster.getNodes().stream().filter(node -> !excludedNodes.contains(node)).toList();
    cluster.runUntil(
        () -> {
          // An earlier fault may have scheduled a start.
          remaining.forEach(Node::cutPower);
          return hasOpenLink() ? "an isolated server keeps a link" : null;
        });

    cluster.forgetIncarnations();
    workload
        .getCheckpoints()
        .hideIncarnations(
            incarnation ->
                !excludedNodes.isEmpty()
                    && durability.getForgottenIncarnations().contains(incarnation));
    for (Node node : remaining) {
      if (node instanceof JournalNode server) {
        server.replaceDisk(Objects.requireNonNull(oldDisks.get(server)));
      } else {
        workload.wipeServer((NamespaceNode) node);
      }
      rebootNode(node);
    }
    forceClaims(workload::writeCheckpoint);

    waitForIntactServers();
    abandonedServers.forEach(server -> server.setExcluded(false));
    abandonedServers.clear();
  }

  private List<JournalNode> waitForIntactServers() {
    List<JournalNode> servers = new ArrayList<>(cluster.getJournalNodes());
    cluster.runUntil(
        () ->
            findActive().isPresent() && servers.stream().allMatch(this::isIntact)
                ? null
                : "a journal server is not intact");
    journalId = findActive().orElseThrow().getJournalId();
    Collections.shuffle(servers, environment.getRandom());
    return servers;
  }

  private boolean hasOpenLink() {
    return cluster.getNamespaceNodes().stream()
        .map(NamespaceNode::getStatus)
        .filter(Objects::nonNull)
        .flatMap(status -> status.servers().stream())
        .anyMatch(server -> server.status() != null);
  }

  private Optional<NamespaceNode> findActive() {
    return cluster.getNamespaceNodes().stream().filter(NamespaceNode::isActive).findFirst();
  }

  private boolean isIntact(JournalNode server) {
    return server.isVoter()
        && !server.hasLostData()
        && !server.hasDamagedSegment()
        && Epochs.getIncarnation(Objects.requireNonNull(server.getStatus()).promisedEpoch())
            == durability.getCommitted().getIncarnation()
        && getLogEnd(server).getIncarnation() == durability.getCommitted().getIncarnation();
  }

  private void forceClaims(ToLongFunction<NamespaceNode> checkpointWriter) {
    environment.countPath("fault.quorum_loss");
    cluster.getNamespaceNodes().stream()
        .filter(_ -> environment.drawBoolean(0.6))
        .forEach(this::rebootNode);
    long incarnation = durability.getCommitted().getIncarnation();
    isOperatorActive = true;
    scheduleOperator(incarnation, checkpointWriter);
    FaultSchedule.runWithFaults(cluster, environment.getRandom().nextLong(SECOND, 6 * SECOND));
    waitForLogCopies();
    cluster.runUntil(() -> isOperatorActive ? "no forced claim succeeds" : null);
  }

  /** The first commit needs a majority with the whole log, which takes longer for a longer log. */
  private void waitForLogCopies() {
    long longestTxid = getSyncedTxids().getLast();
    for (long txid = getMajoritySyncedTxid() + COPY_STEP_EDITS;
        txid <= longestTxid;
        txid += COPY_STEP_EDITS) {
      long expectedTxid = txid;
      cluster.runUntil(
          () ->
              isOperatorActive && getMajoritySyncedTxid() < expectedTxid
                  ? "no forced claim copies the log through txid=" + expectedTxid
                  : null);
    }
  }

  private long getMajoritySyncedTxid() {
    return getSyncedTxids().reversed().get(cluster.getMajority() - 1);
  }

  /** Returns the values in ascending order, with 0 for an excluded or stopped server. */
  private List<Long> getSyncedTxids() {
    return cluster.getJournalNodes().stream()
        .map(server -> server.isExcluded() ? null : server.getStatus())
        .map(status -> status == null ? 0 : status.syncedTxid())
        .sorted()
        .toList();
  }

  private void scheduleOperator(long incarnation, ToLongFunction<NamespaceNode> checkpointWriter) {
    environment.schedule(
        environment.drawLogUniform(10 * MILLISECOND, SECOND),
        () -> {
          if (durability.getCommitted().getIncarnation() > incarnation) {
            excludedNodes.forEach(node -> setIsolated(node, false));
            excludedNodes.clear();
            isOperatorActive = false;
          } else {
            forceClaim(environment.drawElement(cluster.getNamespaceNodes()), checkpointWriter);
            scheduleOperator(incarnation, checkpointWriter);
          }
        });
  }

  private void forceClaim(NamespaceNode claimant, ToLongFunction<NamespaceNode> checkpointWriter) {
    JournalStatus status = claimant.getStatus();
    if (status == null || status.claimObstacle() == null || excludedNodes.contains(claimant)) {
      return;
    }
    if (!status.journalId().hasNonce()) {
      // Otherwise it would start another journal, which refuses the returning servers.
      claimant.setCheckpointJournalId(journalId);
      rebootNode(claimant);
      return;
    }
    Map<String, Optional<JournalStatus>> peers = new LinkedHashMap<>();
    cluster
        .getNamespaceNodes()
        .forEach(peer -> peers.put(peer.getId(), Optional.ofNullable(peer.getStatus())));
    peers.remove(claimant.getId());
    Set<String> excludedIds =
        excludedNodes.stream().map(Node::getId).collect(Collectors.toCollection(HashSet::new));
    peers.forEach(
        (id, peer) ->
            peer.map(view -> Epochs.getIncarnation(view.appliedEpoch()))
                .filter(durability.getForgottenIncarnations()::contains)
                .ifPresent(_ -> excludedIds.add(id)));
    if (ForcedClaimPlan.createPlan(claimant.getId(), status, peers, excludedIds)
        .refusalReasons()
        .isEmpty()) {
      long checkpointTxid = checkpointWriter.applyAsLong(claimant);
      claimant.callClient(client -> client.forceClaim(excludedIds, checkpointTxid));
    }
  }

  private void excludeNode(Node node) {
    environment.trace(() -> node + " is excluded");
    excludedNodes.add(node);
    setIsolated(node, true);
  }

  private void setIsolated(Node node, boolean isIsolated) {
    if (node instanceof JournalNode server) {
      server.setExcluded(isIsolated || abandonedServers.contains(server));
    }
    for (Node peer : cluster.getNodes()) {
      if (isIsolated) {
        cluster.getNetwork().blockRoute(node.getId(), peer.getId(), Long.MAX_VALUE);
        cluster.getNetwork().blockRoute(peer.getId(), node.getId(), Long.MAX_VALUE);
      } else {
        cluster.getNetwork().unblockRoute(node.getId(), peer.getId());
        cluster.getNetwork().unblockRoute(peer.getId(), node.getId());
      }
    }
  }

  private void emptyDisk(JournalNode server) {
    server.replaceDisk(new SimulatedDisk(environment));
    rebootNode(server);
  }

  private void rebootNode(Node node) {
    node.cutPower();
    environment.schedule(environment.drawLogUniform(MILLISECOND, SECOND), node::start);
  }

  private static LogPosition getLogEnd(JournalNode server) {
    return Objects.requireNonNull(server.getStatus()).getLogEnd();
  }
}
