package io.qjfs.server.failover;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.qjfs.blocks.health.StorageCoverage;
import io.qjfs.journal.PeerView;
import io.qjfs.journal.protocol.PeerReport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Hands over when a standby has been clearly better than this active for long enough. It compares
 * only what the servers can reach, because load would follow the role. Confined to the journal
 * executor.
 */
public final class HandoverPolicy {
  /** The active is worse if it reaches less than this fraction of the standby's storage nodes. */
  private static final double NODE_FRACTION = 0.8;

  /** Heartbeat phases cannot explain that only one server misses this many stopped nodes. */
  private static final long SIGNIFICANT_NODE_COUNT = 32;

  /** Exceeds the age of a standby's report. The nodes or clients are already a second late. */
  private static final long SHORT_DURATION_NANOS = MILLISECONDS.toNanos(500);

  // A standby forwards fewer calls without delaying them.
  private static final long MIN_FORWARDED_RATE = 1000;
  private static final double FORWARDED_FRACTION = 0.25;

  // If each server is cut from some clients, the role returns only for this many times the calls.
  private static final double RETURN_FACTOR = 1.5;
  private static final long RETURN_PERIOD_NANOS = MINUTES.toNanos(10);

  private static final int ROUND_TRIP_FACTOR = 4;
  private static final long MIN_ROUND_TRIP_DIFFERENCE_NANOS = MILLISECONDS.toNanos(100);
  static final long MIN_DURATION_NANOS = SECONDS.toNanos(1);
  private static final int MAX_BACKOFF_SHIFT = 6;

  /** A cause that begins later than this after a takeover has not followed the role. */
  private static final long BACKOFF_RESET_NANOS = SECONDS.toNanos(10);

  /** Why the active is worse than a standby. */
  public enum Cause {
    STORAGE_NODES,
    JOURNAL_ROUND_TRIP,
    CLIENTS
  }

  /** A handover that is due once its cause has lasted for {@code delayNanos}. */
  public record Handover(String successorId, Cause cause, String details, long delayNanos) {}

  private final long heartbeatIntervalNanos;
  private final Consumer<Handover> listener;
  private boolean isWorse;
  private long worseSinceNanos;
  private long activeSinceNanos;

  /**
   * The most since {@link #worseSinceNanos}: a report of the standby is older than this server's
   * latest count.
   */
  private long maxNodeCount;

  private int backoffShift;

  // Of the last handover with the cause CLIENTS: the calls per second that the successor forwarded.
  private long handoverRate;
  private long handoverNanos;

  /** {@code listener} receives each handover that has started. */
  public HandoverPolicy(Duration heartbeatInterval, Consumer<Handover> listener) {
    this.heartbeatIntervalNanos = heartbeatInterval.toNanos();
    this.listener = listener;
  }

  /** Called instead of {@link #checkActive} while this server is not the active. */
  void clearObservation(long nowNanos) {
    activeSinceNanos = nowNanos;
    isWorse = false;
  }

  /**
   * Returns the part of this standby's {@code forwardedRate} that is evidence against the active.
   */
  long filterForwardedRate(long forwardedRate, long nowNanos) {
    boolean isRecent = nowNanos - handoverNanos < RETURN_PERIOD_NANOS;
    return isRecent && forwardedRate <= RETURN_FACTOR * handoverRate ? 0 : forwardedRate;
  }

  /** {@code handoverStarter} receives the successor's ID, and returns whether it has begun. */
  void checkActive(
      Predicate<String> handoverStarter,
      PeerView peers,
      StorageCoverage coverage,
      long callRate,
      long nowNanos) {
    maxNodeCount = Math.max(isWorse ? maxNodeCount : 0, coverage.reachableNodeCount());
    // A standby whose readiness lapses briefly does not restart the observation.
    if (!isWorse) {
      worseSinceNanos = nowNanos;
    }
    isWorse =
        peers.reports().stream()
            .anyMatch(
                standby -> compareWith(standby, peers.roundTripNanos(), callRate).isPresent());
    Optional<Handover> handover =
        peers.reports().stream()
            .filter(PeerReport::isPreferred)
            .flatMap(standby -> compareWith(standby, peers.roundTripNanos(), callRate).stream())
            .findFirst();
    if (worseSinceNanos - activeSinceNanos > BACKOFF_RESET_NANOS) {
      backoffShift = 0;
    }
    if (handover.isPresent()
        && nowNanos - worseSinceNanos >= handover.get().delayNanos() << backoffShift
        && handoverStarter.test(handover.get().successorId())) {
      // A cause that follows the role must not make the servers alternate quickly.
      backoffShift = Math.min(backoffShift + 1, MAX_BACKOFF_SHIFT);
      isWorse = false;
      if (handover.get().cause() == Cause.CLIENTS) {
        handoverRate = peers.reports().stream().mapToLong(HandoverPolicy::getForwardedRate).sum();
        handoverNanos = nowNanos;
      }
      listener.accept(handover.get());
    }
  }

  private Optional<Handover> compareWith(PeerReport standby, long roundTripNanos, long callRate) {
    long nodeCount = maxNodeCount;
    long standbyNodeCount = StorageCoverage.fromValues(standby.values()).reportedNodeCount();
    if (nodeCount < NODE_FRACTION * standbyNodeCount) {
      // The standby notices a node that has stopped up to one heartbeat interval later.
      boolean isSignificant = standbyNodeCount - nodeCount >= SIGNIFICANT_NODE_COUNT;
      return Optional.of(
          new Handover(
              standby.id(),
              Cause.STORAGE_NODES,
              "reachableNodeCount=%d, standbyNodeCount=%d".formatted(nodeCount, standbyNodeCount),
              isSignificant ? SHORT_DURATION_NANOS : MIN_DURATION_NANOS + heartbeatIntervalNanos));
    }
    // A preferred standby has this server's storage nodes, so the two causes cannot alternate.
    if (isSlower(roundTripNanos, standby.roundTripNanos())) {
      return Optional.of(
          new Handover(
              standby.id(),
              Cause.JOURNAL_ROUND_TRIP,
              "roundTripMillis=%d, standbyRoundTripMillis=%d"
                  .formatted(
                      NANOSECONDS.toMillis(roundTripNanos),
                      NANOSECONDS.toMillis(standby.roundTripNanos())),
              MIN_DURATION_NANOS));
    }
    long forwardedRate = getForwardedRate(standby);
    if (forwardedRate >= Math.max(MIN_FORWARDED_RATE, FORWARDED_FRACTION * callRate)
        && !isSlower(standby.roundTripNanos(), roundTripNanos)) {
      return Optional.of(
          new Handover(
              standby.id(),
              Cause.CLIENTS,
              "forwardedCallsPerSecond=%d, callsPerSecond=%d".formatted(forwardedRate, callRate),
              SHORT_DURATION_NANOS));
    }
    return Optional.empty();
  }

  /** A standby of release 0.3.0 reports none. */
  private static long getForwardedRate(PeerReport standby) {
    List<Long> values = standby.values();
    int index = FailoverMonitor.FORWARDED_RATE_INDEX;
    return values.size() > index ? values.get(index) : 0;
  }

  static boolean isSlower(long roundTripNanos, long otherNanos) {
    return roundTripNanos - otherNanos >= MIN_ROUND_TRIP_DIFFERENCE_NANOS
        && roundTripNanos / ROUND_TRIP_FACTOR >= otherNanos;
  }
}
