package io.qjfs.blocks.node;

import io.qjfs.blocks.node.NodeRoster.KnownNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;

/** Compares the registered storage nodes with the committed {@link NodeRoster}. Thread-safe. */
public final class NodeAdministration {
  /** The changes that the roster with {@code baseVersion} needs. */
  public record RosterUpdate(
      long baseVersion, Map<Long, KnownNode> storedNodes, List<Long> removedKeys) {
    public boolean isEmpty() {
      return storedNodes.isEmpty() && removedKeys.isEmpty();
    }
  }

  private final NodeRegistry registry;
  private final Supplier<Map<Long, Long>> completedRuleIds;
  private final BooleanSupplier isAwaitingRegistrations;

  public NodeAdministration(
      NodeRegistry registry,
      Supplier<Map<Long, Long>> completedRuleIds,
      BooleanSupplier isAwaitingRegistrations) {
    this.registry = registry;
    this.completedRuleIds = completedRuleIds;
    this.isAwaitingRegistrations = isAwaitingRegistrations;
  }

  public NodeRoster getRoster() {
    return registry.getRoster();
  }

  /** Applies a committed roster, unless a later one has been applied. */
  public void setRoster(NodeRoster roster) {
    registry.setRoster(roster);
  }

  /** Applies a reloaded configuration. The active then journals the racks that have changed. */
  public void reloadHosts(Map<String, String> topology) {
    registry.reloadHosts(topology);
  }

  /** Returns whether the node has registered and is neither stale nor dead. */
  public boolean isResponsive(long nodeKey) {
    StorageNode node = registry.findNode(nodeKey);
    return node != null && node.isResponsive();
  }

  /**
   * Returns what the active should journal: at most {@code maxCount} nodes to store and to remove.
   */
  public RosterUpdate collectUpdate(int maxCount) {
    NodeRoster roster = registry.getRoster();
    Map<Long, KnownNode> storedNodes = new HashMap<>();
    completedRuleIds
        .get()
        .forEach(
            (key, ruleId) -> {
              KnownNode known = roster.knownNodes().get(key);
              if (known != null
                  && known.completedRuleId() != ruleId
                  && storedNodes.size() < maxCount) {
                storedNodes.put(key, new KnownNode(known.info(), ruleId));
              }
            });
    for (StorageNode node : registry.getNodes()) {
      if (node.isResponsive() && storedNodes.size() < maxCount) {
        KnownNode known = roster.knownNodes().get(node.getKey());
        DatanodeInfoProto info = node.getLocation().info();
        boolean hasCapacity =
            roster.knownNodes().size() + storedNodes.size() < 2 * StorageNode.MAX_INDEX;
        if (known == null ? hasCapacity : !known.info().equals(info)) {
          storedNodes.put(node.getKey(), new KnownNode(info, NodeRoster.NO_RULE_ID));
        }
      }
    }
    return new RosterUpdate(
        roster.version(),
        storedNodes,
        findReplacedKeys(findAbsentNodes(roster)).stream().limit(maxCount).toList());
  }

  /** Returns the known nodes that are not live. */
  private Map<Long, DatanodeInfoProto> findAbsentNodes(NodeRoster roster) {
    Map<Long, DatanodeInfoProto> absentNodes = new HashMap<>();
    roster
        .knownNodes()
        .forEach(
            (key, known) -> {
              StorageNode node = registry.findNode(key);
              if (node == null || !node.isLive()) {
                absentNodes.put(key, known.info());
              }
            });
    return absentNodes;
  }

  /** Returns those of {@code absentNodes} whose address a node with another UUID has taken. */
  private List<Long> findReplacedKeys(Map<Long, DatanodeInfoProto> absentNodes) {
    if (absentNodes.isEmpty()) {
      return List.of();
    }
    Set<String> liveEndpoints =
        registry.getNodes().stream()
            .filter(StorageNode::isLive)
            .map(node -> node.getLocation().getEndpoint())
            .collect(Collectors.toSet());
    List<Long> keys = new ArrayList<>();
    absentNodes.forEach(
        (key, info) -> {
          StorageNode node = registry.findNode(key);
          if ((node != null && node.hasLocation())
              ? node.isForgotten()
              : liveEndpoints.contains(NodeLocation.formatEndpoint(info.getId()))) {
            keys.add(key);
          }
        });
    return keys;
  }

  /** Returns the known nodes that should have registered with this process, but have not. */
  public List<DatanodeInfoProto> getUnregisteredNodes() {
    if (isAwaitingRegistrations.getAsBoolean()) {
      return List.of();
    }
    NodeRoster roster = registry.getRoster();
    Map<Long, DatanodeInfoProto> absentNodes = findAbsentNodes(roster);
    absentNodes
        .keySet()
        .removeIf(
            key -> {
              StorageNode node = registry.findNode(key);
              return node != null && node.hasLocation();
            });
    findReplacedKeys(absentNodes).forEach(absentNodes::remove);
    List<DatanodeInfoProto> nodes = new ArrayList<>();
    absentNodes.forEach(
        (key, info) ->
            nodes.add(
                info.toBuilder().setAdminState(roster.getAdminState(key, info.getId())).build()));
    return nodes;
  }
}
