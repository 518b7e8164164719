package io.qjfs.server.report;

import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.common.Majority;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.namespace.memory.MemoryStatistics;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.status.ProcessStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds conditions that need an operator's attention. The alert rules use the same thresholds. */
final class ClusterWarnings {
  private static final long MIN_USABLE_DISK_BYTES = 5L << 30;
  private static final long MAX_SYNC_LATENCY_MICROS = 50_000;
  private static final int MAX_MEMORY_PERCENT = 90;

  private final List<String> warnings = new ArrayList<>();
  private final Instant time;

  private ClusterWarnings(Instant time) {
    this.time = time;
  }

  static List<String> findWarnings(
      Instant time,
      List<ServerReport<NamespaceServerStatus>> namespaceServers,
      List<ServerReport<JournalProcessStatus>> journalServers) {
    ClusterWarnings checker = new ClusterWarnings(time);
    namespaceServers.forEach(
        server -> FailoverReadiness.findNotReadyReason(server).ifPresent(checker.warnings::add));
    journalServers.forEach(
        server -> FailoverReadiness.findNotVotingReason(server).ifPresent(checker.warnings::add));
    checker.warnings.addAll(findDisconnectedVoters(namespaceServers, journalServers));
    findCopyShortage(journalServers).ifPresent(checker.warnings::add);
    checker.checkVoterCount(journalServers);
    ServerReport.getStatuses(namespaceServers).forEach(checker::checkNamespaceServer);
    ServerReport.getStatuses(journalServers).forEach(checker::checkJournalServer);
    return checker.warnings;
  }

  /** A journal server that reaches no other server cannot know that it is missing edits. */
  static List<String> findDisconnectedVoters(
      List<ServerReport<NamespaceServerStatus>> namespaceServers,
      List<ServerReport<JournalProcessStatus>> journalServers) {
    if (ServerReport.getStatuses(namespaceServers).stream()
        .noneMatch(status -> status.state() == NamespaceServerStatus.State.ACTIVE)) {
      return List.of();
    }
    return ServerReport.getStatuses(journalServers).stream()
        .filter(ServerStates::isVoter)
        .filter(status -> Objects.requireNonNull(status.journal()).leaseHolderId() == null)
        .map(
            status ->
                status.id() + " has no connection from the active; stop no other journal server")
        .toList();
  }

  static Stream<String> findOtherServers(
      List<ServerReport<JournalProcessStatus>> configured,
      List<ServerReport<JournalProcessStatus>> members) {
    return configured.stream()
        .map(ServerReport::id)
        .filter(id -> members.stream().noneMatch(member -> member.id().equals(id)))
        .map(
            id ->
                id
                    + " is no member of the journal; add it with 'qjfs admin journal add', or"
                    + " delete it from journal-servers");
  }

  static Optional<String> findCopyShortage(
      List<ServerReport<JournalProcessStatus>> journalServers) {
    long copyCount =
        ServerReport.getStatuses(journalServers).stream()
            .filter(status -> status.process().holdsCheckpoint())
            .count();
    int requiredCount = Majority.computeSize(journalServers.size());
    return copyCount >= requiredCount
        ? Optional.empty()
        : Optional.of(
            "Reachable journal servers hold %d of the %d required checkpoint copies; replace no other disk"
                .formatted(copyCount, requiredCount));
  }

  private void checkVoterCount(List<ServerReport<JournalProcessStatus>> servers) {
    long voterCount =
        ServerReport.getStatuses(servers).stream().filter(ServerStates::isVoter).count();
    if (voterCount < servers.size() && voterCount == Majority.computeSize(servers.size())) {
      warnings.add("The loss of another journal server stops service");
    }
    if (servers.size() % 2 == 0) {
      warnings.add(
          "%d journal servers tolerate no more failures than %d; add or remove one"
              .formatted(servers.size(), servers.size() - 1));
    }
  }

  private void checkNamespaceServer(NamespaceServerStatus status) {
    checkProcess(status.id(), status.process());
    if (status.digestMismatchCount() > 0) {
      warnings.add(
          "%s has had digest mismatches since it started: %d"
              .formatted(status.id(), status.digestMismatchCount()));
    }
    if (status.droppedAuditEntryCount() > 0) {
      warnings.add(
          "%s has dropped audit entries since it started: %d"
              .formatted(status.id(), status.droppedAuditEntryCount()));
    }
    NamespaceServerStatus.Namespace namespace = status.namespace();
    if (namespace == null) {
      return;
    }
    namespace.journal().servers().stream()
        .map(JournalStatus.Server::refusal)
        .filter(Objects::nonNull)
        .forEach(warnings::add);
    BlockStatistics blocks = namespace.blocks();
    long memoryPercent = 100 * namespace.getUsedBytes() / namespace.memoryLimitBytes();
    if (memoryPercent >= MAX_MEMORY_PERCENT) {
      warnings.add("%s uses %d%% of its memory limit".formatted(status.id(), memoryPercent));
    }
    MemoryStatistics memory = namespace.memory();
    long openFilePercent = 100 * memory.openFileBytes() / memory.openFileLimitBytes();
    if (openFilePercent >= MAX_MEMORY_PERCENT) {
      warnings.add(
          "%s uses %d%% of its memory for open files".formatted(status.id(), openFilePercent));
    }
    if (status.state() == NamespaceServerStatus.State.ACTIVE) {
      if (blocks.missingBlockCount() > 0) {
        warnings.add("Blocks without a live replica: " + blocks.missingBlockCount());
      }
      if (blocks.unreachableBlockCount() > 0) {
        warnings.add(
            "Blocks whose replicas are all on stale nodes: " + blocks.unreachableBlockCount());
      }
      if (namespace.safeMode()) {
        warnings.add("Safe mode is on, so changes are refused");
      }
      if (blocks.staleNodeCount() > 0) {
        warnings.add("Storage nodes without a recent heartbeat: " + blocks.staleNodeCount());
      }
      if (blocks.failedVolumeCount() > 0) {
        warnings.add("Failed volumes on storage nodes: " + blocks.failedVolumeCount());
      }
      if (namespace.importPending()) {
        warnings.add("No imported replica is deleted until 'qjfs admin finalize-import'");
      }
      if (blocks.deadNodeCount() > 0) {
        warnings.add("Dead storage nodes: " + blocks.deadNodeCount());
      }
    }
  }

  private void checkJournalServer(JournalProcessStatus status) {
    checkProcess(status.id(), status.process());
    JournalServerStatus journal = status.journal();
    if (journal != null && journal.damagedSegmentCount() > 0) {
      warnings.add(
          "%s has damaged segments: %d".formatted(status.id(), journal.damagedSegmentCount()));
    }
    if (journal != null && journal.syncLatencyMicros() > MAX_SYNC_LATENCY_MICROS) {
      warnings.add(
          "%s needs %d ms per sync".formatted(status.id(), journal.syncLatencyMicros() / 1000));
    }
  }

  private void checkProcess(String id, ProcessStatus process) {
    Instant expiryTime = Instant.ofEpochMilli(process.certificateExpiryMillis());
    if (expiryTime.isBefore(time.plus(TlsIdentity.EXPIRY_WARNING_PERIOD))) {
      warnings.add("The certificate of %s expires at %s".formatted(id, expiryTime));
    }
    if (process.configWarning() != null) {
      warnings.add(id + " " + process.configWarning());
    }
    if (process.usableDiskBytes() < MIN_USABLE_DISK_BYTES) {
      warnings.add(
          "%s has %d MiB of free disk space".formatted(id, process.usableDiskBytes() >> 20));
    }
  }
}
