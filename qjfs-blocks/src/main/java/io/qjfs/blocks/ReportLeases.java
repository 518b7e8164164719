package io.qjfs.blocks;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Limits the number of concurrent full reports, and the rate of requests for them. Thread-safe. */
final class ReportLeases {
  private static final int LEASE_TIMEOUT_HEARTBEATS = 5;
  private static final int REQUESTS_PER_HEARTBEAT_INTERVAL = 16;

  /** Longer than the interval at which a waiting call is attempted. */
  private static final long PRIORITY_MILLIS = 200;

  /** Prioritized nodes may exceed the number of leases by this fraction. */
  private static final int PRIORITY_LEASE_DIVISOR = 4;

  private record Lease(long leaseId, long deadlineMillis) {}

  private final BlockOptions options;
  private final ServiceClock clock;
  private final Supplier<RandomGenerator> randomSource;
  private final Map<StorageNode, Lease> leases = new ConcurrentHashMap<>();
  private long requestIntervalEndMillis;
  private int requestCount;

  ReportLeases(BlockOptions options, ServiceClock clock, Supplier<RandomGenerator> randomSource) {
    this.options = options;
    this.clock = clock;
    this.randomSource = randomSource;
  }

  /**
   * Returns a new lease ID, or 0 if none is available.
   *
   * @param epoch the epoch that the same heartbeat reply announces
   */
  synchronized long grantLease(StorageNode node, long epoch) {
    long nowMillis = clock.getTimeMillis();
    leases.remove(node);
    leases.values().removeIf(lease -> lease.deadlineMillis() < nowMillis);
    int leaseLimit = options.maxReportLeases();
    if (nowMillis < node.getReports().priorityDeadlineMillis) {
      leaseLimit += Math.ceilDiv(leaseLimit, PRIORITY_LEASE_DIVISOR);
    }
    if (leases.size() >= leaseLimit) {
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

  /** Lets the node overtake the others that request a lease, for a short time. */
  void prioritizeNode(StorageNode node) {
    node.getReports().priorityDeadlineMillis = clock.getTimeMillis() + PRIORITY_MILLIS;
  }

  /** Runs on a low-priority report thread, so it avoids the monitor, which heartbeats need. */
  void releaseLease(StorageNode node, long leaseId) {
    Lease lease = leases.get(node);
    if (lease != null && lease.leaseId() == leaseId) {
      leases.remove(node, lease);
    }
  }

  /** Returns whether one more node may be asked for an unscheduled report now. */
  synchronized boolean tryRequestReport() {
    if (clock.getTimeMillis() >= requestIntervalEndMillis) {
      requestIntervalEndMillis = clock.getTimeMillis() + options.heartbeatIntervalMillis();
      requestCount = 0;
    }
    return requestCount++ < REQUESTS_PER_HEARTBEAT_INTERVAL;
  }
}
