package io.qjfs.blocks;

import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.copy.CopyVerifier;
import io.qjfs.blocks.event.IndexUpdateQueue;
import io.qjfs.blocks.health.LocationCoverage;
import io.qjfs.blocks.health.ScanRequests;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.IndexLifecycle;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.ReplicaPlacement;
import io.qjfs.blocks.repair.ActiveEpoch;
import io.qjfs.blocks.repair.IndexScanner;
import io.qjfs.blocks.report.ReportScheduler;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The periodic work of a block manager. One thread at a time. */
final class BlockMaintenance {
  private static final long NODE_CHECK_INTERVAL_MILLIS = 100;
  private static final long POOL_REFRESH_INTERVAL_MILLIS = 250;

  private final ServiceClock clock;
  private final NodeRegistry registry;
  private final ReplicaPlacement placement;
  private final BlockIndex index;
  private final IndexLifecycle lifecycle;
  private final IndexUpdateQueue updates;
  private final ScanRequests scans;
  private final LocationCoverage coverage;
  private final ReportScheduler reportScheduler;
  private final CopyVerifier copyVerifier;
  private final IndexScanner scanner;
  private final Supplier<@Nullable ActiveEpoch> activeEpoch;
  private long nextNodeCheckMillis;
  private long nextPoolRefreshMillis;
  private long membershipVersion;
  private boolean hasOmittedReplicas;

  BlockMaintenance(
      ServiceClock clock,
      NodeRegistry registry,
      ReplicaPlacement placement,
      BlockIndex index,
      IndexLifecycle lifecycle,
      IndexUpdateQueue updates,
      ScanRequests scans,
      LocationCoverage coverage,
      ReportScheduler reportScheduler,
      CopyVerifier copyVerifier,
      IndexScanner scanner,
      Supplier<@Nullable ActiveEpoch> activeEpoch) {
    this.clock = clock;
    this.registry = registry;
    this.placement = placement;
    this.index = index;
    this.lifecycle = lifecycle;
    this.updates = updates;
    this.scans = scans;
    this.coverage = coverage;
    this.reportScheduler = reportScheduler;
    this.copyVerifier = copyVerifier;
    this.scanner = scanner;
    this.activeEpoch = activeEpoch;
  }

  void runStep() {
    clock.advanceTime();
    if (!lifecycle.isLoaded()) {
      return;
    }
    // Read first, so that the backlog is processed after the edits of the takeover.
    ActiveEpoch active = activeEpoch.get();
    scans.decideChecks(updates::applyChangesAndRemovals);
    index.runShrinkStep();
    reportScheduler.processBacklog();
    if (!coverage.hasInitialReports() || clock.getTimeMillis() >= nextNodeCheckMillis) {
      nextNodeCheckMillis = clock.getTimeMillis() + NODE_CHECK_INTERVAL_MILLIS;
      checkNodes();
      coverage.updateState();
      if (active != null) {
        coverage.updateTakeover(active.epoch(), active.startMillis());
      }
    }
    if (active != null) {
      active.repairs().setEnabled(coverage.hasInitialReports());
      active.repairs().runStep();
    }
    boolean mayScan = !index.isRecounting();
    scanner.runStep(mayScan && coverage.hasInitialReports(), mayScan && hasOmittedReplicas);
  }

  private void checkNodes() {
    registry.expireNodes();
    if (clock.getTimeMillis() >= nextPoolRefreshMillis) {
      nextPoolRefreshMillis = clock.getTimeMillis() + POOL_REFRESH_INTERVAL_MILLIS;
      placement.refreshPools();
    }
    copyVerifier.requestReports(coverage.getMillisSinceLoad());
    long currentVersion = registry.getMembershipVersion();
    if (membershipVersion != currentVersion) {
      membershipVersion = currentVersion;
      scans.requestScan();
    }
    hasOmittedReplicas = false;
    for (StorageNode node : registry.getNodes()) {
      if (node.isDead()) {
        reportScheduler.discardQueuedState(node);
      }
      hasOmittedReplicas |= node.getOmittedReplicaCount() > 0;
    }
  }
}
