package io.qjfs.blocks.balance;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.node.FaultDomain;
import io.qjfs.blocks.node.FaultDomain.Spread;
import io.qjfs.blocks.node.NodeUsage;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.DeletionPolicy;
import io.qjfs.blocks.policy.GroupSpread;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * The nodes to which the balancer may move the replicas of one source, weighted by how likely it
 * chooses each. {@code getBlocks} does not name them. Immutable.
 */
final class LikelyTargets {
  private record Target(StorageNode node, long key, FaultDomain domain, double weight) {}

  private final StorageNode source;
  private final List<Target> targets = new ArrayList<>();

  /** {@code nodes} are the live nodes in service. */
  LikelyTargets(StorageNode source, List<StorageNode> nodes) {
    this.source = source;
    double[] deficits = new double[nodes.size()];
    // The balancer's policies "datanode" and "blockpool".
    addDeficits(nodes, usage -> usage.capacityBytes() - usage.remainingBytes(), deficits);
    addDeficits(nodes, NodeUsage::blockPoolUsedBytes, deficits);
    double totalDeficit = 0;
    double rackDeficit = 0;
    for (int i = 0; i < deficits.length; i++) {
      totalDeficit += deficits[i];
      rackDeficit += sharesRack(nodes.get(i)) ? deficits[i] : 0;
    }
    for (int i = 0; i < deficits.length; i++) {
      StorageNode node = nodes.get(i);
      if (deficits[i] >= 1 && !node.equals(source)) {
        // The balancer pairs nodes within a rack first, so those get half of the weight.
        double weight =
            deficits[i] / totalDeficit + (sharesRack(node) ? deficits[i] / rackDeficit : 0);
        targets.add(new Target(node, node.getKey(), node.getDomain(), weight));
      }
    }
  }

  private boolean sharesRack(StorageNode node) {
    return !node.equals(source) && node.getDomain().equals(source.getDomain());
  }

  /** Adds the bytes that each node lacks to the average utilization. */
  private static void addDeficits(
      List<StorageNode> nodes, ToLongFunction<NodeUsage> usedBytes, double[] deficits) {
    List<NodeUsage> usages = nodes.stream().map(StorageNode::getUsage).toList();
    double totalUsedBytes = usages.stream().mapToDouble(usedBytes::applyAsLong).sum();
    double totalFreeBytes = usages.stream().mapToDouble(NodeUsage::remainingBytes).sum();
    double utilization = totalUsedBytes / Math.max(1, totalUsedBytes + totalFreeBytes);
    for (int i = 0; i < deficits.length; i++) {
      long nodeBytes = usedBytes.applyAsLong(usages.get(i));
      deficits[i] +=
          Math.max(0, utilization * (nodeBytes + usages.get(i).remainingBytes()) - nodeBytes);
    }
  }

  /**
   * Returns the probability that {@link DeletionPolicy} deletes the source's replica after a move.
   * It does if the target also ranks higher, and the block keeps its zones or racks.
   *
   * @param others the block's other holders, which all rank higher than the source
   */
  double estimateSuccess(long blockId, List<StorageNode> others) {
    long sourceRank = DeletionPolicy.computeRank(blockId, source.getKey());
    long[] otherKeys = StorageNode.collectKeys(others);
    Spread othersSpread = FaultDomain.computeSpread(others);
    FaultDomain first = others.isEmpty() ? null : others.getFirst().getDomain();
    Spread sourceSpread = first == null ? Spread.NONE : first.computeSpreadTo(source.getDomain());
    Spread requiredSpread = sourceSpread.compareTo(othersSpread) > 0 ? sourceSpread : Spread.NONE;
    double possibleWeight = 0;
    double successWeight = 0;
    for (Target target : targets) {
      Spread spread =
          first == null || requiredSpread == Spread.NONE
              ? requiredSpread
              : first.computeSpreadTo(target.domain());
      // The balancer itself keeps two racks, but it knows no zones.
      boolean losesRack =
          requiredSpread != Spread.NONE && spread == Spread.NONE && othersSpread == Spread.NONE;
      if (losesRack || containsKey(otherKeys, target.key())) {
        continue;
      }
      possibleWeight += target.weight();
      if (spread.compareTo(requiredSpread) >= 0
          && DeletionPolicy.computeRank(blockId, target.key()) > sourceRank) {
        successWeight += target.weight();
      }
    }
    return successWeight == 0 ? 0 : successWeight / possibleWeight;
  }

  /**
   * The same for an internal block of a group.
   *
   * @param others the holders of the other internal blocks
   */
  double estimateSuccess(BlockRecord block, List<StorageNode> others, GroupSpread spread) {
    long sourceRank = DeletionPolicy.computeRank(block.blockId, source.getKey());
    Set<FaultDomain> otherRacks =
        others.stream().map(StorageNode::getDomain).collect(Collectors.toSet());
    boolean isAloneInRack = !otherRacks.contains(source.getDomain());
    double possibleWeight = 0;
    double successWeight = 0;
    for (Target target : targets) {
      // The balancer itself keeps the number of racks, and one internal block per node.
      if (otherRacks.contains(target.domain())
          && (isAloneInRack || others.contains(target.node()))) {
        continue;
      }
      possibleWeight += target.weight();
      if (DeletionPolicy.computeRank(block.blockId, target.key()) > sourceRank
          && spread.allowsMove(block.getLayout(), others, source, target.node())) {
        successWeight += target.weight();
      }
    }
    return successWeight == 0 ? 0 : successWeight / possibleWeight;
  }

  private static boolean containsKey(long[] keys, long key) {
    for (long each : keys) {
      if (each == key) {
        return true;
      }
    }
    return false;
  }
}
