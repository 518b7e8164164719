package io.qjfs.protocol.client;

/**
 * Timeouts with the meaning of the stock client's settings.
 *
 * @param connectTimeoutMillis {@code ipc.client.connect.timeout}
 * @param pingIntervalMillis {@code ipc.ping.interval}: a ping follows each such interval in which
 *     calls are pending and no byte arrives
 * @param readTimeoutMillis {@code ipc.client.rpc-timeout.ms}: all pending calls fail after no byte
 *     has arrived for this long, rounded up to a multiple of a shorter ping interval
 */
public record RpcTimeouts(int connectTimeoutMillis, int pingIntervalMillis, int readTimeoutMillis) {
  public static final RpcTimeouts STOCK_DEFAULTS = new RpcTimeouts(20_000, 60_000, 120_000);

  public RpcTimeouts {
    if (connectTimeoutMillis <= 0 || pingIntervalMillis <= 0 || readTimeoutMillis <= 0) {
      throw new IllegalArgumentException(
          ("Timeouts must be positive: connectTimeoutMillis=%d, pingIntervalMillis=%d,"
                  + " readTimeoutMillis=%d")
              .formatted(connectTimeoutMillis, pingIntervalMillis, readTimeoutMillis));
    }
    pingIntervalMillis = Math.min(pingIntervalMillis, readTimeoutMillis);
  }
}
