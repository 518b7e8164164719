package io.qjfs.simulation.fault;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;

import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.MemberChange;
import io.qjfs.journal.protocol.Membership;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.MemberLists;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.environment.SimulationEnvironment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes random journal servers, and abandons some of these changes. Removed servers keep
 * running. One namespace server may keep the initial configuration file until the faults end.
 */
public final class MemberOperator {
  private final SimulatedCluster cluster;
  private final SimulationEnvironment environment;
  private final MemberLists lists;
  private final int minMemberCount;
  private final long maxPollNanos;
  private final double abandonProbability;
  private final @Nullable Node outdatedNode;

  /** The first change has no effect, and shows that the initial list is journaled. */
  private @Nullable MemberChange change = new MemberChange("jn1", true);

  private boolean isConfigured;
  private boolean isFinishing;

  public MemberOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
    environment = cluster.getEnvironment();
    lists = cluster.getMemberLists();
    minMemberCount = environment.drawBoolean(0.3) ? 2 : 3;
    maxPollNanos = environment.drawLogUniform(2 * MILLISECOND, 100 * MILLISECOND);
    abandonProbability = environment.drawBoolean(0.5) ? environment.getRandom().nextDouble(0.1) : 0;
    outdatedNode =
        environment.drawBoolean(0.4) ? environment.drawElement(cluster.getNamespaceNodes()) : null;
  }

  public void start() {
    environment.schedule(environment.getRandom().nextLong(maxPollNanos), this::pollActives);
  }

  /** Starts no more changes, and gives every server the whole configuration. */
  public void stopChanges() {
    isFinishing = true;
    if (isConfigured) {
      cluster.getNodes().forEach(this::updateConfig);
    }
  }

  /** Needs an idle cluster, because a server whose disk is too slow for the load is never added. */
  public void waitForChange() {
    cluster.runUntil(() -> change == null ? null : change + " is unfinished");
  }

  private void pollActives() {
    MemberChange current = change;
    if (current == null) {
      return;
    }
    if (isConfigured && !isFinishing && environment.drawBoolean(abandonProbability)) {
      environment.countPath("members.abandoned");
      change = drawChange();
    }
    for (NamespaceNode node : cluster.getNamespaceNodes()) {
      node.callClient(client -> advanceChange(node, client, current));
    }
    start();
  }

  private void advanceChange(NamespaceNode node, JournalClient client, MemberChange requested) {
    JournalStatus status = client.getStatus();
    var target = Membership.createConfigured(requested.applyTo(status.getMembership().memberIds()));
    // A late request can meet another list than the one for which it was drawn.
    boolean isTooSmall = target.memberIds().size() < minMemberCount;
    if (isTooSmall && requested.equals(change) && status.role() == JournalStatus.Role.ACTIVE) {
      change = new MemberChange(requested.serverId(), true);
    }
    if (status.role() != JournalStatus.Role.ACTIVE
        || isTooSmall
        || (isFinishing && !requested.equals(change))
        || !lists.isMinority(target, JournalNode::hasLostData)) {
      return;
    }
    String waitReason =
        client.changeMembers(
            requested, cluster.findCheckpointCopies().orElseThrow().collectCopies(node, requested));
    environment.trace(() -> "%s on %s: %s".formatted(requested, node, waitReason));
    if (waitReason == null && requested.equals(change)) {
      environment.countPath("members.committed");
      lists.recordCommit(status.epoch());
      if (!isConfigured) {
        isConfigured = true;
        cluster.getNodes().stream()
            .filter(each -> isFinishing || !each.equals(outdatedNode))
            .forEach(this::updateConfig);
      }
      change = isFinishing ? null : drawChange();
    }
  }

  private void updateConfig(Node node) {
    List<String> serverIds = cluster.getJournalNodes().stream().map(Node::getId).toList();
    node.setJournalServerIds(serverIds);
    if (node instanceof NamespaceNode namespaceNode) {
      namespaceNode.callClient(client -> client.setServerIds(serverIds));
    }
  }

  private MemberChange drawChange() {
    Membership latest = lists.getLatest();
    return environment.drawElement(
        cluster.getJournalNodes().stream()
            .map(node -> new MemberChange(node.getId(), !latest.containsServer(node.getId())))
            .filter(drawn -> drawn.applyTo(latest.memberIds()).size() >= minMemberCount)
            .toList());
  }
}
