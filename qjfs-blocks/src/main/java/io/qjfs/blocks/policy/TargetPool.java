package io.qjfs.blocks.policy;

import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.Topology.RackRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that passed a filter at one time, ordered by rack. It draws uniformly from a rack, a
 * zone or the rest in constant time, however many nodes have failed that filter. Immutable.
 */
final class TargetPool {
  private static final int PROBE_COUNT = 8;

  private final StorageNode[] nodes;

  /** The index of each rack's first node, followed by the node count. */
  private final int[] rackStarts;

  TargetPool(List<List<StorageNode>> nodesByRack, Predicate<StorageNode> filter) {
    List<StorageNode> members = new ArrayList<>();
    rackStarts = new int[nodesByRack.size() + 1];
    for (int rackIndex = 0; rackIndex < nodesByRack.size(); rackIndex++) {
      for (StorageNode node : nodesByRack.get(rackIndex)) {
        if (filter.test(node)) {
          members.add(node);
        }
      }
      rackStarts[rackIndex + 1] = members.size();
    }
    nodes = members.toArray(StorageNode[]::new);
  }

  @Nullable StorageNode drawAny(Predicate<StorageNode> filter, RandomGenerator random) {
    return drawNode(nodes.length, offset -> offset, filter, random);
  }

  @Nullable StorageNode drawInside(
      RackRange racks, Predicate<StorageNode> filter, RandomGenerator random) {
    int start = rackStarts[racks.start()];
    return drawNode(rackStarts[racks.end()] - start, offset -> start + offset, filter, random);
  }

  @Nullable StorageNode drawOutside(
      RackRange racks, Predicate<StorageNode> filter, RandomGenerator random) {
    int start = rackStarts[racks.end()];
    return drawNode(
        nodes.length - start + rackStarts[racks.start()], offset -> start + offset, filter, random);
  }

  /** {@code ranges} are disjoint and ascending. */
  @Nullable StorageNode drawOutsideAll(
      List<RackRange> ranges, Predicate<StorageNode> filter, RandomGenerator random) {
    int count = nodes.length;
    for (RackRange range : ranges) {
      count -= rackStarts[range.end()] - rackStarts[range.start()];
    }
    return drawNode(count, offset -> skipRanges(offset, ranges), filter, random);
  }

  private int skipRanges(int offset, List<RackRange> ranges) {
    int index = offset;
    for (RackRange range : ranges) {
      int start = rackStarts[range.start()];
      index += index >= start ? rackStarts[range.end()] - start : 0;
    }
    return index;
  }

  /** Draws from {@code count} nodes, whose {@code indexes} wrap around the end of the array. */
  private @Nullable StorageNode drawNode(
      int count, IntUnaryOperator indexes, Predicate<StorageNode> filter, RandomGenerator random) {
    for (int probe = Math.min(count, PROBE_COUNT); probe > 0; probe--) {
      StorageNode node = getNode(indexes.applyAsInt(random.nextInt(count)));
      if (filter.test(node)) {
        return node;
      }
    }
    // Reservoir sampling. The first match would favor the node after a run of rejected ones.
    StorageNode choice = null;
    int matchCount = 0;
    for (int offset = 0; offset < count; offset++) {
      StorageNode node = getNode(indexes.applyAsInt(offset));
      if (filter.test(node) && random.nextInt(++matchCount) == 0) {
        choice = node;
      }
    }
    return choice;
  }

  private StorageNode getNode(int index) {
    return nodes[index < nodes.length ? index : index - nodes.length];
  }
}
