package io.qjfs.server.failover;

import static io.qjfs.server.failover.HandoverPolicy.isSlower;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.health.StorageCoverage;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.PeerView;
import io.qjfs.journal.protocol.PeerReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Computes this server's {@link Readiness} relative to the active, publishes what the server
 * reaches, and on the active runs the {@link HandoverPolicy}.
 */
public final class FailoverMonitor {
  /** The interval at which {@link #update} must be called. */
  public static final long PERIOD_NANOS = MILLISECONDS.toNanos(50);

  /** The interval between reports, unless the ability to serve changes. */
  private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(150);

  /** A lagging server is caught up once its lag is at most this. */
  private static final long CAUGHT_UP_LAG_NANOS = MILLISECONDS.toNanos(200);

  /** A caught-up server is lagging once its lag exceeds this. */
  private static final long MAX_LAG_NANOS = SECONDS.toNanos(1);

  /** A standby may lack this fraction of the active's nodes and replicas. */
  private static final int TOLERANCE_DIVISOR = 100;

  /** Two servers count replicas at different instants, between which blocks change. */
  private static final long MIN_REPLICA_TOLERANCE = 1024;

  // In a report's values, two rates follow the StorageCoverage.
  private static final int CALL_RATE_INDEX = 4;
  static final int FORWARDED_RATE_INDEX = 5;

  private record Evaluation(Readiness readiness, long timeNanos) {}

  private final BlockManager blocks;
  private final BooleanSupplier hasDigestMismatch;
  private final LongSupplier callsPerSecond;
  private final LongPredicate needsWarmUp;
  private final HandoverPolicy handoverPolicy;
  private final LongSupplier nanoClock;
  private boolean isCaughtUp;
  private boolean wasPreferred;
  private long reportNanos;
  private long lastFastNanos;
  private Optional<StorageCoverage> lastHolderCoverage = Optional.empty();
  private volatile Replacement replacement = Replacement.NONE;
  private volatile Evaluation evaluation;
  private volatile boolean isStopping;

  /** {@code needsWarmUp} receives the calls per second of the active, or 0 without one. */
  public FailoverMonitor(
      BlockManager blocks,
      BooleanSupplier hasDigestMismatch,
      LongSupplier callsPerSecond,
      LongPredicate needsWarmUp,
      HandoverPolicy handoverPolicy,
      LongSupplier nanoClock) {
    this.blocks = blocks;
    this.hasDigestMismatch = hasDigestMismatch;
    this.callsPerSecond = callsPerSecond;
    this.needsWarmUp = needsWarmUp;
    this.handoverPolicy = handoverPolicy;
    this.nanoClock = nanoClock;
    reportNanos = nanoClock.getAsLong();
    lastFastNanos = reportNanos;
    evaluation = new Evaluation(new Readiness.Lagging(0), reportNanos);
  }

  /** Returns the readiness that this server has as a standby. Callable from any thread. */
  public Readiness getReadiness() {
    Evaluation latest = evaluation;
    if (isStopping) {
      return new Readiness.Stopping();
    }
    if (hasDigestMismatch.getAsBoolean()) {
      return new Readiness.Diverged();
    }
    boolean wasPaused = nanoClock.getAsLong() - latest.timeNanos() > MAX_LAG_NANOS;
    return wasPaused ? new Readiness.Lagging(0) : latest.readiness();
  }

  /** Makes the server unready for good. Callable from any thread. */
  public void markStopping() {
    isStopping = true;
  }

  /**
   * Runs on the executor of {@code journal}, whose current status is {@code status}.
   *
   * @param forwardedRate the calls per second of clients that reach only this server
   */
  public void update(JournalClient journal, JournalStatus status, long forwardedRate) {
    long nowNanos = nanoClock.getAsLong();
    PeerView peers = journal.samplePeerView();
    StorageCoverage coverage = blocks.getStorageCoverage();
    isCaughtUp = peers.lagNanos() <= (isCaughtUp ? MAX_LAG_NANOS : CAUGHT_UP_LAG_NANOS);
    Optional<Readiness> slowNetwork = checkRoundTrip(status, peers, nowNanos);
    Readiness result = evaluateReadiness(status, peers, coverage);
    evaluation =
        new Evaluation(
            result instanceof Readiness.Ready ? slowNetwork.orElse(result) : result, nowNanos);

    boolean isActive = status.role() == JournalStatus.Role.ACTIVE;
    Readiness readiness = getReadiness();
    // Slow code or a slow network is better than an active that cannot serve.
    boolean canServe =
        readiness instanceof Readiness.Ready
            || readiness instanceof Readiness.WarmingUp
            || readiness instanceof Readiness.AwaitingOmittedNodes
            || readiness instanceof Readiness.SlowNetwork;
    boolean isPreferred = canServe && !isActive;
    if (isPreferred != wasPreferred || nowNanos - reportNanos >= REPORT_INTERVAL_NANOS) {
      wasPreferred = isPreferred;
      reportNanos = nowNanos;
      List<Long> values = new ArrayList<>(coverage.toValues());
      values.add(CALL_RATE_INDEX, callsPerSecond.getAsLong());
      values.add(FORWARDED_RATE_INDEX, handoverPolicy.filterForwardedRate(forwardedRate, nowNanos));
      journal.publishReport(isPreferred, values);
    }
    replacement = isActive ? findReplacement(peers) : Replacement.READY;
    if (isActive) {
      handoverPolicy.checkActive(
          journal::handOver, peers, coverage, callsPerSecond.getAsLong(), nowNanos);
    } else {
      handoverPolicy.clearObservation(nowNanos);
    }
  }

  /** Returns the result of the latest {@link #update}. */
  public Replacement getReplacement() {
    return replacement;
  }

  private static Replacement findReplacement(PeerView peers) {
    if (peers.reports().stream().anyMatch(PeerReport::isPreferred)) {
      return Replacement.READY;
    }
    return peers.reports().isEmpty() ? Replacement.NONE : Replacement.UNREADY;
  }

  private Readiness evaluateReadiness(
      JournalStatus status, PeerView peers, StorageCoverage coverage) {
    if (status.claimObstacle() != null) {
      return new Readiness.NoClaimQuorum(status.claimObstacle());
    }
    if (!isCaughtUp) {
      return new Readiness.Lagging(status.commitTxid() - status.appliedTxid());
    }
    if (status.role() != JournalStatus.Role.ACTIVE && blocks.isAwaitingHeartbeats()) {
      return new Readiness.AwaitingReports("not every node has called since its pause");
    }
    Optional<StorageCoverage> activeCoverage = findExpectedCoverage(status, peers);
    long expectedNodeCount = activeCoverage.map(StorageCoverage::reportedNodeCount).orElse(0L);
    long requiredNodeCount = expectedNodeCount - expectedNodeCount / TOLERANCE_DIVISOR;
    // The reports of unreachable nodes are not in progress, so those nodes are the reason.
    if (!blocks.hasInitialReports() && coverage.reachableNodeCount() >= requiredNodeCount) {
      return new Readiness.AwaitingReports(blocks.describeReportProgress());
    }
    if (coverage.reportedNodeCount() < requiredNodeCount) {
      return new Readiness.MissingNodes(coverage.reportedNodeCount(), expectedNodeCount);
    }
    boolean lacksReplicas =
        activeCoverage
            .map(active -> lacksReplicasOf(active, coverage))
            .orElse(coverage.reportedNodeCount() == 0 && coverage.missingReplicaCount() > 0);
    if (lacksReplicas) {
      return new Readiness.AwaitingReports(
          "%,d replicas are missing".formatted(coverage.missingReplicaCount()));
    }
    if (needsWarmUp.test(getActiveCallRate(status, peers))) {
      return new Readiness.WarmingUp();
    }
    // The tolerance is for nodes that this server cannot reach, and not for reports that are due.
    int omittedNodeCount = blocks.getCopies().getOmittedNodeCount();
    return omittedNodeCount > 0 && status.role() != JournalStatus.Role.ACTIVE
        ? new Readiness.AwaitingOmittedNodes(omittedNodeCount)
        : new Readiness.Ready();
  }

  /** An active of release 0.3.0 reports no rate, and counts as busy. */
  private static long getActiveCallRate(JournalStatus status, PeerView peers) {
    return peers.reports().stream()
        .filter(report -> report.id().equals(status.leaseHolderId()))
        .map(PeerReport::values)
        .mapToLong(
            values ->
                values.size() > CALL_RATE_INDEX ? values.get(CALL_RATE_INDEX) : Integer.MAX_VALUE)
        .sum();
  }

  /** Applies the rule by which this server, as the active, would hand over to the lease holder. */
  private Optional<Readiness> checkRoundTrip(JournalStatus status, PeerView peers, long nowNanos) {
    Optional<Readiness> slowNetwork =
        peers.reports().stream()
            .filter(report -> report.id().equals(status.leaseHolderId()))
            .filter(holder -> isSlower(peers.roundTripNanos(), holder.roundTripNanos()))
            .findFirst()
            .map(
                holder ->
                    new Readiness.SlowNetwork(
                        NANOSECONDS.toMillis(peers.roundTripNanos()),
                        NANOSECONDS.toMillis(holder.roundTripNanos())));
    if (slowNetwork.isEmpty()) {
      lastFastNanos = nowNanos;
    }
    return slowNetwork.filter(_ -> nowNanos - lastFastNanos >= HandoverPolicy.MIN_DURATION_NANOS);
  }

  /**
   * Returns the holder's coverage, or else the largest of the last holder and the other servers.
   */
  private Optional<StorageCoverage> findExpectedCoverage(JournalStatus status, PeerView peers) {
    if (status.role() == JournalStatus.Role.ACTIVE) {
      lastHolderCoverage = Optional.empty();
      return lastHolderCoverage;
    }
    for (PeerReport report : peers.reports()) {
      if (report.id().equals(status.leaseHolderId())) {
        lastHolderCoverage = Optional.of(StorageCoverage.fromValues(report.values()));
        return lastHolderCoverage;
      }
    }
    return Stream.concat(
            lastHolderCoverage.filter(_ -> status.leaseHolderId() == null).stream(),
            peers.reports().stream().map(report -> StorageCoverage.fromValues(report.values())))
        .max(
            Comparator.comparingLong(StorageCoverage::reportedNodeCount)
                .thenComparingLong(other -> -other.missingReplicaCount()));
  }

  private static boolean lacksReplicasOf(StorageCoverage active, StorageCoverage standby) {
    return standby.missingReplicaCount() - active.missingReplicaCount()
        > Math.max(MIN_REPLICA_TOLERANCE, standby.requiredReplicaCount() / TOLERANCE_DIVISOR);
  }
}
