package io.qjfs.blocks.policy;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.Topology.Rack;
import io.qjfs.blocks.policy.Topology.RackRange;
import io.qjfs.common.StripeLayout;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How many internal blocks of a group may share a zone, a rack or a node, in one topology. A group
 * survives the loss of a domain that has no more of them than it has parity blocks. That limit
 * applies only if the nodes in service allow it. Immutable.
 */
public final class GroupSpread {
  /** The domains of one kind. */
  static final class Level {
    private final int[] domainsByNodeIndex;

    /** By number of internal blocks, the lowest possible maximum of any domain. */
    private final int[] evenLimits = new int[StripeLayout.MAX_TOTAL_UNITS + 1];

    /** {@code domainsByNodeIndex} has numbers below its length. */
    private Level(int[] domainsByNodeIndex, List<StorageNode> nodes) {
      this.domainsByNodeIndex = domainsByNodeIndex;
      int[] sizes = new int[domainsByNodeIndex.length];
      nodes.forEach(node -> sizes[domainsByNodeIndex[node.getIndex()]]++);
      Arrays.fill(evenLimits, StripeLayout.MAX_TOTAL_UNITS);
      for (int limit = StripeLayout.MAX_TOTAL_UNITS; limit > 0; limit--) {
        int capacity = 0;
        for (int size : sizes) {
          capacity += Math.min(size, limit);
        }
        Arrays.fill(evenLimits, 0, Math.min(capacity + 1, evenLimits.length), limit);
      }
    }

    int getEvenLimit(int unitCount) {
      return evenLimits[unitCount];
    }

    /** A node that has registered later is a domain of its own. */
    private int getDomain(int nodeIndex) {
      return nodeIndex < domainsByNodeIndex.length ? domainsByNodeIndex[nodeIndex] : nodeIndex;
    }

    int countNeighbors(List<StorageNode> nodes, StorageNode node) {
      int domain = getDomain(node.getIndex());
      int count = 0;
      for (int i = 0; i < nodes.size(); i++) {
        count += getDomain(nodes.get(i).getIndex()) == domain ? 1 : 0;
      }
      return count;
    }

    private boolean allowsMove(
        StripeLayout layout, List<StorageNode> others, StorageNode source, StorageNode target) {
      return evenLimits[others.size() + 1] > layout.parityUnits()
          || countNeighbors(others, target) < layout.parityUnits()
          || countNeighbors(others, source) >= layout.parityUnits();
    }

    /** Counts in 16 buckets of 4 bits, which is exact for as many domains. */
    private boolean mayExceedLimit(int[] nodeIndexes, int unitCount, int limit) {
      if (evenLimits[unitCount] > limit) {
        return false;
      }
      long counts = 0;
      long maxCount = 0;
      for (int i = 0; i < unitCount; i++) {
        int shift = getDomain(nodeIndexes[i]) << 2;
        maxCount = Math.max(maxCount, (counts >>> shift & 15) + 1);
        counts += 1L << shift;
      }
      return maxCount > limit;
    }

    /** Returns the number of {@code domains} above {@code limit} in each, if it can be kept. */
    private int countExcess(int[] domains, int domainCount, int unitCount, int limit) {
      int excessCount = 0;
      for (int i = limit; i < domainCount && evenLimits[unitCount] <= limit; i++) {
        int earlierCount = 0;
        for (int j = 0; j < i; j++) {
          earlierCount += domains[j] == domains[i] ? 1 : 0;
        }
        excessCount += domains[i] >= 0 && earlierCount >= limit ? 1 : 0;
      }
      return excessCount;
    }
  }

  private static final int[] DISTINCT_INDEXES =
      IntStream.range(0, StripeLayout.MAX_TOTAL_UNITS).toArray();
  private static final int NO_HOLDER = -1;
  private static final int SEVERAL_DOMAINS = -2;

  final Level zones;
  final Level racks;
  private final Level machines;

  GroupSpread(@Nullable Rack[] racksByNodeIndex, List<StorageNode> nodes) {
    zones = new Level(numberDomains(racksByNodeIndex, Rack::zoneRange), nodes);
    racks = new Level(numberDomains(racksByNodeIndex, Rack::rackRange), nodes);
    machines = new Level(IntStream.range(0, racksByNodeIndex.length).toArray(), nodes);
  }

  private static int[] numberDomains(
      @Nullable Rack[] racksByNodeIndex, Function<Rack, RackRange> domain) {
    Map<RackRange, Integer> numbers = new HashMap<>();
    return Arrays.stream(racksByNodeIndex)
        .mapToInt(
            rack ->
                rack == null ? 0 : numbers.computeIfAbsent(domain.apply(rack), _ -> numbers.size()))
        .toArray();
  }

  /**
   * Returns how many internal blocks must move until the loss of no domain is too much for the
   * group, counted for each kind of domain. A block with replicas in two domains is in neither.
   *
   * @param nodeIndexes the node of each of {@code replicaCount} replicas
   * @param unitIndexes identifies the internal block of each replica
   */
  public int countExcess(
      StripeLayout layout, int unitCount, int[] nodeIndexes, int[] unitIndexes, int replicaCount) {
    int[] domains = new int[layout.getTotalUnits()];
    int excessCount = 0;
    for (Level level : List.of(zones, racks, machines)) {
      Arrays.fill(domains, NO_HOLDER);
      for (int i = 0; i < replicaCount; i++) {
        int domain = level.getDomain(nodeIndexes[i]);
        int known = domains[unitIndexes[i]];
        domains[unitIndexes[i]] = known == NO_HOLDER || known == domain ? domain : SEVERAL_DOMAINS;
      }
      excessCount +=
          level.countExcess(
              domains, domains.length, unitCount, level == machines ? 1 : layout.parityUnits());
    }
    return excessCount;
  }

  /** Like {@link #countExcess} for one replica of each internal block, but several times faster. */
  public boolean hasExcess(StripeLayout layout, int unitCount, int[] nodeIndexes) {
    int limit = layout.parityUnits();
    return machines.countExcess(nodeIndexes, unitCount, unitCount, 1) > 0
        || ((zones.mayExceedLimit(nodeIndexes, unitCount, limit)
                || racks.mayExceedLimit(nodeIndexes, unitCount, limit))
            && countExcess(layout, unitCount, nodeIndexes, DISTINCT_INDEXES, unitCount) > 0);
  }

  /**
   * Returns whether moving an internal block from {@code source} to {@code target} adds no excess.
   *
   * @param others the holders of the group's other internal blocks
   */
  public boolean allowsMove(
      StripeLayout layout, List<StorageNode> others, StorageNode source, StorageNode target) {
    return zones.allowsMove(layout, others, source, target)
        && racks.allowsMove(layout, others, source, target);
  }

  /** Like the other {@code countExcess}, for some replicas of a whole {@code group}. */
  public int countExcess(BlockRecord group, List<Replica> replicas) {
    return countExcess(
        group.getLayout(),
        group.replication,
        replicas.stream().mapToInt(replica -> replica.node.getIndex()).toArray(),
        replicas.stream().mapToInt(replica -> replica.index).toArray(),
        replicas.size());
  }
}
