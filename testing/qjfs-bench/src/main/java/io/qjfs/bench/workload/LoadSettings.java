package io.qjfs.bench.workload;

/**
 * The size of the site's traffic.
 *
 * @param load multiplier of the site's rates
 * @param connectionCount connections of the fast driver
 * @param threadCount threads of the fast driver
 * @param providerClients whether additional stock clients use the qjfs failover provider
 * @param reportIntervalMillis minimum time between a storage node's incremental reports while the
 *     driver pipelines
 */
public record LoadSettings(
    double load,
    int connectionCount,
    int threadCount,
    boolean providerClients,
    int reportIntervalMillis) {
  public static final int SITE_CONNECTION_COUNT = 10_000;

  public static int getDefaultConnectionCount(double load) {
    return (int) Math.max(1, Math.round(SITE_CONNECTION_COUNT * Math.min(1, load)));
  }

  public static int getDefaultThreadCount() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() * 5L / 16, 1, 16);
  }
}
