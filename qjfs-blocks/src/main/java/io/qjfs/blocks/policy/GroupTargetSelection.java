package io.qjfs.blocks.policy;

import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.Topology.Rack;
import io.qjfs.blocks.policy.Topology.RackRange;
import io.qjfs.common.StripeLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;
import org.jspecify.annotations.Nullable;

/**
 * Draws further nodes for the internal blocks of one group. It spreads them evenly over zones and
 * racks, and gives up the spread before it takes a stale node. Not thread-safe.
 */
final class GroupTargetSelection {
  /** The most internal blocks that a zone and a rack may have with the next node. */
  private record Limits(int zoneLimit, int rackLimit, Suitability suitability) {}

  private final TargetPools pools;
  private final GroupSpread spread;
  private final RandomGenerator random;
  private final StripeLayout layout;
  private final List<StorageNode> chosen;
  private final StorageTypeProto type;
  private final long sizeBytes;

  /** {@code chosen} has one node for each internal block that stays where it is. */
  GroupTargetSelection(
      TargetPools pools,
      RandomGenerator random,
      StripeLayout layout,
      List<StorageNode> chosen,
      StorageTypeProto type,
      long sizeBytes) {
    this.pools = pools;
    spread = pools.topology.groupSpread;
    this.random = random;
    this.layout = layout;
    this.chosen = chosen;
    this.type = type;
    this.sizeBytes = sizeBytes;
  }

  /** Returns one of {@code candidates}, unless the group could not lose its zone or rack. */
  @Nullable StorageNode findFavoredNode(
      List<StorageNode> candidates, Predicate<StorageNode> filter) {
    var limits =
        new Limits(getSafeLimit(spread.zones), getSafeLimit(spread.racks), Suitability.BUSY);
    return candidates.stream()
        .filter(createFilter(Suitability.BUSY, filter))
        .filter(node -> findFullRange(node, limits) == null)
        .findFirst()
        .orElse(null);
  }

  /** Returns a node with which the group survives the loss of a rack, if the topology allows. */
  @Nullable StorageNode drawSpreadNode(Predicate<StorageNode> filter) {
    int evenZoneLimit = getEvenLimit(spread.zones);
    int evenRackLimit = getEvenLimit(spread.racks);
    int safeZoneLimit = getSafeLimit(spread.zones);
    int safeRackLimit = getSafeLimit(spread.racks);
    return drawFirst(
        filter,
        new Limits(evenZoneLimit, evenRackLimit, Suitability.PREFERRED),
        new Limits(safeZoneLimit, evenRackLimit, Suitability.PREFERRED),
        new Limits(safeZoneLimit, safeRackLimit, Suitability.PREFERRED),
        new Limits(safeZoneLimit, safeRackLimit, Suitability.OVERCOMMITTED),
        new Limits(Integer.MAX_VALUE, safeRackLimit, Suitability.OVERCOMMITTED));
  }

  /** Like {@link #drawSpreadNode}, but also accepts a nearly full node. */
  @Nullable StorageNode drawMoveTarget(Predicate<StorageNode> filter) {
    int zoneLimit = getSafeLimit(spread.zones);
    int rackLimit = getSafeLimit(spread.racks);
    return drawFirst(
        filter,
        new Limits(
            getEvenLimit(spread.zones), getEvenLimit(spread.racks), Suitability.OVERCOMMITTED),
        new Limits(zoneLimit, rackLimit, Suitability.OVERCOMMITTED),
        new Limits(zoneLimit, rackLimit, Suitability.LAST_RESORT),
        new Limits(Integer.MAX_VALUE, rackLimit, Suitability.LAST_RESORT));
  }

  /** Returns null only if no node with room for the block passes {@code filter}. */
  @Nullable StorageNode drawAnyNode(Predicate<StorageNode> filter) {
    StorageNode node = drawSpreadNode(filter);
    for (int level = Suitability.OVERCOMMITTED.ordinal();
        node == null && level <= Suitability.LAST_RESORT.ordinal();
        level++) {
      Suitability suitability = Suitability.VALUES.get(level);
      // The cached pools lack nodes that have just become usable, or that are nearly full.
      TargetPool pool =
          suitability == Suitability.LAST_RESORT
              ? pools.buildPool(type, sizeBytes, suitability)
              : pools.getPool(type, sizeBytes, suitability);
      for (int limit = 1; node == null && limit <= layout.getTotalUnits(); limit++) {
        node = drawNode(pool, new Limits(Integer.MAX_VALUE, limit, suitability), filter);
      }
    }
    return node;
  }

  private int getEvenLimit(GroupSpread.Level level) {
    return level.getEvenLimit(Math.min(chosen.size() + 1, StripeLayout.MAX_TOTAL_UNITS));
  }

  private int getSafeLimit(GroupSpread.Level level) {
    return Math.max(layout.parityUnits(), level.getEvenLimit(layout.getTotalUnits()));
  }

  private @Nullable StorageNode drawFirst(Predicate<StorageNode> filter, Limits... attempts) {
    StorageNode node = null;
    for (int i = 0; node == null && i < attempts.length; i++) {
      node =
          drawNode(pools.getPool(type, sizeBytes, attempts[i].suitability()), attempts[i], filter);
    }
    return node;
  }

  private @Nullable StorageNode drawNode(
      TargetPool pool, Limits limits, Predicate<StorageNode> filter) {
    List<RackRange> fullRanges = new ArrayList<>();
    for (StorageNode node : chosen) {
      RackRange range = findFullRange(node, limits);
      if (range != null && !fullRanges.contains(range)) {
        fullRanges.add(range);
      }
    }
    fullRanges.sort(Comparator.comparingInt(RackRange::start));
    return pool.drawOutsideAll(fullRanges, createFilter(limits.suitability(), filter), random);
  }

  private Predicate<StorageNode> createFilter(Suitability limit, Predicate<StorageNode> filter) {
    return node ->
        !chosen.contains(node)
            && pools.classifyNode(node, type, sizeBytes).isWithin(limit)
            && filter.test(node);
  }

  /** Returns the node's zone or else its rack, if that has reached its limit. */
  private @Nullable RackRange findFullRange(StorageNode node, Limits limits) {
    Rack rack = pools.topology.findRack(node);
    if (rack == null) {
      return null;
    }
    if (spread.zones.countNeighbors(chosen, node) >= limits.zoneLimit()) {
      return rack.zoneRange();
    }
    return spread.racks.countNeighbors(chosen, node) >= limits.rackLimit()
        ? rack.rackRange()
        : null;
  }
}
