package io.qjfs.bench.workload;

import io.qjfs.bench.driver.LatencyTimeline;
import io.qjfs.bench.driver.Measurement;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The calls that finished in one period.
 *
 * @param site calls of the fast driver, the holders of open files and the stock clients
 * @param stock calls of the stock clients only
 * @param provider calls of the clients with the qjfs failover provider
 * @param defaultTimeout calls of the stock clients with Hadoop's default timeouts
 */
public record LoadSample(
    double seconds,
    Measurement site,
    Measurement stock,
    Measurement provider,
    Measurement defaultTimeout) {
  /** A sample without calls of stock clients. */
  public LoadSample(double seconds, Measurement site) {
    this(seconds, site, new Measurement(), new Measurement(), new Measurement());
  }

  public double getOperationsPerSecond() {
    return site.getOperationCount() / seconds;
  }

  /** Returns the timeline of each kind of client that has made calls, by its {@code field} name. */
  public Map<String, LatencyTimeline> getTimelinesByField(String field) {
    String suffix = Character.toUpperCase(field.charAt(0)) + field.substring(1);
    Map<String, LatencyTimeline> timelines = new LinkedHashMap<>();
    timelines.put(field, site.getTimeline());
    timelines.put("established" + suffix, site.getEstablishedTimeline());
    timelines.put("stock" + suffix, stock.getTimeline());
    timelines.put("provider" + suffix, provider.getTimeline());
    timelines.put("defaultTimeout" + suffix, defaultTimeout.getTimeline());
    timelines.values().removeIf(timeline -> timeline.getIntervalCount() == 0);
    return timelines;
  }

  /** Returns the sample of this period and the following one. It takes over this one's objects. */
  public LoadSample appendSample(LoadSample next) {
    return new LoadSample(
        seconds + next.seconds,
        site.addMeasurement(next.site),
        stock.addMeasurement(next.stock),
        provider.addMeasurement(next.provider),
        defaultTimeout.addMeasurement(next.defaultTimeout));
  }
}
