package io.qjfs.protocol;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the calls of one event loop for {@link RpcServer#redirectClients}. A client with Hadoop's
 * default backoff sleeps for about a second before it returns, which is worse than reconnecting in
 * the handover. Absent and late clients therefore count toward a limit.
 */
final class ClientRedirection {
  /** Half of the shortest sleep of Hadoop's default backoff. */
  static final long MAX_RETURN_NANOS = 250_000_000;

  static final int MIN_ABSENT_LIMIT = 8;
  private static final int CONNECTIONS_PER_ABSENT_CLIENT = 25;

  private final Map<Object, Long> dueNanosByConnection = new HashMap<>();
  private final Map<Object, Long> redirectNanosByConnection = new HashMap<>();
  private int absentLimit;

  /** Makes the connections due one after another over {@code durationNanos}. */
  void start(List<?> connections, long nowNanos, long durationNanos) {
    stop();
    absentLimit = Math.max(MIN_ABSENT_LIMIT, connections.size() / CONNECTIONS_PER_ABSENT_CLIENT);
    for (int index = 0; index < connections.size(); index++) {
      dueNanosByConnection.put(
          connections.get(index), nowNanos + durationNanos * index / connections.size());
    }
  }

  void stop() {
    dueNanosByConnection.clear();
    redirectNanosByConnection.clear();
  }

  boolean isRunning() {
    return !dueNanosByConnection.isEmpty();
  }

  /** Records a call, and returns whether it must be answered with StandbyException. */
  boolean tryRedirect(Object connection, int retryCount, long nowNanos) {
    if (retryCount != 0) {
      recordReturn(connection, nowNanos);
      return false;
    }
    Long dueNanos = dueNanosByConnection.get(connection);
    if (dueNanos == null
        || nowNanos - dueNanos < 0
        || redirectNanosByConnection.size() >= absentLimit) {
      return false;
    }
    dueNanosByConnection.remove(connection);
    redirectNanosByConnection.put(connection, nowNanos);
    return true;
  }

  /** Records that the client has retried a call or closed the connection. */
  void recordReturn(Object connection, long nowNanos) {
    Long redirectNanos = redirectNanosByConnection.get(connection);
    if (redirectNanos != null && nowNanos - redirectNanos <= MAX_RETURN_NANOS) {
      redirectNanosByConnection.remove(connection);
    }
  }
}
