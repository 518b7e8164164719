package io.qjfs.blocks.report;

import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.node.StorageNode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Limits the number of concurrent full reports, and the rate of requests for them. Thread-safe. */
public final class ReportLeases {
  private static final int LEASE_TIMEOUT_HEARTBEATS = 5;

  /** Permitted even if no node answers. */
  private static final int MIN_REQUESTS_PER_INTERVAL = 16;

  private static final int REQUEST_TIMEOUT_HEARTBEATS = 20;

  /** Longer than the interval at which a waiting call is attempted. */
  private static final long PRIORITY_MILLIS = 200;

  /** Prioritized nodes may exceed the number of leases by this fraction. */
  private static final int PRIORITY_LEASE_DIVISOR = 4;

  /** A third of what a core can apply, so that CPUs stay idle (journal/report-pacing.md). */
  private static final long KNOWN_REPLICAS_PER_IDLE_CORE_MILLI = 10_000;

  private static final long MAX_BURST_REPLICAS = 4_000_000;

  private record Lease(long leaseId, long deadlineMillis) {}

  private final BlockOptions options;
  private final ServiceClock clock;
  private final Supplier<RandomGenerator> randomSource;
  private final Map<StorageNode, Lease> leases = new ConcurrentHashMap<>();

  /** The deadline of each request that no full report has answered. */
  private final Map<StorageNode, Long> openRequests = new ConcurrentHashMap<>();

  private final AtomicInteger reportCount = new AtomicInteger();
  private int previousReportCount;
  private long requestIntervalEndMillis;
  private int requestCount;
  private long admittedReplicaCount;
  private long admissionMillis;
  private volatile double idleCores;

  public ReportLeases(
      BlockOptions options, ServiceClock clock, Supplier<RandomGenerator> randomSource) {
    this.options = options;
    this.clock = clock;
    this.randomSource = randomSource;
    idleCores = options.reportThreadCount();
  }

  /** Sets the pace of the reports that only repeat known replicas. */
  public void setIdleCores(double idleCores) {
    this.idleCores = idleCores;
  }

  /**
   * Returns a new lease ID, or 0 if none is available.
   *
   * @param epoch the epoch that the same heartbeat reply announces
   */
  public synchronized long grantLease(StorageNode node, long epoch) {
    long nowMillis = clock.getTimeMillis();
    leases.remove(node);
    leases.values().removeIf(lease -> lease.deadlineMillis() < nowMillis);
    int leaseLimit = options.maxReportLeases();
    boolean isPrioritized = isPrioritized(node);
    if (isPrioritized) {
      leaseLimit += Math.ceilDiv(leaseLimit, PRIORITY_LEASE_DIVISOR);
    }
    if (leases.size() >= leaseLimit || !(isPrioritized || tryAdmitReplicas(node.getEntryCount()))) {
      return 0;
    }
    long leaseId = randomSource.get().nextLong(1, Long.MAX_VALUE);
    leases.put(
        node,
        new Lease(
            leaseId, nowMillis + LEASE_TIMEOUT_HEARTBEATS * options.heartbeatIntervalMillis()));
    node.getReports().recordLease(leaseId, epoch);
    return leaseId;
  }

  /** A token bucket, in which a report costs the replicas that the server already knows. */
  private boolean tryAdmitReplicas(long replicaCount) {
    long nowMillis = clock.getTimeMillis();
    long rate =
        (long) (KNOWN_REPLICAS_PER_IDLE_CORE_MILLI * Math.max(SpareCores.MIN_CORES, idleCores));
    admittedReplicaCount = Math.max(0, admittedReplicaCount - (nowMillis - admissionMillis) * rate);
    admissionMillis = nowMillis;
    if (admittedReplicaCount > MAX_BURST_REPLICAS
        && replicaCount >= options.minChecksumReplicas()) {
      return false;
    }
    admittedReplicaCount += replicaCount;
    return true;
  }

  private boolean isPrioritized(StorageNode node) {
    return clock.getTimeMillis() < node.getReports().priorityDeadlineMillis;
  }

  /** Lets the node's full report overtake the others, for a short time. */
  public void prioritizeNode(StorageNode node) {
    node.getReports().priorityDeadlineMillis = clock.getTimeMillis() + PRIORITY_MILLIS;
  }

  /** Runs on a low-priority report thread, so it avoids the monitor, which heartbeats need. */
  void releaseLease(StorageNode node, long leaseId) {
    openRequests.remove(node);
    reportCount.incrementAndGet();
    Lease lease = leases.get(node);
    if (lease != null && lease.leaseId() == leaseId) {
      leases.remove(node, lease);
    }
  }

  /**
   * Returns whether the node may be asked for an unscheduled report now. The open requests are
   * limited to what the server can apply in about one heartbeat interval.
   */
  public synchronized boolean tryRequestReport(StorageNode node) {
    if (isPrioritized(node)) {
      return true;
    }
    long nowMillis = clock.getTimeMillis();
    if (nowMillis >= requestIntervalEndMillis) {
      boolean isConsecutive =
          requestCount > 0
              && nowMillis < requestIntervalEndMillis + options.heartbeatIntervalMillis();
      int count = reportCount.getAndSet(0);
      previousReportCount = isConsecutive ? count : 0;
      requestIntervalEndMillis = nowMillis + options.heartbeatIntervalMillis();
      requestCount = 0;
      openRequests.values().removeIf(deadlineMillis -> deadlineMillis < nowMillis);
    }
    if (requestCount >= MIN_REQUESTS_PER_INTERVAL
        && openRequests.size() >= options.maxReportLeases() + previousReportCount) {
      return false;
    }
    requestCount++;
    openRequests.put(
        node, nowMillis + REQUEST_TIMEOUT_HEARTBEATS * options.heartbeatIntervalMillis());
    return true;
  }
}
