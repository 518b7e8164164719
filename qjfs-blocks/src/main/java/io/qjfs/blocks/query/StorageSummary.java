package io.qjfs.blocks.query;

import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.event.IndexUpdateQueue;
import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.blocks.health.LocationCoverage;
import io.qjfs.blocks.health.UnhealthyBlockCounts;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.node.NodeAdministration;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.NodeUsage;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.OrphanedReplicas;
import io.qjfs.blocks.report.ReplicaUpdater;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** Computes the figures that status pages and administration calls show. Thread-safe. */
public final class StorageSummary {

  private final ServiceClock clock;
  private final NodeRegistry registry;
  private final NodeAdministration nodeAdministration;
  private final BlockIndex index;
  private final IndexUpdateQueue updates;
  private final OrphanedReplicas orphans;
  private final UnhealthyBlockCounts counts;
  private final LocationCoverage coverage;
  private final ReplicaUpdater updater;

  public StorageSummary(
      ServiceClock clock,
      NodeRegistry registry,
      NodeAdministration nodeAdministration,
      BlockIndex index,
      IndexUpdateQueue updates,
      OrphanedReplicas orphans,
      UnhealthyBlockCounts counts,
      LocationCoverage coverage,
      ReplicaUpdater updater) {
    this.clock = clock;
    this.registry = registry;
    this.nodeAdministration = nodeAdministration;
    this.index = index;
    this.updates = updates;
    this.orphans = orphans;
    this.counts = counts;
    this.coverage = coverage;
    this.updater = updater;
  }

  public UnhealthyBlockCounts.Snapshot getCounts() {
    return counts.getSnapshot(coverage.hasReportsForCurrentBlocks());
  }

  public long getIndexBytes() {
    // In this order, a change that is being applied counts at least once.
    return updates.getPendingBytes() + index.getUsedBytes();
  }

  public StorageTotals getTotals() {
    long capacityBytes = 0;
    long usedBytes = 0;
    long remainingBytes = 0;
    for (StorageNode node : registry.getNodes()) {
      if (node.isLive()) {
        NodeUsage usage = node.getUsage();
        capacityBytes += usage.capacityBytes();
        usedBytes += usage.usedBytes();
        remainingBytes += usage.remainingBytes();
      }
    }
    return new StorageTotals(
        capacityBytes, usedBytes, remainingBytes, getCounts(), orphans.getReplicaCount());
  }

  public BlockStatistics getStatistics() {
    List<StorageNode> nodes = registry.getNodes();
    List<StorageNode> liveNodes = nodes.stream().filter(StorageNode::isLive).toList();
    StorageTotals totals = getTotals();
    return new BlockStatistics(
        index.getBlockCount(),
        liveNodes.stream().mapToLong(StorageNode::getReplicaCount).sum(),
        totals.blockCounts().missingCount(),
        counts.getUnreachableCount(),
        totals.blockCounts().underReplicatedCount(),
        totals.blockCounts().corruptCount(),
        totals.pendingDeletionCount(),
        updater.getDeferredCount(),
        liveNodes.size(),
        (int) liveNodes.stream().filter(node -> !node.isResponsive()).count(),
        (int) nodes.stream().filter(StorageNode::isListedAsDead).count()
            + nodeAdministration.getUnregisteredNodes().size(),
        registry.getDeclaredDeadCount(),
        (int) liveNodes.stream().filter(node -> !node.getReports().hasLocations()).count(),
        coverage.getFullReportCount(),
        totals.capacityBytes(),
        totals.usedBytes(),
        totals.remainingBytes(),
        getIndexBytes(),
        liveNodes.stream().mapToLong(node -> node.getUsage().failedVolumeCount()).sum());
  }

  public List<NodeReport> getNodeReports(boolean isLive) {
    List<NodeReport> reports = new ArrayList<>();
    for (StorageNode node : registry.getNodes()) {
      if (isLive ? node.isLive() : node.isListedAsDead()) {
        reports.add(buildNodeReport(node));
      }
    }
    if (!isLive) {
      for (DatanodeInfoProto info : nodeAdministration.getUnregisteredNodes()) {
        reports.add(new NodeReport(info, ByteString.EMPTY));
      }
    }
    return reports;
  }

  private NodeReport buildNodeReport(StorageNode node) {
    NodeUsage usage = node.getUsage();
    long silenceMillis = clock.getTimeMillis() - node.getLastContactMillis();
    DatanodeInfoProto.Builder info =
        node.buildInfo()
            .setCapacity(usage.capacityBytes())
            .setDfsUsed(usage.usedBytes())
            .setRemaining(usage.remainingBytes())
            .setBlockPoolUsed(usage.blockPoolUsedBytes())
            .setNonDfsUsed(usage.nonDfsUsedBytes())
            .setXceiverCount(usage.streamCount())
            .setNumBlocks(Math.clamp(node.getReplicaCount(), 0, Integer.MAX_VALUE))
            // For display only: no decision depends on the wall clock.
            .setLastUpdate(System.currentTimeMillis() - silenceMillis);
    return new NodeReport(info.build(), usage.encodedStorages());
  }
}
