package io.qjfs.blocks.repair;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.GroupIndexes;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.DeletionPolicy;
import io.qjfs.blocks.policy.ExclusionTable;
import io.qjfs.blocks.policy.ReplicaExclusion.Reason;
import io.qjfs.blocks.policy.ReplicaPlacement;
import io.qjfs.blocks.wire.InternalIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which internal blocks of a complete group are reconstructed or copied, and to which
 * nodes. Each method takes the record of the whole group, and leaves it so. Not thread-safe.
 */
final class GroupRepairs {
  /** A copy of the internal block {@code index} on {@code node}. */
  record Target(int index, StorageNode node) {}

  private final ReplicaPlacement placement;
  private final ExclusionTable exclusions;
  private final DeletionPolicy deletionPolicy;
  private final PendingTransfers transfers;

  GroupRepairs(
      ReplicaPlacement placement,
      ExclusionTable exclusions,
      DeletionPolicy deletionPolicy,
      PendingTransfers transfers) {
    this.placement = placement;
    this.exclusions = exclusions;
    this.deletionPolicy = deletionPolicy;
    this.transfers = transfers;
  }

  /** Returns the internal blocks without a readable replica, if the others suffice for them. */
  static int findLostIndexes(BlockRecord group) {
    return group.countUnits(each -> group.isReadable(each) && each.node.isResponsive())
            < group.getMinUnitCount()
        ? 0
        : group.getIndexMask() & ~group.matchIndexes(group::isReadable);
  }

  /**
   * Returns the internal blocks whose readable replicas are all about to leave. A node in
   * maintenance counts while those in service suffice to read the group.
   */
  int findLeavingIndexes(BlockRecord group) {
    int stayingMask = group.matchIndexes(each -> deletionPolicy.isCountedInService(group, each));
    int decommissioningMask =
        group.matchIndexes(each -> !each.node.isInService() && !each.node.hasMaintenanceRule());
    if (Integer.bitCount(stayingMask) >= group.getMinUnitCount() && decommissioningMask == 0) {
      stayingMask = group.matchIndexes(each -> deletionPolicy.isCounted(group, each));
    }
    return group.matchIndexes(group::isReadable) & ~stayingMask;
  }

  /** Returns the copies and reconstructions that are under way. */
  List<Target> findPendingTargets(BlockRecord group) {
    List<Target> targets = new ArrayList<>();
    for (int index : GroupIndexes.toArray(group.getIndexMask())) {
      group.selectInternalBlock(index);
      transfers.findTargets(group).forEach(node -> targets.add(new Target(index, node)));
    }
    group.selectWholeBlock();
    return targets;
  }

  /** Returns one replica of each readable internal block, those on responsive nodes first. */
  static List<Replica> selectSources(BlockRecord group) {
    int mask = group.getIndexMask();
    Set<Integer> indexes = new HashSet<>();
    return group.selectReplicas(group::isReadable).stream()
        .sorted(Comparator.comparing(replica -> !replica.node.isResponsive()))
        .filter(replica -> GroupIndexes.contains(mask, replica.index) && indexes.add(replica.index))
        .toList();
  }

  /**
   * Returns the targets of a reconstruction. A DataNode assigns the lowest indexes that it gets no
   * source for, so a group has one reconstruction at a time.
   */
  List<Target> chooseReconstructionTargets(BlockRecord group) {
    int lostMask = findLostIndexes(group);
    List<Target> pending = findPendingTargets(group);
    List<Target> targets = new ArrayList<>();
    if (pending.stream().anyMatch(target -> GroupIndexes.contains(lostMask, target.index()))) {
      return targets;
    }
    for (int index : GroupIndexes.toArray(lostMask)) {
      StorageNode node = drawTarget(group, index, pending, false, _ -> true);
      if (node == null) {
        break;
      }
      targets.add(new Target(index, node));
      pending.add(targets.getLast());
    }
    return targets;
  }

  /** Returns null unless the internal block needs a copy, or its move improves the spread. */
  @Nullable StorageNode chooseCopyTarget(BlockRecord group, int index) {
    List<Target> pending = findPendingTargets(group);
    if (GroupIndexes.contains(findLeavingIndexes(group), index)) {
      return pending.stream().anyMatch(target -> target.index() == index)
          ? null
          : drawTarget(group, index, pending, false, _ -> true);
    }
    Target move = pending.isEmpty() ? findMove(group, 1 << index) : null;
    return move == null ? null : move.node();
  }

  /**
   * Returns a copy that improves the spread, for one of the internal blocks in {@code mask}.
   *
   * <p>{@link DeletionPolicy} keeps the highest-ranked replica, so only a copy with a higher rank
   * replaces one. Without such a node, the group keeps two replicas of an internal block.
   */
  @Nullable Target findMove(BlockRecord group, int mask) {
    List<Target> finalHolders = selectFinalHolders(group);
    if (countExcess(group, finalHolders) == 0) {
      return null;
    }
    List<Target> holders = selectCountedHolders(group);
    for (boolean mustOutrank : List.of(true, false)) {
      List<Target> current = mustOutrank ? finalHolders : holders;
      int excessCount = countExcess(group, current);
      for (Target holder : finalHolders) {
        int index = holder.index();
        List<Target> next = new ArrayList<>(current);
        next.removeIf(other -> other.index() == index);
        if (!GroupIndexes.contains(mask, index) || countExcess(group, next) == excessCount) {
          continue;
        }
        long minRank = mustOutrank ? computeRank(group, holder) : Long.MIN_VALUE;
        StorageNode node =
            drawTarget(
                group,
                index,
                List.of(),
                true,
                each -> computeRank(group, new Target(index, each)) > minRank);
        if (node != null) {
          next.add(new Target(index, node));
          if (countExcess(group, next) < excessCount) {
            return next.getLast();
          }
        }
      }
    }
    return null;
  }

  private List<Target> selectCountedHolders(BlockRecord group) {
    int mask = group.getIndexMask();
    return group.getReplicas().stream()
        .filter(
            each ->
                GroupIndexes.contains(mask, each.index) && deletionPolicy.isCounted(group, each))
        .filter(each -> each.node.isInService() || each.node.hasMaintenanceRule())
        .map(each -> new Target(each.index, each.node))
        .toList();
  }

  /** Returns the replica of each internal block that remains when the excess is deleted. */
  private List<Target> selectFinalHolders(BlockRecord group) {
    Comparator<Target> precedence =
        Comparator.<Target, Boolean>comparing(holder -> holder.node().isInService())
            .thenComparingLong(holder -> computeRank(group, holder));
    Map<Integer, Target> holders = new TreeMap<>();
    selectCountedHolders(group)
        .forEach(holder -> holders.merge(holder.index(), holder, BinaryOperator.maxBy(precedence)));
    return List.copyOf(holders.values());
  }

  private static long computeRank(BlockRecord group, Target holder) {
    long groupId = InternalIds.getRowId(group.blockId);
    return DeletionPolicy.computeRank(
        InternalIds.composeInternalId(groupId, holder.index()), holder.node().getKey());
  }

  private int countExcess(BlockRecord group, List<Target> holders) {
    return placement
        .getGroupSpread()
        .countExcess(
            group.getLayout(),
            group.replication,
            holders.stream().mapToInt(holder -> holder.node().getIndex()).toArray(),
            holders.stream().mapToInt(Target::index).toArray(),
            holders.size());
  }

  /**
   * Returns the nodes that take no further internal block. One with only an excess or invalid
   * replica does, because that replica may stay until the group is repaired.
   */
  List<StorageNode> selectOccupiedNodes(BlockRecord group) {
    Map<Integer, StorageNode> nodes = new TreeMap<>();
    selectSources(group).forEach(source -> nodes.put(source.index, source.node));
    selectFinalHolders(group).forEach(holder -> nodes.put(holder.index(), holder.node()));
    return List.copyOf(nodes.values());
  }

  private @Nullable StorageNode drawTarget(
      BlockRecord group,
      int index,
      List<Target> pending,
      boolean requiresSpread,
      Predicate<StorageNode> filter) {
    List<StorageNode> otherHolders =
        Stream.concat(selectFinalHolders(group).stream(), pending.stream())
            .filter(holder -> holder.index() != index)
            .map(Target::node)
            .toList();
    List<StorageNode> usedNodes = selectOccupiedNodes(group);
    group.selectInternalBlock(index);
    Predicate<StorageNode> isUsable =
        filter.and(
            node ->
                !usedNodes.contains(node)
                    && group.findReplica(node) == null
                    && !exclusions.isExcluded(Reason.DELETION, group, node)
                    && !exclusions.isExcluded(Reason.CORRUPT, group, node));
    // If a recent deletion was sent twice, the second command would delete the new replica.
    StorageNode target =
        placement.drawGroupTarget(
            group,
            otherHolders,
            requiresSpread,
            isUsable.and(node -> !deletionPolicy.hasRecentDeletion(group, node)));
    if (target == null) {
      target = placement.drawGroupTarget(group, otherHolders, requiresSpread, isUsable);
    }
    group.selectWholeBlock();
    return target;
  }
}
