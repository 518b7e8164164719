package io.qjfs.blocks.health;

import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Decides whether this server knows the replica locations. The update methods run on the
 * maintenance thread, and the others on any thread.
 *
 * <p>{@link #hasInitialReports} enables repairs and takeovers. Only after {@link
 * #isAwaitingReports} has become false too does a block without a location count as lost.
 */
public final class LocationCoverage {
  /** Time without a new node or initial report after which no further node is awaited. */
  private static final int JOIN_TIMEOUT_HEARTBEATS = 3;

  /** The same, while a registered node has not reported. */
  private static final int REPORT_TIMEOUT_HEARTBEATS = 20;

  /** Fraction of the required replicas with which {@link #hasInitialReports} stays true. */
  private static final double MIN_REPLICA_FRACTION = 0.9;

  private final BlockOptions options;
  private final ServiceClock clock;
  private final NodeRegistry registry;
  private final ScanRequests scans;
  private final LongSupplier requiredReplicaCount;
  private final LongSupplier activeEpoch;
  private final ReportProgress reportProgress = new ReportProgress();
  private final OmittedNodes omittedNodes = new OmittedNodes();
  private final AtomicLong fullReportCount = new AtomicLong();
  private boolean hasFinishedStart;
  private volatile long loadEndMillis;
  private volatile long lastInitialReportMillis;
  private volatile boolean hasMostLocations;
  private volatile boolean hasStoredLocations;
  private volatile boolean hasInitialReports;
  private volatile StorageCoverage storageCoverage = new StorageCoverage(0, 0, 0, 0);
  private volatile boolean hasUnverifiedRows;
  private volatile long confirmedResumeMillis;

  /** The last epoch of this server in which the nodes have had time to send delayed reports. */
  private volatile long caughtUpEpoch = StorageNode.NO_EPOCH;

  /** The required replica count from which {@code hasInitialReports} was last computed. */
  private volatile long evaluatedReplicaCount;

  public LocationCoverage(
      BlockOptions options,
      ServiceClock clock,
      NodeRegistry registry,
      ScanRequests scans,
      LongSupplier requiredReplicaCount,
      LongSupplier activeEpoch) {
    this.options = options;
    this.clock = clock;
    this.registry = registry;
    this.scans = scans;
    this.requiredReplicaCount = requiredReplicaCount;
    this.activeEpoch = activeEpoch;
  }

  /** Returns whether the initial full reports have been applied, or have stopped arriving. */
  public boolean hasInitialReports() {
    return hasInitialReports;
  }

  /**
   * Like {@link #hasInitialReports}, but false if a replay has added many blocks since that was
   * computed, or while there are {@link OmittedNodes}.
   */
  public boolean hasReportsForCurrentBlocks() {
    return evaluatedReplicaCount >= MIN_REPLICA_FRACTION * requiredReplicaCount.getAsLong()
        && hasInitialReports
        && omittedNodes.getNodeCount() == 0;
  }

  public OmittedNodes getOmittedNodes() {
    return omittedNodes;
  }

  /** Returns whether a node that has not registered would not yet count as stale. */
  public boolean isAwaitingRegistrations() {
    return getMillisSinceLoad() <= options.staleTimeoutMillis();
  }

  /** Returns whether a block without a location is more likely unreported than lost. */
  public boolean isAwaitingReports() {
    long epoch = activeEpoch.getAsLong();
    // Nodes that start late are not dead sooner than nodes that fall silent.
    return !hasReportsForCurrentBlocks()
        || (epoch != StorageNode.NO_EPOCH && epoch != caughtUpEpoch)
        || isAwaitingRegistrations()
        || hasUnverifiedRows
        || (!hasMostLocations && getMillisSinceLoad() <= options.deadTimeoutMillis());
  }

  public String describeReportProgress() {
    return reportProgress.describeProgress();
  }

  public long getMillisSinceLoad() {
    return clock.getTimeMillis() - loadEndMillis;
  }

  /** Returns the value of the last {@link #updateState}. */
  public StorageCoverage getStorageCoverage() {
    return storageCoverage;
  }

  /**
   * Returns whether nodes count as reachable only because a pause of this server expires nothing.
   */
  public boolean isAwaitingHeartbeats() {
    return clock.getResumeMillis() > confirmedResumeMillis;
  }

  private void confirmResume() {
    long resumeMillis = clock.getResumeMillis();
    if (resumeMillis > confirmedResumeMillis
        && resumeMillis != Long.MAX_VALUE
        && registry.getNodes().stream()
            .filter(node -> node.isLive() && !node.getHeartbeats().isOverdue(clock.getTimeMillis()))
            .allMatch(node -> node.getLastContactMillis() >= resumeMillis)) {
      confirmedResumeMillis = resumeMillis;
    }
  }

  public long getFullReportCount() {
    return fullReportCount.get();
  }

  /** {@code isInitialReport} is true for a node's first report after its registration. */
  public void recordFullReport(boolean isInitialReport) {
    fullReportCount.incrementAndGet();
    if (isInitialReport) {
      lastInitialReportMillis = clock.getTimeMillis();
    }
  }

  /**
   * Adopts the state of the server whose locations were copied. Must precede the end of the load.
   */
  public void assumeMostLocations() {
    hasMostLocations = true;
  }

  /** States that the locations are from a stored image. Must precede the end of the load. */
  public void assumeStoredLocations() {
    hasStoredLocations = true;
  }

  /** Returns whether locations that may be outdated still await their nodes' reports. */
  public boolean usesStoredLocations() {
    return hasStoredLocations && !hasInitialReports;
  }

  /** Must precede {@code IndexLifecycle.finishLoad}. */
  public void finishLoad() {
    loadEndMillis = clock.getTimeMillis();
    hasInitialReports = requiredReplicaCount.getAsLong() == 0;
  }

  /** The set of nodes is not persistent, so completeness is judged by the number of replicas. */
  public void updateState() {
    long requiredCount = requiredReplicaCount.getAsLong();
    storageCoverage =
        StorageCoverage.measure(registry.getNodes(), requiredCount, clock.getTimeMillis());
    confirmResume();
    omittedNodes.updateState(
        clock.getTimeMillis(),
        storageCoverage.reachableNodeCount() == 0 && isAwaitingRegistrations(),
        this::isReportTimeoutExpired);
    // A damaged row of a retained index may hide its block, which only the recount detects.
    hasUnverifiedRows = registry.getNodes().stream().anyMatch(StorageNode::isCountEstimated);
    long replicaCount = 0;
    boolean hasUnreportedNode = false;
    for (StorageNode node : registry.getNodes()) {
      if (node.isLive()) {
        hasUnreportedNode |= !node.getReports().hasLocations();
        replicaCount += node.getReplicaCount();
      }
    }
    long lastProgressMillis =
        Math.max(loadEndMillis, Math.max(registry.getLastJoinMillis(), lastInitialReportMillis));
    boolean isSettled =
        (replicaCount >= requiredCount && !hasUnreportedNode)
            || requiredCount == 0
            || isReportTimeoutExpired(lastProgressMillis, hasUnreportedNode);
    hasMostLocations =
        (hasMostLocations || isSettled) && replicaCount >= MIN_REPLICA_FRACTION * requiredCount;
    if (!hasInitialReports && isSettled) {
      scans.requestScan();
    }
    // An active replays no blocks, so its start lasts only until it has had the locations once.
    hasFinishedStart =
        activeEpoch.getAsLong() != StorageNode.NO_EPOCH
            && replicaCount > 0
            && (hasFinishedStart
                || hasMostLocations
                || (isSettled && getMillisSinceLoad() > options.deadTimeoutMillis()));
    hasInitialReports = isSettled || hasMostLocations || hasFinishedStart;
    evaluatedReplicaCount = requiredCount;
    if (!hasInitialReports) {
      reportProgress.addSample(
          clock.getTimeMillis(), replicaCount, requiredCount, getFullReportCount() > 0);
    }
  }

  /** Call it periodically while this server is the active of {@code epoch}. */
  public void updateTakeover(long epoch, long takeoverMillis) {
    if (epoch != caughtUpEpoch && areDelayedReportsSettled(takeoverMillis)) {
      caughtUpEpoch = epoch;
    }
  }

  /**
   * Returns whether the reports that only the previous active had received have arrived, or have
   * timed out. A node that registers again replaces those that it had queued with a full report.
   */
  private boolean areDelayedReportsSettled(long takeoverMillis) {
    boolean hasUnreportedNode =
        registry.getNodes().stream().anyMatch(StorageNode::mayHaveUnreportedReplicas);
    return isReportTimeoutExpired(
        hasUnreportedNode ? Math.max(takeoverMillis, lastInitialReportMillis) : takeoverMillis,
        hasUnreportedNode);
  }

  private boolean isReportTimeoutExpired(long lastProgressMillis, boolean hasUnreportedNode) {
    return clock.getTimeMillis() - lastProgressMillis
        > options.heartbeatIntervalMillis()
            * (hasUnreportedNode ? REPORT_TIMEOUT_HEARTBEATS : JOIN_TIMEOUT_HEARTBEATS);
  }
}
