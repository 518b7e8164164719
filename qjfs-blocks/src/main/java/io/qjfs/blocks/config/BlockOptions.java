package io.qjfs.blocks.config;

import io.qjfs.common.memory.HeapShare;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Settings of a {@code BlockManager}. Durations exclude pauses of the server.
 *
 * @param heartbeatIntervalMillis heartbeat interval of the storage nodes; paces background work
 * @param staleTimeoutMillis silence after which a node is avoided
 * @param deadTimeoutMillis silence after which a node's replicas are replaced
 * @param transferTimeoutMillis time after which an unfinished re-replication is issued again
 * @param maxTransfersPerNode concurrent re-replications from one node
 * @param blocksPerScanThread blocks for each further report thread that an index scan uses
 * @param maxReportLeases full reports admitted concurrently
 * @param maxReportsPerSecond incremental reports above which the active delays its replies
 * @param maxQueuedReportBytes size of queued reports above which further reports are refused
 * @param maxSortedReportBytes off-heap memory in which full reports are sorted
 * @param maxDeferredReplicas reported replicas kept until the edit of their block arrives
 * @param maxQueuedDeletions replicas of deleted blocks kept until their node's next heartbeat
 * @param minExcessBytes index memory for excess and invalid replicas, apart from a share per block
 * @param minReusableSlots free table slots required before the allocator wraps around
 * @param minChecksumReplicas known replicas from which a node's reports are compared by checksum
 * @param topology rack by IP address or host name
 * @param allowedHosts addresses that may act as storage nodes
 * @param multiNodeHosts addresses that may register several nodes without Kerberos
 */
public record BlockOptions(
    long heartbeatIntervalMillis,
    long staleTimeoutMillis,
    long deadTimeoutMillis,
    long transferTimeoutMillis,
    int maxTransfersPerNode,
    int reportThreadCount,
    long blocksPerScanThread,
    int maxReportLeases,
    long maxReportsPerSecond,
    long maxQueuedReportBytes,
    long maxSortedReportBytes,
    long maxDeferredReplicas,
    long maxQueuedDeletions,
    long minExcessBytes,
    long minReusableSlots,
    long minChecksumReplicas,
    Map<String, String> topology,
    Predicate<InetAddress> allowedHosts,
    Predicate<InetAddress> multiNodeHosts) {

  public static Builder newBuilder() {
    return new Builder();
  }

  /** Starts with the production defaults. */
  public static final class Builder {
    /** Two words in an array that grows by doubling. */
    private static final int QUEUED_REPLICA_BYTES = 32;

    private Duration heartbeatInterval = Duration.ofSeconds(3);
    private Duration staleTimeout = Duration.ofSeconds(30);
    private Duration deadTimeout = Duration.ofMinutes(10);
    private Duration transferTimeout = Duration.ofMinutes(2);
    private int maxTransfersPerNode = 8;
    private int reportThreadCount = 1;
    private long blocksPerScanThread = 1 << 28;
    private int maxReportLeases = 32;
    private long maxReportsPerSecond = 20_000;
    private long maxQueuedReportBytes = 512L << 20;
    private long maxDeferredReplicas =
        HeapShare.DEFERRED_REPLICAS.getEntryLimit(QUEUED_REPLICA_BYTES, 1 << 23);
    private long maxQueuedDeletions =
        HeapShare.QUEUED_DELETIONS.getEntryLimit(QUEUED_REPLICA_BYTES, 1 << 24);
    private long maxSortedReportBytes = 512L << 20;
    private long minExcessBytes = 64 << 20;
    private long minReusableSlots = 1 << 22;
    private long minChecksumReplicas = 1 << 14;
    private Map<String, String> topology = Map.of();
    private Predicate<InetAddress> allowedHosts = InetAddress::isLoopbackAddress;
    private Predicate<InetAddress> multiNodeHosts = InetAddress::isLoopbackAddress;

    private Builder() {}

    public Builder setHeartbeatInterval(Duration heartbeatInterval) {
      this.heartbeatInterval = heartbeatInterval;
      return this;
    }

    public Builder setStaleTimeout(Duration staleTimeout) {
      this.staleTimeout = staleTimeout;
      return this;
    }

    public Builder setDeadTimeout(Duration deadTimeout) {
      this.deadTimeout = deadTimeout;
      return this;
    }

    public Builder setTransferTimeout(Duration transferTimeout) {
      this.transferTimeout = transferTimeout;
      return this;
    }

    public Builder setMaxTransfersPerNode(int maxTransfersPerNode) {
      this.maxTransfersPerNode = maxTransfersPerNode;
      return this;
    }

    public Builder setReportThreadCount(int reportThreadCount) {
      this.reportThreadCount = reportThreadCount;
      return this;
    }

    public Builder setBlocksPerScanThread(long blocksPerScanThread) {
      this.blocksPerScanThread = blocksPerScanThread;
      return this;
    }

    public Builder setMaxReportLeases(int maxReportLeases) {
      this.maxReportLeases = maxReportLeases;
      return this;
    }

    public Builder setMaxReportsPerSecond(long maxReportsPerSecond) {
      this.maxReportsPerSecond = maxReportsPerSecond;
      return this;
    }

    public Builder setMaxQueuedReportBytes(long maxQueuedReportBytes) {
      this.maxQueuedReportBytes = maxQueuedReportBytes;
      return this;
    }

    public Builder setMaxDeferredReplicas(long maxDeferredReplicas) {
      this.maxDeferredReplicas = maxDeferredReplicas;
      return this;
    }

    public Builder setMaxQueuedDeletions(long maxQueuedDeletions) {
      this.maxQueuedDeletions = maxQueuedDeletions;
      return this;
    }

    public Builder setMinReusableSlots(long minReusableSlots) {
      this.minReusableSlots = minReusableSlots;
      return this;
    }

    public Builder setMaxSortedReportBytes(long maxSortedReportBytes) {
      this.maxSortedReportBytes = maxSortedReportBytes;
      return this;
    }

    public Builder setMinExcessBytes(long minExcessBytes) {
      this.minExcessBytes = minExcessBytes;
      return this;
    }

    public Builder setMinChecksumReplicas(long minChecksumReplicas) {
      this.minChecksumReplicas = minChecksumReplicas;
      return this;
    }

    public Builder setTopology(Map<String, String> topology) {
      this.topology = topology;
      return this;
    }

    public Builder setAllowedHosts(Predicate<InetAddress> allowedHosts) {
      this.allowedHosts = allowedHosts;
      return this;
    }

    public Builder setMultiNodeHosts(Predicate<InetAddress> multiNodeHosts) {
      this.multiNodeHosts = multiNodeHosts;
      return this;
    }

    public BlockOptions build() {
      return new BlockOptions(
          heartbeatInterval.toMillis(),
          staleTimeout.toMillis(),
          deadTimeout.toMillis(),
          transferTimeout.toMillis(),
          maxTransfersPerNode,
          reportThreadCount,
          blocksPerScanThread,
          maxReportLeases,
          maxReportsPerSecond,
          maxQueuedReportBytes,
          maxSortedReportBytes,
          maxDeferredReplicas,
          maxQueuedDeletions,
          minExcessBytes,
          minReusableSlots,
          minChecksumReplicas,
          Map.copyOf(topology),
          allowedHosts,
          multiNodeHosts);
    }
  }
}
