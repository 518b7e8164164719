package io.qjfs.protocol.server;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Reserves the last eighth of a port's connections for owners that have few. A connection's owner
 * is its source address until the handshake ends, and then its user. Thread-safe.
 */
final class ConnectionShares {
  private static final int RESERVE_DIVISOR = 8;
  private static final int SHARE_DIVISOR = 64;
  private static final int MIN_SHARE = 4;

  private final Map<Object, Integer> connectionCounts = new ConcurrentHashMap<>();
  private final int unreservedCount;
  private final int share;

  ConnectionShares(int maxConnections) {
    unreservedCount = maxConnections - maxConnections / RESERVE_DIVISOR;
    share = Math.max(MIN_SHARE, maxConnections / SHARE_DIVISOR);
  }

  /** Counts a connection. Returns false if it may not stay open as one of {@code openCount}. */
  boolean addConnection(Object owner, int openCount) {
    return connectionCounts.merge(owner, 1, Integer::sum) <= share || openCount <= unreservedCount;
  }

  void removeConnection(Object owner) {
    connectionCounts.computeIfPresent(owner, (_, count) -> count == 1 ? null : count - 1);
  }

  boolean exceedsShare(Object owner) {
    return connectionCounts.getOrDefault(owner, 0) > share;
  }

  String describeRefusal(Object owner) {
    return "%s has more than %d connections, and more than %d are open"
        .formatted(owner, share, unreservedCount);
  }
}
