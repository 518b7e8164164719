package io.qjfs.blocks.policy;

import io.netty.util.NetUtil;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.node.FaultDomain;
import io.qjfs.blocks.node.FaultDomain.Spread;
import io.qjfs.blocks.node.NearestLocations;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.PlacementHints.Locality;
import io.qjfs.blocks.policy.Topology.Host;
import io.qjfs.blocks.policy.Topology.Rack;
import io.qjfs.common.StripeLayout;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;
import org.jspecify.annotations.Nullable;

/** Chooses the nodes for new blocks and for copies. Thread-safe. See journal/placement.md. */
public final class ReplicaPlacement {
  /** Hadoop's client gives up after its fourth pipeline. */
  private static final int LAST_ATTEMPT_EXCLUDED_COUNT = 3;

  private record ClientDomains(
      Map<String, String> locations, Map<InetAddress, FaultDomain> domains) {}

  private final NodeRegistry registry;
  private final Supplier<RandomGenerator> randomSource;
  private volatile ClientDomains clientDomains = new ClientDomains(Map.of(), Map.of());
  private volatile TargetPools cachedPools = new TargetPools(new Topology(0, List.of(), Map.of()));

  public ReplicaPlacement(NodeRegistry registry, Supplier<RandomGenerator> randomSource) {
    this.registry = registry;
    this.randomSource = randomSource;
  }

  /** The IP addresses among the keys of the topology also locate clients. */
  private Map<InetAddress, FaultDomain> getClientDomains() {
    Map<String, String> locations = registry.getTopology();
    ClientDomains cached = clientDomains;
    if (cached.locations().equals(locations)) {
      return cached.domains();
    }
    Map<InetAddress, FaultDomain> domains = new HashMap<>();
    locations.forEach(
        (host, location) -> {
          InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
          if (address != null) {
            domains.put(address, FaultDomain.parseLocation(location));
          }
        });
    clientDomains = new ClientDomains(locations, domains);
    return domains;
  }

  private TargetPools getPools() {
    TargetPools pools = cachedPools;
    long version = registry.getMembershipVersion();
    if (pools.topology.version != version) {
      pools = new TargetPools(new Topology(version, registry.getNodes(), getClientDomains()));
      cachedPools = pools;
    }
    return pools;
  }

  /** Takes in the nodes' latest heartbeats. Call it several times per heartbeat interval. */
  public void refreshPools() {
    getPools().refreshPools();
  }

  /** Returns the spread that every block with several replicas should have. */
  public Spread getRequiredSpread() {
    return getPools().topology.spread;
  }

  public GroupSpread getGroupSpread() {
    return getPools().topology.groupSpread;
  }

  /** Returns whether the readable replicas of a block or a group lack a spread that is possible. */
  public boolean isMisplaced(BlockRecord block) {
    return block.isGroup()
        ? getGroupSpread().countExcess(block, block.selectReplicas(block::isReadable)) > 0
        : needsSecondRack(block, block.selectNodes(block::isReadable));
  }

  /**
   * Returns whether {@code holders} share one rack or zone although the block could span two. False
   * for a group.
   */
  public boolean needsSecondRack(BlockRecord block, List<StorageNode> holders) {
    return block.replication > 1
        && block.layout == null
        && !getRequiredSpread().isReachedBy(holders);
  }

  /**
   * Returns whether a live node with a usable storage type has no replica of {@code block}, nor of
   * any other internal block of its group.
   */
  public boolean hasSpareNode(BlockRecord block) {
    return hasNodeBesides(block.queryWholeBlock(() -> block.selectNodes(Replica::isPresent)));
  }

  /** Returns whether a live node with a usable storage type is not among {@code holders}. */
  public boolean hasNodeBesides(List<StorageNode> holders) {
    return getPools().topology.nodes.stream()
        .anyMatch(node -> node.getUsage().hasUsableStorage() && !holders.contains(node));
  }

  /** Returns a position for {@link NearestLocations}. It may predate the last membership change. */
  public long locateClient(InetAddress address) {
    Topology topology = cachedPools.topology;
    Host host = topology.spread == Spread.NONE ? null : topology.findHost(address);
    Rack rack = host == null ? null : host.rack();
    return NearestLocations.encodePosition(address.hashCode(), rack == null ? null : rack.domain());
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
      long[] chosenKeys,
      PlacementHints hints)
      throws RemoteError {
    TargetPools pools = getPools();
    List<StorageNode> targets = registry.findRegisteredNodes(chosenKeys);
    int totalCount = targets.size() + additionalCount;
    var selection =
        new TargetSelection(
            pools, randomSource.get(), targets, StorageTypeProto.DISK, blockSize, totalCount);
    Predicate<StorageNode> isExcluded = createFilter(excludedKeys);
    selection.setExclusions(isExcluded);
    for (String endpoint : hints.favoredNodes()) {
      selection.addFavoredTarget(pools.topology.findNodes(endpoint));
    }
    Host writer = pools.topology.findHost(clientAddress);
    selection.setWriter(hints.locality() == Locality.IGNORE ? null : writer);
    if (hints.locality() == Locality.AVOID_HOST) {
      selection.setExclusions(isExcluded.or(node -> node.getLocation().hasAddress(clientAddress)));
      selection.addTargets(totalCount, Suitability.OVERCOMMITTED);
      selection.setExclusions(isExcluded);
    }
    // A doubtful node would fail the whole write, although others can take it.
    if (isLastAttempt(pools, blockSize, excludedKeys)) {
      selection.addTargets(totalCount, Suitability.OVERCOMMITTED);
      totalCount = targets.isEmpty() ? totalCount : targets.size();
    }
    selection.addTargets(totalCount, Suitability.LAST_RESORT);
    if (targets.isEmpty()) {
      throw new RemoteError(
          ErrorType.IO,
          ("No storage node can take the block on DISK storage: blockSize=%d,"
                  + " liveNodeCount=%d, excludedNodeCount=%d")
              .formatted(blockSize, pools.topology.nodes.size(), excludedKeys.length));
    }
    return StorageNode.collectKeys(targets);
  }

  /** Implements {@code BlockService.chooseGroupTargets}. */
  public long[] chooseGroupTargets(
      StripeLayout layout,
      long blockSize,
      InetAddress clientAddress,
      long[] excludedKeys,
      PlacementHints hints)
      throws RemoteError {
    TargetPools pools = getPools();
    List<StorageNode> targets = new ArrayList<>();
    var selection =
        new GroupTargetSelection(
            pools, randomSource.get(), layout, targets, StorageTypeProto.DISK, blockSize);
    Predicate<StorageNode> isAllowed = createFilter(excludedKeys).negate();
    Predicate<StorageNode> isPreferred =
        hints.locality() == Locality.AVOID_HOST
            ? isAllowed.and(node -> !node.getLocation().hasAddress(clientAddress))
            : isAllowed;
    Iterator<String> favoredNodes = hints.favoredNodes().iterator();
    while (targets.size() < layout.getTotalUnits()) {
      StorageNode node = null;
      while (node == null && favoredNodes.hasNext()) {
        node = selection.findFavoredNode(pools.topology.findNodes(favoredNodes.next()), isAllowed);
      }
      node = node != null ? node : selection.drawSpreadNode(isPreferred);
      node = node != null ? node : selection.drawAnyNode(isAllowed);
      if (node == null) {
        break;
      }
      targets.add(node);
    }
    if (targets.size() < layout.dataUnits()) {
      throw new RemoteError(
          ErrorType.IO,
          ("Only %d storage nodes can take a block on DISK storage, and %s requires %d:"
                  + " blockSize=%d, liveNodeCount=%d, excludedNodeCount=%d")
              .formatted(
                  targets.size(),
                  layout.getPolicyName(),
                  layout.dataUnits(),
                  blockSize,
                  pools.topology.nodes.size(),
                  excludedKeys.length));
    }
    targets.forEach(node -> node.getScheduledBytes().addBytes(blockSize));
    // The first nodes are spread best. They get the internal blocks that a short group has too.
    Collections.rotate(targets, layout.dataUnits());
    return StorageNode.collectKeys(targets);
  }

  /**
   * Returns a responsive node for a copy of an internal block, and changes nothing.
   *
   * @param holders one node for each other internal block
   * @param requiresSpread whether a node in a rack that the group could not lose is refused
   */
  public @Nullable StorageNode drawGroupTarget(
      BlockRecord block,
      List<StorageNode> holders,
      boolean requiresSpread,
      Predicate<StorageNode> filter) {
    Predicate<StorageNode> isUsable = filter.and(StorageNode::isResponsive);
    for (StorageTypeProto type : List.of(StorageTypeProto.DISK, StorageTypeProto.ARCHIVE)) {
      var selection =
          new GroupTargetSelection(
              getPools(), randomSource.get(), block.getLayout(), holders, type, block.length);
      StorageNode node =
          requiresSpread ? selection.drawMoveTarget(isUsable) : selection.drawAnyNode(isUsable);
      if (node != null) {
        return node;
      }
    }
    return null;
  }

  private static Predicate<StorageNode> createFilter(long[] keys) {
    if (keys.length == 0) {
      return _ -> false;
    }
    long[] sortedKeys = keys.clone();
    Arrays.sort(sortedKeys);
    return node -> Arrays.binarySearch(sortedKeys, node.getKey()) >= 0;
  }

  /** Returns whether the writer has no retry left, and has failed on a stale or full node. */
  private boolean isLastAttempt(TargetPools pools, long blockSize, long[] excludedKeys) {
    return excludedKeys.length >= LAST_ATTEMPT_EXCLUDED_COUNT
        && Arrays.stream(excludedKeys)
            .mapToObj(registry::findNode)
            .anyMatch(
                node ->
                    node != null
                        && !pools
                            .classifyNode(node, StorageTypeProto.DISK, blockSize)
                            .isWithin(Suitability.OVERCOMMITTED));
  }

  /**
   * Appends targets to {@code holders} until there are {@code totalCount}. As the HOT policy does,
   * it uses ARCHIVE storage only if no DISK storage takes the copy.
   *
   * @param isAvoided selects nodes that are used only if there is no other
   */
  public void addCopyTargets(
      BlockRecord block,
      List<StorageNode> holders,
      int totalCount,
      Predicate<StorageNode> isExcluded,
      Predicate<StorageNode> isAvoided) {
    Predicate<StorageNode> isUnusable = isExcluded.or(node -> !node.isResponsive());
    for (Suitability limit : List.of(Suitability.OVERCOMMITTED, Suitability.LAST_RESORT)) {
      for (StorageTypeProto type : List.of(StorageTypeProto.DISK, StorageTypeProto.ARCHIVE)) {
        var selection =
            new TargetSelection(
                getPools(), randomSource.get(), holders, type, block.length, block.replication);
        for (Predicate<StorageNode> filter : List.of(isUnusable.or(isAvoided), isUnusable)) {
          selection.setExclusions(filter);
          selection.addTargets(totalCount, limit);
        }
      }
    }
  }
}
