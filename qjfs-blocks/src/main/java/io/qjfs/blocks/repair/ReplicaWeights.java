package io.qjfs.blocks.repair;

import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.node.FaultDomain.Spread;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.DeletionPolicy;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * The state of the storage nodes at one time, by replica code, so that a scan can judge a row
 * without decoding it. The sum of a row's weights has its counts, and their union has its flags and
 * domains. Immutable.
 *
 * <pre>
 * bits  0-23  four counts of 6 bits
 * bits 24-35  flags
 * bits 36-63  the number of the node's zone or rack, and its complement
 * </pre>
 */
final class ReplicaWeights {
  static final int MAX_REPLICA_COUNT = 63;

  // The shifts of the counts.
  static final int PRESENT = 0;
  static final int RESPONSIVE = 6;
  static final int IN_SERVICE = 12;
  static final int SURVIVING = 18;

  /** Set in every weight, also in that of an unused position. */
  static final long ANY = 1L << 24;

  /** The code alone does not tell whether the replica counts. */
  static final long IRREGULAR = 1L << 25;

  static final long OMITTED = 1L << 26;
  static final long DEAD = 1L << 27;
  static final long DECOMMISSIONING = 1L << 28;
  static final long MAINTENANCE = 1L << 29;

  /** Followed by one flag for each priority of {@link TransferQueue} that has a free entry. */
  private static final int FREE_PRIORITIES_SHIFT = 30;

  private static final int DOMAIN_SHIFT = 36;
  private static final int COMPLEMENT_SHIFT = DOMAIN_SHIFT + StorageNode.INDEX_BITS;

  /** The last element stands for nodes that were added later. */
  private final long[] weights;

  /** {@code freePriorities} returns {@link TransferQueue#getFreePriorities} of a node. */
  ReplicaWeights(
      List<StorageNode> nodes,
      long epoch,
      Spread spread,
      ToIntFunction<StorageNode> freePriorities) {
    weights = new long[RowFormat.encodeReplica(nodes.size() + 1, 0, true)];
    Arrays.fill(weights, ANY | IRREGULAR);
    weights[0] = ANY;
    Map<String, Integer> domainNumbers = new HashMap<>();
    for (StorageNode node : nodes) {
      long weight = node.isDead() ? DEAD : 0;
      if (node.isLive()) {
        weight = computeLiveWeight(node, epoch, freePriorities);
        String domainName = node.getDomain().getName(spread);
        long domainNumber = domainNumbers.computeIfAbsent(domainName, _ -> domainNumbers.size());
        if ((weight & DECOMMISSIONING) == 0) {
          weight |= domainNumber << DOMAIN_SHIFT | ~domainNumber << COMPLEMENT_SHIFT;
        }
      }
      for (int parity = 0; parity <= 1; parity++) {
        // Without omitted entries, a report may reuse the parity while these weights are in use.
        boolean isOmitted = node.isOmittedParity(parity) && node.getOmittedReplicaCount() > 0;
        weights[RowFormat.encodeReplica(node.getIndex(), parity, true)] =
            ANY | (isOmitted ? OMITTED : weight);
        weights[RowFormat.encodeReplica(node.getIndex(), parity, false)] |= isOmitted ? OMITTED : 0;
      }
    }
  }

  private static long computeLiveWeight(
      StorageNode node, long epoch, ToIntFunction<StorageNode> freePriorities) {
    long weight = 1L << PRESENT;
    if (node.isResponsive()) {
      weight |= 1L << RESPONSIVE | (long) freePriorities.applyAsInt(node) << FREE_PRIORITIES_SHIFT;
    }
    if (!node.isInService()) {
      return weight | (node.hasMaintenanceRule() ? MAINTENANCE : DECOMMISSIONING);
    }
    return weight
        | 1L << IN_SERVICE
        | (DeletionPolicy.canHoldSurvivor(node, epoch) ? 1L << SURVIVING : 0);
  }

  /** Returns the array that {@link #getWeight} reads, for a loop over many rows. */
  long[] getWeights() {
    return weights;
  }

  long getWeight(int code) {
    return weights[Math.min(code, weights.length - 1)];
  }

  static int getCount(long weightSum, int countShift) {
    return (int) (weightSum >>> countShift) & MAX_REPLICA_COUNT;
  }

  /** Returns the flag of the sources that accept a block with {@code holderCount} replicas. */
  static long getSourceFlag(int holderCount) {
    return 1L << (FREE_PRIORITIES_SHIFT + TransferQueue.getPriority(holderCount));
  }

  /** Returns 0 if all holders that are not being decommissioned share a zone or rack. */
  static long getDomainDifference(long weightUnion) {
    return (weightUnion >>> DOMAIN_SHIFT) & (weightUnion >>> COMPLEMENT_SHIFT);
  }
}
