package io.qjfs.simulation.cluster;

import io.qjfs.journal.JournalOptions;
import io.qjfs.simulation.environment.World;
import java.time.Duration;

/** The topology, options and speeds of one run. */
public record ClusterSettings(
    int journalServerCount,
    int namespaceServerCount,
    JournalOptions options,
    long maxNetworkLatencyNanos,
    long maxDiskLatencyNanos) {

  /** Draws settings whose sizes are tiny, so that every limit is reached often. */
  public static ClusterSettings drawSettings(World world) {
    var options =
        new JournalOptions(
            JournalOptions.DEFAULTS.leaseTimeout(),
            Duration.ofMillis(world.drawLogUniform(800, 5000)),
            Duration.ofMillis(world.drawLogUniform(800, 5000)),
            Duration.ofMillis(world.drawLogUniform(800, 5000)),
            Duration.ofSeconds(1),
            Duration.ofSeconds(2),
            (int) world.drawLogUniform(256, 8192),
            (int) world.drawLogUniform(64, 4096),
            (int) world.drawLogUniform(512, 16384),
            (int) world.drawLogUniform(1024, 8192));
    return new ClusterSettings(
        world.drawBoolean(0.65) ? 3 : 5,
        world.drawBoolean(0.5) ? 2 : 3,
        options,
        world.drawLogUniform(100 * World.MICROSECOND, 10 * World.MILLISECOND),
        20 * World.MILLISECOND);
  }
}
