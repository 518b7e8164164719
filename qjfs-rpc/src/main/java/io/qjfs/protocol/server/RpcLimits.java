package io.qjfs.protocol.server;

import java.time.Duration;

/**
 * Resource limits of one {@link RpcServer}.
 *
 * @param maxConnections further connections are closed at once
 * @param maxRequestBytes the largest frame of an authenticated connection
 * @param maxCallsPerUser outstanding calls of one user on one event loop, where each KiB of a
 *     request counts as another call. Beyond it the user's connections wait, except that each may
 *     always have two calls outstanding. A congested event loop lowers the limit.
 * @param maxBufferedBytes budget for small requests and unsent replies, beyond which the connection
 *     that holds the most is closed. Replies are off the heap, and count a quarter.
 * @param maxLargeFrameBytes budget for which large frames wait
 * @param idleTimeout closes a connection without traffic and without outstanding calls
 * @param stallTimeout closes a connection that takes this long to authenticate, to send one frame
 *     or to read one write of replies
 */
public record RpcLimits(
    int maxConnections,
    int maxRequestBytes,
    int maxCallsPerUser,
    long maxBufferedBytes,
    long maxLargeFrameBytes,
    Duration idleTimeout,
    Duration stallTimeout) {
  public static final RpcLimits DEFAULT =
      new RpcLimits(
          100_000,
          128 << 20,
          256,
          512L << 20,
          512L << 20,
          Duration.ofHours(1),
          Duration.ofMinutes(1));

  /** Returns these limits with at most the given sizes. */
  public RpcLimits limitBytes(long requestBytes, long bufferedBytes, long largeFrameBytes) {
    return new RpcLimits(
        maxConnections,
        (int) Math.min(maxRequestBytes, Math.min(requestBytes, largeFrameBytes)),
        maxCallsPerUser,
        Math.min(maxBufferedBytes, bufferedBytes),
        Math.min(maxLargeFrameBytes, largeFrameBytes),
        idleTimeout,
        stallTimeout);
  }

  /** Returns these limits with at most {@code connectionCount} connections. */
  public RpcLimits limitConnections(long connectionCount) {
    return new RpcLimits(
        (int) Math.min(maxConnections, connectionCount),
        maxRequestBytes,
        maxCallsPerUser,
        maxBufferedBytes,
        maxLargeFrameBytes,
        idleTimeout,
        stallTimeout);
  }
}
