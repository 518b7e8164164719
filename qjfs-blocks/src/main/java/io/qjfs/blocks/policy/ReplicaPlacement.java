package io.qjfs.blocks.policy;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;
import org.jspecify.annotations.Nullable;

/**
 * Chooses targets at random: the first on the writer's host, the second in another rack, the third
 * in the rack of the second. Each preference is dropped if no node satisfies it. Thread-safe.
 */
public final class ReplicaPlacement {
  private static final int RANDOM_PROBE_COUNT = 8;

  private record Topology(
      long version,
      List<StorageNode> nodes,
      Map<String, List<StorageNode>> nodesByRack,
      Map<InetAddress, List<StorageNode>> nodesByAddress) {}

  private final NodeRegistry registry;
  private final Supplier<RandomGenerator> randomSource;
  private volatile Topology cachedTopology = new Topology(0, List.of(), Map.of(), Map.of());

  public ReplicaPlacement(NodeRegistry registry, Supplier<RandomGenerator> randomSource) {
    this.registry = registry;
    this.randomSource = randomSource;
  }

  private int getLiveNodeCount() {
    return getTopology().nodes().size();
  }

  public boolean hasSeveralRacks() {
    return getTopology().nodesByRack().size() > 1;
  }

  /** Returns whether {@code holders} share one rack although the block could span two. */
  public boolean needsSecondRack(BlockRecord block, List<StorageNode> holders) {
    return block.replication > 1 && !spansRacks(holders) && hasSeveralRacks();
  }

  /** Returns whether a live node with a usable storage type has no replica of {@code block}. */
  public boolean hasSpareNode(BlockRecord block) {
    List<StorageNode> holders = block.selectNodes(Replica::isPresent);
    return getTopology().nodes().stream()
        .anyMatch(node -> node.getUsage().hasUsableStorage() && !holders.contains(node));
  }

  private Topology getTopology() {
    Topology topology = cachedTopology;
    long version = registry.getMembershipVersion();
    if (topology.version() != version) {
      List<StorageNode> nodes =
          registry.getNodes().stream()
              .filter(node -> node.isLive() && node.isInService())
              .collect(Collectors.toCollection(ArrayList::new));
      topology =
          new Topology(
              version,
              nodes,
              nodes.stream().collect(Collectors.groupingBy(StorageNode::getRack)),
              nodes.stream().collect(Collectors.groupingBy(node -> node.getLocation().address())));
      cachedTopology = topology;
    }
    return topology;
  }

  /**
   * Returns {@code chosenKeys} followed by up to {@code additionalCount} new targets, and at least
   * one node.
   */
  public long[] chooseTargets(
      int additionalCount,
      long blockSize,
      InetAddress clientAddress,
      long[] excludedKeys,
      long[] chosenKeys)
      throws RemoteError {
    List<StorageNode> targets = registry.findRegisteredNodes(chosenKeys);
    long[] sortedExcludedKeys = excludedKeys.clone();
    Arrays.sort(sortedExcludedKeys);
    addTargets(
        targets,
        additionalCount,
        blockSize,
        clientAddress,
        node -> Arrays.binarySearch(sortedExcludedKeys, node.getKey()) >= 0);
    if (targets.isEmpty()) {
      throw new RemoteError(
          ErrorType.IO,
          ("No storage node can take the block on DISK storage: blockSize=%d,"
                  + " liveNodeCount=%d, excludedNodeCount=%d")
              .formatted(blockSize, getLiveNodeCount(), excludedKeys.length));
    }
    return StorageNode.collectKeys(targets);
  }

  /** Appends up to {@code additionalCount} nodes to {@code chosen}, whose nodes have locations. */
  void addTargets(
      List<StorageNode> chosen,
      int additionalCount,
      long blockSize,
      @Nullable InetAddress writerAddress,
      Predicate<StorageNode> isExcluded) {
    addTargets(
        chosen, additionalCount, StorageTypeProto.DISK, blockSize, writerAddress, isExcluded);
  }

  public void addTargets(
      List<StorageNode> chosen,
      int additionalCount,
      StorageTypeProto storageType,
      long blockSize,
      @Nullable InetAddress writerAddress,
      Predicate<StorageNode> isExcluded) {
    Topology topology = getTopology();
    Predicate<StorageNode> isUsable =
        node ->
            node.isLive()
                && node.getUsage().hasSpace(storageType, blockSize)
                && !chosen.contains(node)
                && !isExcluded.test(node);
    Predicate<StorageNode> isPreferred = node -> node.isResponsive() && isUsable.test(node);
    for (int i = 0; i < additionalCount; i++) {
      StorageNode target = chooseByRack(topology, chosen, writerAddress, isPreferred);
      if (target == null) {
        target = chooseRandomNode(topology.nodes(), isPreferred);
      }
      if (target == null && chosen.isEmpty()) {
        // Every node is stale, which suggests a fault on the server's side of the network.
        target = chooseRandomNode(topology.nodes(), isUsable);
        isPreferred = isUsable;
      }
      if (target == null) {
        return;
      }
      chosen.add(target);
    }
  }

  private @Nullable StorageNode chooseByRack(
      Topology topology,
      List<StorageNode> chosen,
      @Nullable InetAddress writerAddress,
      Predicate<StorageNode> filter) {
    if (chosen.isEmpty()) {
      return writerAddress == null
          ? null
          : chooseRandomNode(topology.nodesByAddress().get(writerAddress), filter);
    }
    if (topology.nodesByRack().size() < 2) {
      return null;
    }
    String lastRack = chosen.getLast().getRack();
    if (!spansRacks(chosen)) {
      return chooseRandomNode(
          topology.nodes(), node -> !node.getRack().equals(lastRack) && filter.test(node));
    }
    return chosen.size() == 2
        ? chooseRandomNode(topology.nodesByRack().get(lastRack), filter)
        : null;
  }

  static boolean spansRacks(List<StorageNode> nodes) {
    for (int i = 1; i < nodes.size(); i++) {
      if (!nodes.get(i).getRack().equals(nodes.getFirst().getRack())) {
        return true;
      }
    }
    return false;
  }

  private @Nullable StorageNode chooseRandomNode(
      @Nullable List<StorageNode> nodes, Predicate<StorageNode> filter) {
    if (nodes == null || nodes.isEmpty()) {
      return null;
    }
    RandomGenerator random = randomSource.get();
    int position = 0;
    // Independent probes are unbiased; the linear search after them finds any remaining match.
    for (int attempt = 0; attempt < RANDOM_PROBE_COUNT + nodes.size(); attempt++) {
      position =
          attempt < RANDOM_PROBE_COUNT
              ? random.nextInt(nodes.size())
              : (position + 1) % nodes.size();
      if (filter.test(nodes.get(position))) {
        return nodes.get(position);
      }
    }
    return null;
  }
}
