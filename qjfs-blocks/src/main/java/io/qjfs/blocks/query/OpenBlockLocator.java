package io.qjfs.blocks.query;

import static java.util.Objects.requireNonNull;

import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.report.ReportLeases;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps readers of a block under construction away from replicas that may be too short.
 * Thread-safe.
 */
public final class OpenBlockLocator {

  private final ServiceClock clock;
  private final long heartbeatIntervalMillis;
  private final ReportLeases leases;

  public OpenBlockLocator(ServiceClock clock, long heartbeatIntervalMillis, ReportLeases leases) {
    this.clock = clock;
    this.heartbeatIntervalMillis = heartbeatIntervalMillis;
    this.leases = leases;
  }

  /** Implements {@code BlockService.findOpenBlockLocations}. */
  @Nullable List<StorageNode> findLocations(BlockRecord block, long minLength, long maxLength) {
    Predicate<Replica> isSuspect =
        replica -> replica.length < maxLength && block.mayHaveLostTail(replica);
    List<Replica> replicas = block.getReplicas().stream().filter(block::isValid).toList();
    long maxKnownLength =
        replicas.stream()
            .filter(replica -> hasKnownLength(replica) && !isSilent(replica.node))
            .mapToLong(replica -> replica.length)
            .max()
            .orElse(0);
    if (replicas.stream().anyMatch(isSuspect.and(replica -> replica.length >= maxKnownLength))) {
      List<StorageNode> possiblyLonger =
          replicas.stream()
              .filter(replica -> !hasKnownLength(replica) || replica.length > maxKnownLength)
              .map(replica -> replica.node)
              .toList();
      if (!possiblyLonger.isEmpty() || maxKnownLength < minLength) {
        // Without a location, the read of a block with journaled bytes fails.
        return minLength == 0 ? possiblyLonger : List.of();
      }
    }
    List<StorageNode> holders = block.selectPossibleHolders();
    boolean omitsHolder =
        holders.removeAll(
            block.selectNodes(isSuspect.and(replica -> replica.length < maxKnownLength)));
    // A restarted DataNode answers readers from its registration on.
    List<StorageNode> unreported = holders.stream().filter(StorageNode::isUnreported).toList();
    if (minLength > 0 && !unreported.isEmpty()) {
      unreported.forEach(leases::prioritizeNode);
      omitsHolder |= holders.removeAll(unreported);
      // The others may have lost the block, unless one has reported it or predates it.
      if (replicas.stream()
          .filter(replica -> holders.contains(replica.node) && !isSilent(replica.node))
          .noneMatch(
              replica ->
                  hasKnownLength(replica)
                      || replica.node.getReports().initialLastBlockId < block.blockId)) {
        return List.of();
      }
    }
    // A client reads the block as empty if no listed node has it, so absent ones are listed too.
    if (!omitsHolder && (minLength == 0 || holders.stream().allMatch(StorageNode::isLive))) {
      return null;
    }
    holders.sort(
        Comparator.comparing(node -> !block.isPreferred(requireNonNull(block.findReplica(node)))));
    return holders;
  }

  private static boolean hasKnownLength(Replica replica) {
    return !replica.isOmitted()
        && !replica.node.isUnreported()
        && (replica.state == ReplicaState.FINALIZED
            || replica.state == ReplicaState.AWAITING_RECOVERY);
  }

  private boolean isSilent(StorageNode node) {
    long silenceMillis = clock.getTimeMillis() - node.getLastContactMillis();
    return !node.isLive() || silenceMillis > 2 * heartbeatIntervalMillis;
  }
}
