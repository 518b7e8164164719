package io.qjfs.blocks.health;

import io.qjfs.blocks.node.StorageNode;
import java.util.List;

/**
 * How much of the storage a namespace server can serve from now.
 *
 * @param reachableNodeCount nodes whose heartbeat is not overdue
 * @param reportedNodeCount those of them whose locations are known from a full report or a copy
 * @param requiredReplicaCount the sum of all blocks' replication
 * @param missingReplicaCount how far the replicas on live nodes fall short of that
 */
public record StorageCoverage(
    long reachableNodeCount,
    long reportedNodeCount,
    long requiredReplicaCount,
    long missingReplicaCount) {

  static StorageCoverage measure(
      List<StorageNode> nodes, long requiredReplicaCount, long timeMillis) {
    long reachableCount = 0;
    long reportedCount = 0;
    long replicaCount = 0;
    for (StorageNode node : nodes) {
      // A server that has restarted does not know a node that is down for maintenance.
      if (node.isResponsive() || (node.isLive() && !node.hasMaintenanceRule())) {
        replicaCount += node.getReplicaCount();
        if (!node.getHeartbeats().isOverdue(timeMillis)) {
          reachableCount++;
          reportedCount += node.getReports().hasLocations() ? 1 : 0;
        }
      }
    }
    return new StorageCoverage(
        reachableCount,
        reportedCount,
        requiredReplicaCount,
        Math.max(0, requiredReplicaCount - replicaCount));
  }

  /** Reads {@link #toValues}. A later release may append values. */
  public static StorageCoverage fromValues(List<Long> values) {
    return new StorageCoverage(values.get(0), values.get(1), values.get(2), values.get(3));
  }

  public List<Long> toValues() {
    return List.of(
        reachableNodeCount, reportedNodeCount, requiredReplicaCount, missingReplicaCount);
  }
}
