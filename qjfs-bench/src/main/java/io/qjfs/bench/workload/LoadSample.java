package io.qjfs.bench.workload;

import io.qjfs.bench.driver.Measurement;

/**
 * The calls that finished in one period.
 *
 * @param site calls of the fast driver and of the stock clients
 * @param stock calls of the stock clients only
 * @param provider calls of the clients with the qjfs failover provider
 */
public record LoadSample(
    double seconds, Measurement site, Measurement stock, Measurement provider) {
  public double getOperationsPerSecond() {
    return site.getOperationCount() / seconds;
  }

  /** Returns the sample of this period and the following one. It takes over this one's objects. */
  public LoadSample appendSample(LoadSample next) {
    return new LoadSample(
        seconds + next.seconds,
        site.addMeasurement(next.site),
        stock.addMeasurement(next.stock),
        provider.addMeasurement(next.provider));
  }
}
