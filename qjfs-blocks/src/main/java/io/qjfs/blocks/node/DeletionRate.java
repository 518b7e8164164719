package io.qjfs.blocks.node;

/**
 * Adapts the deletions per heartbeat to those that a node acknowledges. A DataNode queues any
 * number for its disks, and sends the acknowledgements after its next heartbeat. Thread-safe.
 */
public final class DeletionRate {
  /**
   * The constant rate of HDFS. A node does not acknowledge the deletion of a replica that it lacks.
   */
  private static final int MIN_LIMIT = 1000;

  private static final int MAX_LIMIT = 32_768;

  private int limit = MIN_LIMIT;
  private int lastSentCount;
  private int previousSentCount;
  private long acknowledgedCount;
  private long overdueCount;

  public synchronized void recordAcknowledgement() {
    acknowledgedCount++;
  }

  /** Counts a heartbeat. Returns the number of deletions that its reply may carry. */
  public synchronized int advanceLimit() {
    overdueCount = Math.max(0, overdueCount + previousSentCount - acknowledgedCount);
    if (acknowledgedCount == 0 && lastSentCount == 0) {
      overdueCount = 0;
      limit = MIN_LIMIT;
    } else if (overdueCount > limit / 2) {
      limit = Math.max(MIN_LIMIT, limit / 2);
    } else {
      limit = Math.clamp(2 * acknowledgedCount, limit, MAX_LIMIT);
    }
    acknowledgedCount = 0;
    previousSentCount = lastSentCount;
    lastSentCount = 0;
    return limit;
  }

  public synchronized void recordCommands(int deletionCount) {
    lastSentCount += deletionCount;
  }
}
