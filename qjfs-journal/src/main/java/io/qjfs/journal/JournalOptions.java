package io.qjfs.journal;

import io.qjfs.common.config.JournalConfig;
import io.qjfs.common.memory.HeapShare;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Timeouts and sizes of the journal. No value affects safety.
 *
 * @param leaseTimeout silence of the lease holder after which a journal server accepts a claim
 * @param confirmTimeout limit for a confirm round, for a probe, and for silence on a connection
 * @param commitTimeout time without commit progress after which the active steps down
 * @param progressTimeout limit between calls of {@link JournalClient#reportProgress}
 * @param clientContactTimeout time without client calls after which the active hands over to a
 *     standby that receives retried calls
 * @param scrubInterval delay between two checksum passes over a journal server's final segments
 * @param segmentBytes preallocated size of a segment file
 * @param cacheBytes committed batches that a journal server keeps in memory
 * @param windowBytes limit of unsynced bytes per stream
 * @param readBytes size at which a message with tailed or fetched batches is cut
 */
public record JournalOptions(
    Duration leaseTimeout,
    Duration confirmTimeout,
    Duration commitTimeout,
    Duration progressTimeout,
    Duration clientContactTimeout,
    Duration scrubInterval,
    int segmentBytes,
    int cacheBytes,
    int windowBytes,
    int readBytes) {

  private static final int MIN_LEASE_MILLIS = 20;

  /**
   * By this much a lost machine is replaced before the lease timeout. By default that precedes the
   * shortest client timeout, and outlasts the 300 ms for which a live migration pauses a machine.
   */
  private static final long MACHINE_LEAD_NANOS = 60_000_000;

  /**
   * Added to the lease timeout of a holder that sends machine heartbeats. After a burst of packet
   * loss, TCP retransmits after 200 ms, and again 400 ms later.
   */
  public static final Duration LEASE_EXTENSION = Duration.ofMillis(600);

  /** The production defaults. */
  public static final JournalOptions DEFAULTS =
      new JournalOptions(
          Duration.ofMillis(400),
          Duration.ofSeconds(2),
          Duration.ofSeconds(10),
          Duration.ofSeconds(5),
          Duration.ofSeconds(3),
          Duration.ofMinutes(10),
          32 << 20,
          4 << 20,
          16 << 20,
          448 << 10);

  public JournalOptions {
    if (leaseTimeout.toMillis() < MIN_LEASE_MILLIS) {
      throw new IllegalArgumentException(
          "journal.lease-timeout must be at least %d ms, but is %d ms"
              .formatted(MIN_LEASE_MILLIS, leaseTimeout.toMillis()));
    }
  }

  /** Applies the configuration to the defaults. No timeout is shorter than twice the lease. */
  public static JournalOptions fromConfig(JournalConfig config) {
    Duration minimum = config.leaseTimeout().multipliedBy(2);
    UnaryOperator<Duration> extend = timeout -> Collections.max(List.of(timeout, minimum));
    return new JournalOptions(
        config.leaseTimeout(),
        extend.apply(DEFAULTS.confirmTimeout),
        extend.apply(DEFAULTS.commitTimeout),
        extend.apply(DEFAULTS.progressTimeout),
        extend.apply(DEFAULTS.clientContactTimeout),
        DEFAULTS.scrubInterval,
        config.segmentBytes(),
        DEFAULTS.cacheBytes,
        DEFAULTS.windowBytes,
        DEFAULTS.readBytes);
  }

  /**
   * Returns the unapplied bytes at which a standby stops requesting edits: 64 MiB by default, and
   * less with a small heap.
   */
  public long getMaxUnappliedBytes() {
    return Math.min(4L * windowBytes, HeapShare.REPLAY.getLimitBytes());
  }

  /** Returns the limit for each step of a takeover that waits for journal disks. */
  public long getSyncTimeoutNanos() {
    return Math.max(confirmTimeout.toNanos(), commitTimeout.toNanos());
  }

  /** Returns the silence of a holder's machine that ends its lease: 340 ms by default. */
  public static long computeMachineTimeoutNanos(long leaseTimeoutNanos) {
    return Math.max(leaseTimeoutNanos - MACHINE_LEAD_NANOS, leaseTimeoutNanos / 20 * 9);
  }

  /** Returns the period at which timeouts are checked: 10 ms by default. */
  public long getTickNanos() {
    return leaseTimeout.toNanos() / 40;
  }

  /** Returns the period of heartbeats on every journal connection: 50 ms by default. */
  public long getHeartbeatNanos() {
    return leaseTimeout.toNanos() / 8;
  }
}
