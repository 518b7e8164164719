package io.qjfs.server.status;

import io.qjfs.journal.JournalStatus;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A promotion of server {@code id}.
 *
 * @param timeMillis when service resumed, in milliseconds since 1970
 * @param outageMillis the time for which no server could serve before it
 * @param isUpperBound whether no server observed the start of that time
 * @param clientDelayMillis the further time until a retried call arrived, plus the longest wait of
 *     such a call in the new active; null until it is measured, 2 s after the promotion
 */
public record Failover(
    String id,
    long timeMillis,
    String cause,
    long outageMillis,
    boolean isUpperBound,
    JournalStatus.Takeover phases,
    @Nullable Long clientDelayMillis) {
  private static final int MAX_RETAINED_COUNT = 32;

  /** Why a server ended its own epoch. */
  public record StepDown(long epoch, String reason) {}

  /** Converts the promotions of server {@code id} of release 0.3.0, which records no cause. */
  public static List<Failover> convertTakeovers(
      String id, List<NamespaceServerStatus.Takeover> takeovers) {
    return mergeFailovers(
        takeovers.stream()
            .map(
                takeover ->
                    new Failover(
                        id,
                        takeover.timeMillis(),
                        "Not recorded by release 0.3.0",
                        sumPhaseMillis(takeover.phases()),
                        false,
                        takeover.phases(),
                        null)));
  }

  public Failover withClientPhases(NamespaceServerStatus.ClientPhases clientPhases) {
    long delayMillis =
        Math.ceilDiv(clientPhases.redirectionMicros() + clientPhases.backlogMicros(), 1000);
    return new Failover(id, timeMillis, cause, outageMillis, isUpperBound, phases, delayMillis);
  }

  /** Returns the time from the previous active's last message to the promotion. */
  public static long sumPhaseMillis(JournalStatus.Takeover phases) {
    return Math.ceilDiv(
        phases.detectionMicros()
            + phases.claimMicros()
            + phases.recoveryMicros()
            + phases.replayMicros(),
        1000);
  }

  /** Returns the latest failovers, newest first, with the first complete one of each epoch. */
  public static List<Failover> mergeFailovers(Stream<Failover> failovers) {
    var failoversByEpoch = new TreeMap<Long, Failover>();
    failovers.forEach(
        failover ->
            failoversByEpoch.merge(
                failover.phases().epoch(),
                failover,
                (first, next) ->
                    first.clientDelayMillis() == null && next.clientDelayMillis() != null
                        ? next
                        : first));
    return failoversByEpoch.reversed().values().stream().limit(MAX_RETAINED_COUNT).toList();
  }
}
