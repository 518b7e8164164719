package io.qjfs.server.monitor;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** The samples of one scrape. Names get the prefix {@code qjfs_}; labels are name, value pairs. */
final class PrometheusMetrics {
  private static final String PREFIX = "qjfs_";

  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private final Labels commonLabels;

  PrometheusMetrics(String clusterId, String serverId) {
    commonLabels = Labels.of("cluster_id", clusterId, "server", serverId);
  }

  void addGauge(String name, String help, long value, String... labels) {
    addGauge(name, help, (double) value, labels);
  }

  void addGauge(String name, String help, boolean value, String... labels) {
    addGauge(name, help, value ? 1.0 : 0.0, labels);
  }

  void addGauge(String name, String help, double value, String... labels) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder()
                .value(value)
                .labels(commonLabels.merge(Labels.of(labels)))
                .build());
  }

  void addCounter(String name, String help, long value, String... labels) {
    addCounter(name, help, (double) value, labels);
  }

  /** The writer appends {@code _total} to {@code name}. */
  void addCounter(String name, String help, double value, String... labels) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            CounterDataPointSnapshot.builder()
                .value(value)
                .labels(commonLabels.merge(Labels.of(labels)))
                .build());
  }

  byte[] formatText() throws IOException {
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
    counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(output, snapshots.build());
    return output.toByteArray();
  }
}
