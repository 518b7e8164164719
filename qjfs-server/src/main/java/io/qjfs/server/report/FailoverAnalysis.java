package io.qjfs.server.report;

import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.LeaseEnd;
import io.qjfs.server.report.OutageObserver.Outage;
import io.qjfs.server.status.Failover;
import io.qjfs.server.status.NamespaceServerStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the cause and the duration of a failover from what all servers report just after it. */
record FailoverAnalysis(
    String activeId, NamespaceServerStatus.Takeover takeover, Outage outage, ClusterReport report) {
  Failover createFailover() {
    JournalStatus.Takeover phases = takeover.phases();
    LeaseEnd leaseEnd = findLeaseEnd();
    // Journal servers measure the detection only from their own start.
    boolean isUpperBound =
        !outage.isStartObserved() && leaseEnd == null && outage.lastServiceMillis() > 0;
    long startMillis = isUpperBound ? outage.lastServiceMillis() : outage.startMillis();
    return new Failover(
        activeId,
        takeover.timeMillis(),
        describeCause(leaseEnd),
        Math.max(Failover.sumPhaseMillis(phases), takeover.timeMillis() - startMillis),
        isUpperBound,
        phases,
        null);
  }

  private String describeCause(@Nullable LeaseEnd leaseEnd) {
    if (leaseEnd == null && !outage.isStartObserved()) {
      return "The cluster started";
    }
    if (outage.noQuorumReason() != null) {
      return "The journal servers had no quorum: " + outage.noQuorumReason();
    }
    long previousEpoch = leaseEnd == null ? 0 : leaseEnd.epoch();
    String cause =
        leaseEnd == null ? activeId + " claimed a new epoch" : describeLeaseEnd(leaseEnd);
    for (NamespaceServerStatus status : ServerReport.getStatuses(report.namespaceServers())) {
      Failover.StepDown stepDown = status.lastStepDown();
      if (stepDown != null
          && stepDown.epoch() >= previousEpoch
          && isPreviousEpoch(stepDown.epoch())) {
        previousEpoch = stepDown.epoch();
        cause = status.id() + " " + stepDown.reason();
      }
    }
    return cause;
  }

  private static String describeLeaseEnd(LeaseEnd leaseEnd) {
    String id = leaseEnd.holderId();
    return switch (leaseEnd.reason()) {
      case HANDOVER -> "Planned failover from " + id;
      case CONNECTION_CLOSED -> id + " exited, or was killed or paused";
      case EXPIRED -> id + " stopped renewing its lease";
    };
  }

  /** Returns the most frequent account of the previous epoch's end. */
  private @Nullable LeaseEnd findLeaseEnd() {
    List<LeaseEnd> ends =
        ServerReport.getStatuses(report.journalServers()).stream()
            .flatMap(status -> Stream.ofNullable(status.lastLeaseEnd()))
            .filter(end -> isPreviousEpoch(end.epoch()))
            .toList();
    return ends.stream()
        .max(
            Comparator.comparingLong(LeaseEnd::epoch)
                .thenComparingInt(end -> Collections.frequency(ends, end)))
        .orElse(null);
  }

  /** Excludes the epochs whose end has caused an earlier failover. */
  private boolean isPreviousEpoch(long epoch) {
    long newEpoch = takeover.phases().epoch();
    return epoch < newEpoch
        && report.failovers().stream()
            .mapToLong(failover -> failover.phases().epoch())
            .noneMatch(other -> epoch < other && other < newEpoch);
  }
}
