package io.qjfs.blocks.policy;

import io.qjfs.blocks.node.FaultDomain.Spread;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.Topology.Host;
import io.qjfs.blocks.policy.Topology.Rack;
import io.qjfs.blocks.policy.Topology.RackRange;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;
import org.jspecify.annotations.Nullable;

/**
 * Adds the targets of one block to a list. The first is near the writer, the second in another zone
 * or rack, and the third in the rack of the second. A worse {@link Suitability} is accepted only if
 * no node has a better one, except that a busy node may provide the spread. Not thread-safe.
 */
final class TargetSelection implements Predicate<StorageNode> {
  /** Attempts at a preference that no pool represents. */
  private static final int PROBE_COUNT = 8;

  private final TargetPools pools;
  private final Topology topology;
  private final RandomGenerator random;
  private final List<StorageNode> chosen;
  private final StorageTypeProto type;
  private final long sizeBytes;
  private final int replication;
  private Predicate<StorageNode> isExcluded = _ -> false;
  private @Nullable Host writer;
  private Suitability limit = Suitability.PREFERRED;
  private final TargetPool preferredPool;
  private @Nullable TargetPool exactPool;

  /** Beyond {@code replication} nodes, only one that widens the spread is added. */
  TargetSelection(
      TargetPools pools,
      RandomGenerator random,
      List<StorageNode> chosen,
      StorageTypeProto type,
      long sizeBytes,
      int replication) {
    this.pools = pools;
    this.topology = pools.topology;
    this.random = random;
    this.chosen = chosen;
    this.type = type;
    this.sizeBytes = sizeBytes;
    this.replication = replication;
    preferredPool = pools.getPool(type, sizeBytes, Suitability.PREFERRED);
  }

  void setWriter(@Nullable Host writer) {
    this.writer = writer;
  }

  void setExclusions(Predicate<StorageNode> isExcluded) {
    this.isExcluded = isExcluded;
  }

  /** Returns whether the node can be the next target. A pool may be outdated. */
  @Override
  public boolean test(StorageNode node) {
    return pools.classifyNode(node, type, sizeBytes).isWithin(limit)
        && !chosen.contains(node)
        && !isExcluded.test(node);
  }

  /** Adds one of {@code candidates}, unless that would leave the block without its spread. */
  void addFavoredTarget(List<StorageNode> candidates) {
    limit = Suitability.BUSY;
    StorageNode node = chosen.size() < replication ? drawFromHost(candidates) : null;
    if (node == null) {
      return;
    }
    chosen.add(node);
    if (chosen.size() == replication && replication > 1 && !topology.spread.isReachedBy(chosen)) {
      chosen.removeLast();
    } else {
      node.getScheduledBytes().addBytes(sizeBytes);
    }
  }

  /** Adds nodes within {@code worstLimit} until there are {@code totalCount}, if any exist. */
  void addTargets(int totalCount, Suitability worstLimit) {
    exactPool = null;
    while (chosen.size() < totalCount) {
      StorageNode node = drawWithin(worstLimit);
      if (node == null && exactPool == null) {
        // The cached pools lack nodes that have just become usable, or that are nearly full.
        exactPool = pools.buildPool(type, sizeBytes, worstLimit);
        node = drawWithin(worstLimit);
      }
      if (node == null) {
        return;
      }
      chosen.add(node);
      node.getScheduledBytes().addBytes(sizeBytes);
    }
  }

  private @Nullable StorageNode drawWithin(Suitability worstLimit) {
    StorageNode node = null;
    for (int level = 0; node == null && level <= worstLimit.ordinal(); level++) {
      limit = Suitability.VALUES.get(level);
      node = chosen.isEmpty() ? drawNearWriter() : drawByTopology();
      if (node == null && chosen.size() < replication) {
        node = getPool().drawAny(this, random);
      }
    }
    return node;
  }

  private TargetPool getPool() {
    if (exactPool != null) {
      return exactPool;
    }
    return limit == Suitability.PREFERRED ? preferredPool : pools.getPool(type, sizeBytes, limit);
  }

  private @Nullable StorageNode drawNearWriter() {
    if (writer == null) {
      return null;
    }
    StorageNode node = drawFromHost(writer.nodes());
    Rack rack = writer.rack();
    if (node == null && rack != null) {
      node = getPool().drawInside(rack.rackRange(), this, random);
      if (node == null) {
        node = getPool().drawInside(rack.zoneRange(), this, random);
      }
    }
    return node;
  }

  /** Examines all of a few nodes, and a sample of the thousands that a simulator has on a host. */
  private @Nullable StorageNode drawFromHost(List<StorageNode> nodes) {
    int count = nodes.size();
    for (int probe = 0; probe < Math.min(count, PROBE_COUNT); probe++) {
      StorageNode node = nodes.get(random.nextInt(count));
      if (test(node)) {
        return node;
      }
    }
    return count > 1 && count <= PROBE_COUNT
        ? new TargetPool(List.of(nodes), this).drawAny(this, random)
        : null;
  }

  private @Nullable StorageNode drawByTopology() {
    Rack lastRack = topology.findRack(chosen.getLast());
    if (topology.spread == Spread.NONE || lastRack == null) {
      return null;
    }
    Spread spread = topology.computeSpread(chosen);
    if (topology.spread == Spread.ZONES && spread != Spread.ZONES) {
      StorageNode node = drawOutside(lastRack.zoneRange());
      if (node != null) {
        return node;
      }
    }
    if (spread == Spread.NONE) {
      return drawOutside(lastRack.rackRange());
    }
    if (chosen.size() >= replication) {
      return null;
    }
    return chosen.size() == 2
        ? getPool().drawInside(lastRack.rackRange(), this, random)
        : drawFromSparseRack();
  }

  private @Nullable StorageNode drawOutside(RackRange racks) {
    StorageNode node = getPool().drawOutside(racks, this, random);
    if (node == null && limit == Suitability.PREFERRED) {
      limit = Suitability.BUSY;
      node = getPool().drawOutside(racks, this, random);
      limit = Suitability.PREFERRED;
    }
    return node;
  }

  /** Keeps a rack near its share of the replicas, with the limit of HDFS. */
  private @Nullable StorageNode drawFromSparseRack() {
    int maxCountPerRack = (replication - 1) / topology.nodesByRack.size() + 2;
    return getPool().drawAny(node -> test(node) && countInRack(node) < maxCountPerRack, random);
  }

  private long countInRack(StorageNode node) {
    return chosen.stream().filter(other -> other.getDomain().equals(node.getDomain())).count();
  }
}
