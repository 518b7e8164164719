package io.qjfs.server.watchdog;

import io.qjfs.server.failover.Replacement;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Decides when a server without heartbeats loses its connections. It reads no clock. */
final class PauseDetector {
  /** A shorter stop, as by a tracer that attaches, costs clients less than a failover. */
  static final Duration STOP_TIMEOUT = Duration.ofMillis(50);

  /** Covers the journal thread's heartbeat period, so that the lease has expired before a reset. */
  static final Duration LEASE_MARGIN = Duration.ofMillis(100);

  private final Duration silenceTimeout;
  private final BooleanSupplier isStopped;
  private Duration silence = Duration.ZERO;
  private Replacement replacement = Replacement.NONE;
  private boolean isPauseReported;

  /** {@code isStopped} tells whether the kernel shows the server as stopped. */
  PauseDetector(Duration leaseTimeout, BooleanSupplier isStopped) {
    this.silenceTimeout = leaseTimeout.plus(LEASE_MARGIN);
    this.isStopped = isStopped;
  }

  void recordHeartbeat(Replacement replacement) {
    silence = Duration.ZERO;
    isPauseReported = false;
    this.replacement = replacement;
  }

  /** Counts a tick without a heartbeat. Returns true at most once per pause. */
  boolean recordSilentTick() {
    silence = silence.plus(HeartbeatChannel.TICK);
    if (isPauseReported) {
      return false;
    }
    boolean isLeaseExpired = silence.compareTo(silenceTimeout) >= 0;
    isPauseReported =
        switch (replacement) {
          // Clients that wait lose nothing, while refused clients use up their attempts.
          case NONE -> false;
          case UNREADY -> isLeaseExpired;
          case READY ->
              isLeaseExpired || (silence.compareTo(STOP_TIMEOUT) >= 0 && isStopped.getAsBoolean());
        };
    return isPauseReported;
  }

  Duration getSilence() {
    return silence;
  }
}
