package io.qjfs.simulation.cluster;

import static io.qjfs.simulation.environment.SimulationEnvironment.MICROSECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;

import io.qjfs.journal.JournalOptions;
import io.qjfs.simulation.environment.SimulationEnvironment;
import java.time.Duration;

/** The topology, options and speeds of one run. */
public record ClusterSettings(
    int journalServerCount,
    int namespaceServerCount,
    JournalOptions options,
    long maxNetworkLatencyNanos,
    long maxDiskLatencyNanos) {

  /** Draws settings whose sizes are tiny, so that every limit is reached often. */
  public static ClusterSettings drawSettings(SimulationEnvironment environment) {
    var options =
        new JournalOptions(
            JournalOptions.DEFAULTS.leaseTimeout(),
            Duration.ofMillis(environment.drawLogUniform(800, 5000)),
            Duration.ofMillis(environment.drawLogUniform(800, 5000)),
            Duration.ofMillis(environment.drawLogUniform(800, 5000)),
            Duration.ofSeconds(1),
            Duration.ofSeconds(2),
            (int) environment.drawLogUniform(256, 8192),
            (int) environment.drawLogUniform(64, 4096),
            (int) environment.drawLogUniform(512, 16384),
            (int) environment.drawLogUniform(1024, 8192));
    return new ClusterSettings(
        environment.drawBoolean(0.65) ? 3 : 5,
        environment.drawBoolean(0.5) ? 2 : 3,
        options,
        environment.drawLogUniform(100 * MICROSECOND, 10 * MILLISECOND),
        20 * MILLISECOND);
  }
}
