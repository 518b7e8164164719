package io.qjfs.cli.admin;

import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.report.ClusterReport;
import io.qjfs.server.report.ServerReport;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Checks that the source of a backup has every change that was acknowledged before the backup. */
final class BackupFreshness {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private BackupFreshness() {}

  /**
   * Waits while {@code sourceId} catches up, and returns its position. Throws if it stops before it
   * is current.
   */
  static LogPosition waitUntilCurrent(AdminSession session, String sourceId) throws IOException {
    LogPosition required = null;
    LogPosition applied = null;
    long progressNanos = System.nanoTime();
    while (System.nanoTime() - progressNanos < PROGRESS_TIMEOUT.toNanos()) {
      ClusterReport report = session.collectReport();
      JournalStatus source = findJournalStatus(report, sourceId).orElse(null);
      if (source != null) {
        if (!source.getAppliedPosition().equals(applied)) {
          progressNanos = System.nanoTime();
        }
        applied = source.getAppliedPosition();
        if (required == null || required.getIncarnation() != applied.getIncarnation()) {
          required = findAcknowledgedBound(report, source).orElse(null);
        }
        // A later epoch has every commit, but may have dropped an uncommitted suffix.
        if (required != null
            && required.getIncarnation() == applied.getIncarnation()
            && (applied.txid() >= required.txid()
                || (applied.epoch() > required.epoch() && applied.txid() >= source.commitTxid()))) {
          return applied;
        }
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    String reason;
    if (applied == null) {
      reason = "it is unreachable or has not loaded a checkpoint";
    } else if (required == null) {
      reason = "no majority of voting journal servers is reachable";
    } else {
      reason = "it stays at %s, and the journal ends at %s".formatted(applied, required);
    }
    throw new IOException(
        "A backup of %s may lack acknowledged changes: %s. Use another --id, or --accept-stale."
            .formatted(sourceId, reason));
  }

  /** Returns a position at or after every change that was acknowledged before {@code report}. */
  private static Optional<LogPosition> findAcknowledgedBound(
      ClusterReport report, JournalStatus source) {
    List<LogPosition> voterEnds =
        ServerReport.getStatuses(report.journalServers()).stream()
            .filter(
                server ->
                    server.identity() == null
                        || server.identity().journalId().isCompatibleWith(source.journalId()))
            .flatMap(server -> Stream.ofNullable(server.journal()))
            .filter(JournalServerStatus::voter)
            .map(JournalServerStatus::getLogEnd)
            .toList();
    // An active's position is no bound, because it may have been deposed without knowing it.
    if (2 * voterEnds.size() <= report.journalServers().size()) {
      return Optional.empty();
    }
    return voterEnds.stream().max(Comparator.naturalOrder());
  }

  private static Optional<JournalStatus> findJournalStatus(ClusterReport report, String serverId) {
    return ServerReport.getStatuses(report.namespaceServers()).stream()
        .filter(status -> status.id().equals(serverId))
        .findFirst()
        .map(NamespaceServerStatus::namespace)
        .map(NamespaceServerStatus.Namespace::journal);
  }
}
