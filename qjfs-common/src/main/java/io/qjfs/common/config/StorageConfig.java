package io.qjfs.common.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/**
 * The {@code storage} section.
 *
 * @param heartbeatInterval the storage nodes' {@code dfs.heartbeat.interval}
 * @param staleTimeout time without a heartbeat after which a node is stale
 * @param deadTimeout time without a heartbeat after which a node's blocks are re-replicated
 * @param transferTimeout time after which an unfinished re-replication is issued again
 * @param maxTransfersPerNode concurrent re-replications from one node
 * @param reportThreads threads for full block reports; 0 selects half of the cores, at most 12
 * @param maxReportLeases full block reports admitted concurrently
 * @param topology the rack of each storage node, by IP address or host name
 * @param excludeFile the nodes to decommission or to put into maintenance
 * @param federationId the cluster ID that storage nodes store, if other nameservices share them
 */
public record StorageConfig(
    @Default("3s") @Range(min = 1, max = Range.HOUR_MILLIS) Duration heartbeatInterval,
    @Default("30s") @Range(max = Range.DECADE_MILLIS) Duration staleTimeout,
    @Default("10m") @Range(max = Range.DECADE_MILLIS) Duration deadTimeout,
    @Default("2m") @Range(min = 1000, max = Range.DECADE_MILLIS) Duration transferTimeout,
    @Default("8") @Range(min = 1, max = 10_000) int maxTransfersPerNode,
    @Default("0") @Range(max = 256) int reportThreads,
    @Default("32") @Range(min = 1, max = 1024) int maxReportLeases,
    @Reloadable Map<String, String> topology,
    @Reloadable Optional<Path> excludeFile,
    Optional<String> federationId) {

  public StorageConfig {
    if (federationId.isPresent() && !federationId.get().matches("[\\w.-]{1,200}")) {
      throw new InvalidValueException(
          "federation-id", "expected 1 to 200 letters, digits, '.', '_' or '-'");
    }
    if (staleTimeout.compareTo(heartbeatInterval) <= 0) {
      throw new InvalidValueException("stale-timeout", "expected more than heartbeat-interval");
    }
    if (deadTimeout.compareTo(heartbeatInterval) <= 0) {
      throw new InvalidValueException("dead-timeout", "expected more than heartbeat-interval");
    }
  }

  public int getReportThreadCount() {
    return reportThreads > 0
        ? reportThreads
        : Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 12);
  }
}
