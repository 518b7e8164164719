package io.qjfs.cli.admin;

import static java.util.Objects.requireNonNull;

import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.cli.support.TextTable;
import io.qjfs.cli.support.Units;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.server.report.ClusterReport;
import io.qjfs.server.report.FailoverReadiness;
import io.qjfs.server.report.ServerReport;
import io.qjfs.server.report.ServerStates;
import io.qjfs.server.status.Failover;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.stream.Collectors;

/** Formats a {@link ClusterReport} for a terminal. */
final class StatusText {
  private StatusText() {}

  static String formatReadiness(FailoverReadiness readiness) {
    return readiness.summary()
        + "."
        + readiness.obstacles().stream()
            .map(reason -> "\n  - " + reason)
            .collect(Collectors.joining());
  }

  static String formatReport(ClusterReport report) {
    StringBuilder text = new StringBuilder(report.service().summary()).append(".\n");
    text.append(formatReadiness(report.readiness())).append('\n');
    report.warnings().forEach(warning -> text.append("Warning: ").append(warning).append('\n'));
    text.append('\n')
        .append(formatNamespaceServers(report))
        .append('\n')
        .append(formatJournalServers(report));
    for (NamespaceServerStatus status : ServerReport.getStatuses(report.namespaceServers())) {
      if (status.id().equals(report.readiness().activeId())) {
        text.append('\n').append(formatTotals(report, status));
      }
    }
    if (!report.failovers().isEmpty()) {
      text.append('\n').append(formatFailovers(report));
    }
    return text.toString();
  }

  private static TextTable formatNamespaceServers(ClusterReport report) {
    TextTable table =
        new TextTable("NAMESPACE", "STATE", "EPOCH", "TXID", "LAG", "MEMORY", "CHECKPOINT");
    for (ServerReport<NamespaceServerStatus> server : report.namespaceServers()) {
      NamespaceServerStatus status = server.status();
      if (status == null) {
        table.addRow(server.id(), "unreachable");
      } else if (status.namespace() != null) {
        NamespaceServerStatus.Namespace namespace = status.namespace();
        CheckpointInfo checkpoint = status.lastCheckpoint();
        table.addRow(
            server.id(),
            ServerStates.getStateName(status.state()),
            namespace.journal().epoch(),
            namespace.appliedTxid(),
            Math.max(0, namespace.journal().commitTxid() - namespace.appliedTxid()),
            Units.formatBytes(namespace.getUsedBytes())
                + " of "
                + Units.formatBytes(namespace.memoryLimitBytes()),
            checkpoint == null
                ? "none"
                : "txid %d, %s"
                    .formatted(
                        checkpoint.txid(),
                        Units.formatAge(report.timeMillis() - checkpoint.createdMillis())));
      } else if (status.loadProgress() != null) {
        NamespaceServerStatus.LoadProgress progress = status.loadProgress();
        table.addRow(
            server.id(),
            "loading from %s: %s of %s, %d s left"
                .formatted(
                    progress.source(),
                    Units.formatBytes(progress.completedBytes()),
                    Units.formatBytes(progress.totalBytes()),
                    progress.remainingSeconds()));
      } else {
        table.addRow(server.id(), ServerStates.getStateName(status.state()));
      }
    }
    return table;
  }

  private static TextTable formatJournalServers(ClusterReport report) {
    TextTable table =
        new TextTable("JOURNAL", "STATE", "EPOCH", "SYNCED", "PURGED", "SYNC", "FREE DISK");
    for (ServerReport<JournalProcessStatus> server : report.journalServers()) {
      JournalProcessStatus status = server.status();
      if (status != null && status.journal() != null) {
        JournalServerStatus journal = status.journal();
        table.addRow(
            server.id(),
            ServerStates.getStateName(status),
            journal.promisedEpoch(),
            journal.syncedTxid(),
            journal.purgedTxid(),
            Units.formatMicros(journal.syncLatencyMicros()),
            Units.formatBytes(status.process().usableDiskBytes()));
      } else {
        table.addRow(
            server.id(), status == null ? "unreachable" : ServerStates.getStateName(status));
      }
    }
    return table;
  }

  private static TextTable formatTotals(ClusterReport report, NamespaceServerStatus active) {
    NamespaceServerStatus.Namespace namespace = requireNonNull(active.namespace());
    BlockStatistics blocks = namespace.blocks();
    TextTable table = new TextTable("Cluster", report.clusterId());
    table.addRow("Digests", report.getDigestSummary());
    table.addRow("Feature level", report.getFeatureLevel().getSummary());
    table.addRow(
        "Namespace",
        "%,d files, %,d directories".formatted(namespace.fileCount(), namespace.directoryCount()));
    table.addRow(
        "Blocks",
        "%,d; %s missing, %s under-replicated%s"
            .formatted(
                blocks.blockCount(),
                formatBlockCount(blocks.missingBlockCount()),
                formatBlockCount(blocks.underReplicatedBlockCount()),
                blocks.unreachableBlockCount() == 0
                    ? ""
                    : ", %s only on stale nodes"
                        .formatted(formatBlockCount(blocks.unreachableBlockCount()))));
    table.addRow(
        "Storage nodes",
        "%,d live, %,d silent, %,d dead"
            .formatted(
                blocks.liveNodeCount() - namespace.silentNodeCount(),
                namespace.silentNodeCount(),
                blocks.deadNodeCount()));
    table.addRow("Reads", formatCalls(active.reads()));
    table.addRow("Changes", formatCalls(active.changes()));
    return table;
  }

  private static String formatCalls(NamespaceServerStatus.Calls calls) {
    return "%,d/s, p99 %s".formatted(calls.perSecond(), Units.formatMicros(calls.p99Micros()));
  }

  private static TextTable formatFailovers(ClusterReport report) {
    TextTable table =
        new TextTable("FAILOVER", "TO", "EPOCH", "NO SERVICE", "CLIENTS BACK", "CAUSE");
    for (Failover failover : report.failovers()) {
      table.addRow(
          Instant.ofEpochMilli(failover.timeMillis()).truncatedTo(ChronoUnit.SECONDS),
          failover.id(),
          failover.phases().epoch(),
          formatDuration(failover, 0),
          failover.clientDelayMillis() == null
              ? "unknown"
              : formatDuration(failover, failover.clientDelayMillis()),
          failover.cause());
    }
    return table;
  }

  private static String formatDuration(Failover failover, long addedMillis) {
    return "%s%,d ms"
        .formatted(
            failover.isUpperBound() ? "at most " : "", failover.outageMillis() + addedMillis);
  }

  private static String formatBlockCount(long count) {
    return count == BlockStatistics.UNKNOWN_COUNT ? "(not known yet)" : "%,d".formatted(count);
  }
}
