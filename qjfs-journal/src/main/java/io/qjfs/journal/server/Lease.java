package io.qjfs.journal.server;

import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.io.Connection;
import io.qjfs.journal.io.TickClock;
<<<<<<< HEAD
||||||| 988b1ed
import java.time.Duration;
=======
import java.util.concurrent.TimeUnit;
>>>>>>> unreleased
import org.jspecify.annotations.Nullable;

/**
 * Keeps other candidates away from a live writer. It affects availability, never safety.
 *
 * <p>The kernel of a slow or paused process still acknowledges TCP segments. A holder whose machine
 * does not gets a shorter timeout. See journal/lease-timeout.md.
 */
final class Lease {
  /** The timeout for a silent machine, in heartbeat periods. */
  private static final int MACHINE_TIMEOUT_HEARTBEATS = 3;

  /** Linux delays an acknowledgement by 40 ms, whatever the lease timeout. */
  private static final long MIN_MACHINE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The probes of one machine timeout must fit in a congestion window of ten segments. */
  private static final int PROBE_INTERVAL_TICKS = 2;

  private final TickClock clock;
<<<<<<< HEAD
  private long timeoutNanos;
||||||| 988b1ed
  private final Duration timeout;
=======
  private final JournalOptions options;
  private final JournalCounters counters;
>>>>>>> unreleased
  private @Nullable String holderId;
  private long renewedNanos;
  private long timeoutNanos;
  private long probeNanos;

<<<<<<< HEAD
  Lease(TickClock clock) {
||||||| 988b1ed
  Lease(TickClock clock, Duration timeout) {
=======
  /** The longest time without an acknowledgement since the last renewal. */
  private long machineSilenceNanos;

  Lease(TickClock clock, JournalOptions options, JournalCounters counters) {
>>>>>>> unreleased
    this.clock = clock;
<<<<<<< HEAD
||||||| 988b1ed
    this.timeout = timeout;
=======
    this.options = options;
    this.counters = counters;
>>>>>>> unreleased
    this.renewedNanos = clock.getNanos();
  }

  /** Grants or renews the lease. */
  void grantTo(String clientId, long leaseTimeoutNanos) {
    timeoutNanos = leaseTimeoutNanos;
    holderId = clientId;
    renewedNanos = clock.getNanos();
    timeoutNanos = options.leaseTimeout().toNanos();
    machineSilenceNanos = 0;
  }

  /** Keeps the lease for the claim of the successor in a handover. Nobody serves meanwhile. */
  void reserveFor(String successorId) {
    grantTo(successorId);
    timeoutNanos = options.getResponseTimeoutNanos();
  }

  /** Handles a message of the writer, and records the silence before it. */
  void renewFor(String clientId) {
    if (holderId != null && getSilenceNanos() > 2 * options.getTickNanos()) {
      counters.recordLeaseSilence(
          roundToMillis(getSilenceNanos()), roundToMillis(machineSilenceNanos));
    }
    grantTo(clientId);
  }

  /** Rounds down to whole ticks, which bounds the size of the histograms. */
  private long roundToMillis(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(nanos - nanos % options.getTickNanos());
  }

  /** Called on each tick. Returns whether to send the holder something to acknowledge. */
  boolean checkMachine(Connection holderConnection) {
    long silenceNanos = getSilenceNanos();
    if (holderId == null || silenceNanos <= 2 * options.getTickNanos()) {
      return false;
    }
    machineSilenceNanos =
        Math.clamp(holderConnection.getUnansweredNanos(), machineSilenceNanos, silenceNanos);
    if (silenceNanos < options.getHeartbeatNanos()
        || !clock.hasElapsed(probeNanos, PROBE_INTERVAL_TICKS * options.getTickNanos())) {
      return false;
    }
    probeNanos = clock.getNanos();
    return true;
  }

  void release() {
    holderId = null;
  }

  boolean isExpired() {
<<<<<<< HEAD
    return holderId != null && clock.hasElapsed(renewedNanos, timeoutNanos);
||||||| 988b1ed
    return holderId != null && clock.hasElapsed(renewedNanos, timeout);
=======
    return holderId != null && (isMachineSilent() || clock.hasElapsed(renewedNanos, timeoutNanos));
  }

  boolean isMachineSilent() {
    return machineSilenceNanos
        >= Math.max(
            MACHINE_TIMEOUT_HEARTBEATS * options.getHeartbeatNanos(), MIN_MACHINE_TIMEOUT_NANOS);
>>>>>>> unreleased
  }

  boolean isAvailableTo(String clientId) {
    return holderId == null || holderId.equals(clientId);
  }

  @Nullable String getHolderId() {
    return holderId;
  }

  long getSilenceNanos() {
    return clock.getNanos() - renewedNanos;
  }
}
