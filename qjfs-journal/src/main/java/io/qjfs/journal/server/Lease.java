package io.qjfs.journal.server;

import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.io.TickClock;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps other candidates away from a live writer. It affects availability, never safety. Machine
 * heartbeats shorten it for a silent machine, and extend it for a running one. See
 * journal/machine-heartbeats.md.
 */
final class Lease {
  private static final Logger LOG = LoggerFactory.getLogger(Lease.class);

  /** A machine's silence is logged once it has lasted this fraction of its timeout. */
  private static final int LOGGED_SILENCE_DIVISOR = 3;

  private final TickClock clock;
  private final JournalOptions options;
  private final JournalCounters counters;
  private long timeoutNanos;
  private @Nullable String holderId;
  private long renewedNanos;

  /** The time since the writer's last contact in which another namespace server was heard. */
  private long machineSilenceNanos;

  private long tickNanos;

  Lease(TickClock clock, JournalOptions options, JournalCounters counters) {
    this.counters = counters;
    this.clock = clock;
    this.options = options;
    this.renewedNanos = clock.getNanos();
    this.tickNanos = renewedNanos;
  }

  /** Grants or renews the lease. */
  void grantTo(String clientId, long leaseTimeoutNanos) {
    if (clientId.equals(holderId)) {
      recordMachineContact();
    }
    machineSilenceNanos = 0;
    timeoutNanos = leaseTimeoutNanos;
    holderId = clientId;
    renewedNanos = clock.getNanos();
  }

  /** Records a message or a machine heartbeat of the writer. */
  void recordMachineContact() {
    if (holderId != null) {
      counters.recordMachineSilence(machineSilenceNanos);
    }
    if (holderId != null
        && machineSilenceNanos >= getMachineTimeoutNanos() / LOGGED_SILENCE_DIVISOR) {
      LOG.info(
          "The lease holder's machine was silent: holderId={}, silenceMillis={}, timeoutMillis={}",
          holderId,
          TimeUnit.NANOSECONDS.toMillis(machineSilenceNanos),
          TimeUnit.NANOSECONDS.toMillis(getMachineTimeoutNanos()));
    }
    machineSilenceNanos = 0;
  }

  void release() {
    holderId = null;
  }

  /** Called at each tick. {@code writer} is null while the lease is reserved for a successor. */
  boolean pollExpiry(@Nullable Peer writer, Collection<Peer> peers) {
    long elapsedNanos = clock.getNanos() - tickNanos;
    tickNanos = clock.getNanos();
    if (holderId == null) {
      return false;
    }
    if (writer == null || !sendsMachineHeartbeats(writer)) {
      return clock.hasElapsed(renewedNanos, timeoutNanos);
    }
    // If nobody is heard, the fault may be in the network or on this machine.
    if (peers.stream().anyMatch(peer -> !peer.clientId.equals(holderId) && hasContact(peer))) {
      machineSilenceNanos += elapsedNanos;
    }
    return machineSilenceNanos >= getMachineTimeoutNanos()
        || clock.hasElapsed(renewedNanos, timeoutNanos + JournalOptions.LEASE_EXTENSION.toNanos());
  }

  /** False if messages have continued without heartbeats: a firewall, or a watchdog that exited. */
  private boolean sendsMachineHeartbeats(Peer writer) {
    return writer.lastMachineHeartbeatNanos >= writer.lastMessageNanos - timeoutNanos / 4;
  }

  private boolean hasContact(Peer peer) {
    return !clock.hasElapsed(
        Math.max(peer.lastMessageNanos, peer.lastMachineHeartbeatNanos),
        options.getHeartbeatNanos() + 2 * options.getTickNanos());
  }

  private long getMachineTimeoutNanos() {
    return JournalOptions.computeMachineTimeoutNanos(timeoutNanos);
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

  long getMachineSilenceNanos() {
    return machineSilenceNanos;
  }
}
