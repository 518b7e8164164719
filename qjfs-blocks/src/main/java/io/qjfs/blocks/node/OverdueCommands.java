package io.qjfs.blocks.node;

/**
 * Decides when one node's unacknowledged commands call for a full report. A node does not answer a
 * command that it cannot execute, so only that report shows whether the index is wrong. A slow disk
 * has the same symptom, so the interval between reports grows. Thread-safe.
 */
public final class OverdueCommands {
  private static final int MIN_INTERVAL_HEARTBEATS = 40;
  private static final int MAX_INTERVAL_HEARTBEATS = 1200;

  private boolean hasOverdueCommand;
  private int intervalHeartbeats;
  private long heartbeatsSinceRequest;

  public synchronized void recordTimeout() {
    hasOverdueCommand = true;
  }

  /** Counts a heartbeat. Returns whether the node must be asked for a full report now. */
  public synchronized boolean takeReportRequest() {
    if (++heartbeatsSinceRequest < intervalHeartbeats || !hasOverdueCommand) {
      return false;
    }
    intervalHeartbeats =
        heartbeatsSinceRequest > 2 * MAX_INTERVAL_HEARTBEATS
            ? MIN_INTERVAL_HEARTBEATS
            : Math.clamp(2L * intervalHeartbeats, MIN_INTERVAL_HEARTBEATS, MAX_INTERVAL_HEARTBEATS);
    heartbeatsSinceRequest = 0;
    hasOverdueCommand = false;
    return true;
  }
}
