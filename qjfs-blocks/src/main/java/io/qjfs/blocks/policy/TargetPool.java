package io.qjfs.blocks.policy;

import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.Topology.RackRange;
import java.util.ArrayList;
import java.util.List;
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
    return drawNode(0, nodes.length, filter, random);
  }

  @Nullable StorageNode drawInside(
      RackRange racks, Predicate<StorageNode> filter, RandomGenerator random) {
    int start = rackStarts[racks.start()];
    return drawNode(start, rackStarts[racks.end()] - start, filter, random);
  }

  @Nullable StorageNode drawOutside(
      RackRange racks, Predicate<StorageNode> filter, RandomGenerator random) {
    int start = rackStarts[racks.end()];
    return drawNode(start, nodes.length - start + rackStarts[racks.start()], filter, random);
  }

  /** Draws from {@code count} nodes, which wrap around the end of the array. */
  private @Nullable StorageNode drawNode(
      int start, int count, Predicate<StorageNode> filter, RandomGenerator random) {
    for (int probe = Math.min(count, PROBE_COUNT); probe > 0; probe--) {
      StorageNode node = getNode(start + random.nextInt(count));
      if (filter.test(node)) {
        return node;
      }
    }
    // Reservoir sampling. The first match would favor the node after a run of rejected ones.
    StorageNode choice = null;
    int matchCount = 0;
    for (int offset = 0; offset < count; offset++) {
      StorageNode node = getNode(start + offset);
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
