package io.qjfs.blocks.recovery;

import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.node.StorageNode;

/**
 * The timeouts that the attempts of one block recovery share. They decide how soon it ends and with
 * how many replicas, never whether a synced byte is kept. Not thread-safe.
 */
final class RecoveryTimer {
  private static final long HEARTBEAT_TOLERANCE_MILLIS = 2000;

  /** Well above the 60 s for which a DataNode waits for a writer's thread. */
  private static final long MAX_COMMAND_TIMEOUT_MILLIS = 300_000;

  private final ServiceClock clock;
  private final long startMillis;

  /** The time within which a responsive node sends a heartbeat. */
  private final long windowMillis;

  private long commandTimeoutMillis;

  RecoveryTimer(ServiceClock clock, long heartbeatIntervalMillis) {
    this.clock = clock;
    startMillis = clock.getTimeMillis();
    windowMillis = computeWindowMillis(heartbeatIntervalMillis);
    commandTimeoutMillis = getInitialTimeoutMillis();
  }

  static long computeWindowMillis(long heartbeatIntervalMillis) {
    return heartbeatIntervalMillis + HEARTBEAT_TOLERANCE_MILLIS;
  }

  boolean hasRecentResult(RecoveryQueue queue) {
    return queue.hasResultSince(clock.getTimeMillis() - windowMillis);
  }

  private long getInitialTimeoutMillis() {
    return 2 * windowMillis;
  }

  /** A new attempt voids the results of the last, so a slow node needs a longer timeout. */
  void doubleTimeout() {
    commandTimeoutMillis = Math.min(2 * commandTimeoutMillis, MAX_COMMAND_TIMEOUT_MILLIS);
  }

  boolean hasMaxTimeout() {
    return commandTimeoutMillis >= MAX_COMMAND_TIMEOUT_MILLIS;
  }

  long getTimeMillis() {
    return clock.getTimeMillis();
  }

  boolean isWithinWindow(long sinceMillis) {
    return clock.getTimeMillis() - sinceMillis <= windowMillis;
  }

  boolean isResponsive(StorageNode node) {
    return node.isLive() && isWithinWindow(node.getLastContactMillis());
  }

  /** Returns whether the node has sent a heartbeat after the deadline of its command. */
  boolean isTimedOut(StorageNode node, long commandMillis) {
    return node.getLastContactMillis() - commandMillis > commandTimeoutMillis;
  }

  boolean isOverdue() {
    return clock.getTimeMillis() - startMillis > getInitialTimeoutMillis();
  }
}
