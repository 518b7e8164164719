package io.qjfs.blocks.copy;

import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.NodeReportState;
import io.qjfs.blocks.node.StorageNode;

/**
 * Asks the nodes whose locations were copied for their own full reports, a few at a time.
 * Maintenance thread only.
 */
public final class CopyVerifier {
  private static final int INITIAL_DELAY_HEARTBEATS = 20;

  /** With the default heartbeat interval, 4,000 nodes take 75 minutes. */
  private static final int INTERVAL_HEARTBEATS = 3;

  private static final int NODES_PER_INTERVAL = 8;

  private final NodeRegistry registry;
  private final long heartbeatIntervalMillis;
  private long nextRequestMillis;

  public CopyVerifier(NodeRegistry registry, long heartbeatIntervalMillis) {
    this.registry = registry;
    this.heartbeatIntervalMillis = heartbeatIntervalMillis;
    nextRequestMillis = INITIAL_DELAY_HEARTBEATS * heartbeatIntervalMillis;
  }

  public void requestReports(long millisSinceLoad) {
    if (millisSinceLoad < nextRequestMillis) {
      return;
    }
    nextRequestMillis = millisSinceLoad + INTERVAL_HEARTBEATS * heartbeatIntervalMillis;
    registry.getNodes().stream()
        .filter(StorageNode::isResponsive)
        .map(StorageNode::getReports)
        .filter(reports -> reports.isRegistrationCopied() && !reports.isReportRequired())
        .limit(NODES_PER_INTERVAL)
        .forEach(NodeReportState::requireProof);
  }
}
