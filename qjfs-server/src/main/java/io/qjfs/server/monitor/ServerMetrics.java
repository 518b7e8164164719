package io.qjfs.server.monitor;

import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.Membership;
import io.qjfs.namespace.memory.MemoryStatistics;
import io.qjfs.protocol.server.RpcStatistics;
import io.qjfs.server.report.ServerStates;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.status.ProcessStatus;
import io.qjfs.server.status.UsageStatus;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives metrics from a server's status at scrape time, so they add nothing to a client call. */
final class ServerMetrics {
  private static final double MILLIS_PER_SECOND = 1e3;
  private static final double MICROS_PER_SECOND = 1e6;

  private final PrometheusMetrics metrics;

  private ServerMetrics(ClusterConfig config, String serverId, ProcessStatus process) {
    metrics = new PrometheusMetrics(config.clusterId(), serverId);
    metrics.addGauge(
        "certificate_expiry_timestamp_seconds",
        "When the certificate chain expires.",
        process.certificateExpiryMillis() / MILLIS_PER_SECOND);
    metrics.addGauge(
        "disk_free_bytes", "Usable space for the data directory.", process.usableDiskBytes());
    metrics.addGauge(
        "checkpoint_copy",
        "1 if the server holds a verified checkpoint that the journal continues.",
        process.holdsCheckpoint());
    metrics.addGauge(
        "heap_used_bytes",
        "Used Java heap.",
        Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
    metrics.addCounter("heap_allocated_bytes", "Java heap allocation.", process.allocatedBytes());
  }

  static PrometheusMetrics collectMetrics(
      ClusterConfig config, NamespaceServerStatus status, UsageStatus usage) {
    ServerMetrics collector = new ServerMetrics(config, status.id(), status.process());
    NamespaceServerStatus.Namespace namespace = status.namespace();
    collector.addMemberCount(
        config, namespace == null ? Membership.NONE : namespace.journal().getMembership());
    collector.addNamespaceServer(status);
    collector.addUsage(usage);
    if (config.security().exportsUserMetrics()) {
      collector.addRanking("user", usage.load().users());
      collector.addRanking("context", usage.load().jobs());
    }
    return collector.metrics;
  }

  static PrometheusMetrics collectMetrics(ClusterConfig config, JournalProcessStatus status) {
    ServerMetrics collector = new ServerMetrics(config, status.id(), status.process());
    collector.addMemberCount(config, status.getMembership());
    collector.addJournalServer(status);
    return collector.metrics;
  }

  private void addMemberCount(ClusterConfig config, Membership membership) {
    int memberCount = membership.memberIds().size();
    metrics.addGauge(
        "journal_servers",
        "Members of the journal.",
        memberCount > 0 ? memberCount : config.journalServers().size());
  }

  private void addNamespaceServer(NamespaceServerStatus status) {
    for (NamespaceServerStatus.State state : NamespaceServerStatus.State.values()) {
      metrics.addGauge(
          "namespace_state",
          "1 for the current state.",
          state == status.state(),
          "state",
          ServerStates.getStateName(state));
    }
    metrics.addCounter(
        "digest_mismatches",
        "Differences from the journaled digest.",
        status.digestMismatchCount());
    metrics.addCounter(
        "audit_dropped_entries", "Lost audit log entries.", status.droppedAuditEntryCount());
    if (!status.takeovers().isEmpty()) {
      addClientPhases(status.takeovers().getLast().clientPhases());
    }
    addCalls("read", status.reads());
    addCalls("change", status.changes());
    CheckpointInfo checkpoint = status.lastCheckpoint();
    if (checkpoint != null) {
      metrics.addGauge(
          "checkpoint_txid", "Txid of the newest local checkpoint.", checkpoint.txid());
      metrics.addGauge(
          "checkpoint_timestamp_seconds",
          "Time of the newest local checkpoint.",
          checkpoint.createdMillis() / MILLIS_PER_SECOND);
    }
    NamespaceServerStatus.Namespace namespace = status.namespace();
    if (namespace != null) {
      addNamespace(namespace);
      addJournalClient(namespace.journal());
      addBlocks(namespace.blocks());
    }
  }

  private void addCalls(String kind, NamespaceServerStatus.Calls calls) {
    metrics.addCounter("calls", "Answered client calls.", calls.count(), "kind", kind);
    metrics.addCounter(
        "call_errors", "Client calls answered with an error.", calls.errorCount(), "kind", kind);
    Map.of("p50", calls.p50Micros(), "p99", calls.p99Micros(), "max", calls.maxMicros())
        .forEach(
            (statistic, micros) ->
                metrics.addGauge(
                    "call_latency_seconds",
                    "Server-side latency in the last second.",
                    micros / MICROS_PER_SECOND,
                    "kind",
                    kind,
                    "statistic",
                    statistic));
  }

  private void addUsage(UsageStatus usage) {
    usage.load().methods().forEach(this::addMethod);
    metrics.addGauge(
        "access_time_queue_bytes",
        "Read files that await the update of their access time.",
        usage.accessQueueBytes());
    metrics.addCounter(
        "access_time_dropped_reads",
        "Reads that did not update an access time, because the queue was full.",
        usage.droppedAccessCount());
  }

  private void addMethod(String method, UsageStatus.MethodCalls calls) {
    metrics.addCounter("method_calls", "Answered calls.", calls.callCount(), "method", method);
    metrics.addCounter(
        "method_errors", "Calls answered with an error.", calls.errorCount(), "method", method);
    metrics.addCounter(
        "method_latency_seconds",
        "Sum of the server-side latencies.",
        calls.latencyMicros() / MICROS_PER_SECOND,
        "method",
        method);
  }

  private void addRanking(String label, List<UsageStatus.CallRate> rates) {
    for (UsageStatus.CallRate rate : rates) {
      metrics.addGauge(
          label + "_calls_per_second",
          "Moving average over 15 s, for the 20 highest.",
          rate.callsPerSecond(),
          label,
          rate.name());
    }
  }

  private void addMemory(MemoryStatistics memory) {
    metrics.addGauge("open_file_bytes", "Java heap of the open files.", memory.openFileBytes());
    metrics.addGauge(
        "open_file_limit_bytes", "Limit for the open files.", memory.openFileLimitBytes());
    metrics.addGauge(
        "client_record_bytes", "Client records of the retry table.", memory.clientRecordBytes());
    metrics.addCounter(
        "memory_refusals", "Changes refused for lack of memory.", memory.refusalCount());
  }

  private void addNamespace(NamespaceServerStatus.Namespace namespace) {
    metrics.addGauge("applied_txid", "Last applied edit.", namespace.appliedTxid());
    metrics.addGauge("files", "Files.", namespace.fileCount());
    metrics.addGauge("open_files", "Files that are open for writing.", namespace.openFileCount());
    metrics.addGauge(
        "pending_replication_blocks",
        "Blocks that are being copied.",
        namespace.copiedBlockCount());
    metrics.addGauge("directories", "Directories.", namespace.directoryCount());
    metrics.addGauge(
        "memory_used_bytes",
        "Memory of inodes, blocks, open files and client records.",
        namespace.getUsedBytes());
    metrics.addGauge(
        "memory_limit_bytes", "Limit for the used memory.", namespace.memoryLimitBytes());
    if (namespace.memory() != null) {
      addMemory(namespace.memory());
    }
    RpcStatistics rpc = namespace.clientRpc();
    metrics.addGauge("client_connections", "Open client connections.", rpc.openConnections());
    metrics.addCounter(
        "authentication_failures", "Rejected client connections.", rpc.authenticationFailures());
    metrics.addCounter(
        "limited_connections", "Connections closed at a limit.", rpc.limitedConnections());
  }

  private void addJournalClient(JournalStatus journal) {
    metrics.addGauge("epoch", "Highest known epoch.", journal.epoch());
    metrics.addGauge(
        "lag_edits",
        "Committed edits that are not applied.",
        Math.max(0, journal.commitTxid() - journal.appliedTxid()));
    addJournalEvents(journal.eventCounts());
    JournalStatus.Takeover takeover = journal.lastTakeover();
    if (takeover != null) {
      addTakeoverPhase("detection", takeover.detectionMicros());
      addTakeoverPhase("claim", takeover.claimMicros());
      addTakeoverPhase("recovery", takeover.recoveryMicros());
      addTakeoverPhase("replay", takeover.replayMicros());
    }
  }

  private void addClientPhases(NamespaceServerStatus.@Nullable ClientPhases phases) {
    if (phases != null) {
      addTakeoverPhase("redirection", phases.redirectionMicros());
      addTakeoverPhase("reconnection", phases.reconnectionMicros());
      addTakeoverPhase("backlog", phases.backlogMicros());
      addTakeoverPhase("compilation", phases.compilationMicros());
    }
  }

  private void addTakeoverPhase(String phase, long micros) {
    metrics.addGauge(
        "last_takeover_seconds",
        "Phases of this server's last takeover.",
        micros / MICROS_PER_SECOND,
        "phase",
        phase);
  }

  private void addBlockCount(String name, String help, long count) {
    metrics.addGauge(
        name, help, count == BlockStatistics.UNKNOWN_COUNT ? Double.NaN : (double) count);
  }

  private void addBlocks(BlockStatistics blocks) {
    metrics.addGauge("blocks", "Blocks.", blocks.blockCount());
    addBlockCount("missing_blocks", "Blocks without a live replica.", blocks.missingBlockCount());
    addBlockCount(
        "unreachable_blocks",
        "Blocks whose replicas are all on stale nodes.",
        blocks.unreachableBlockCount());
    addBlockCount(
        "under_replicated_blocks",
        "Blocks with too few replicas.",
        blocks.underReplicatedBlockCount());
    addBlockCount("corrupt_blocks", "Blocks with an invalid replica.", blocks.corruptBlockCount());
    metrics.addGauge(
        "pending_deletion_replicas",
        "Replicas of deleted blocks that await a deletion command.",
        blocks.pendingDeletionCount());
    metrics.addGauge(
        "storage_capacity_bytes", "Capacity of the live storage nodes.", blocks.capacityBytes());
    metrics.addGauge(
        "storage_used_bytes", "Used space on the live storage nodes.", blocks.usedBytes());
    metrics.addGauge(
        "storage_failed_volumes",
        "Failed volumes of the live storage nodes.",
        blocks.failedVolumeCount());
    Map.of(
            "live",
            blocks.liveNodeCount(),
            "stale",
            blocks.staleNodeCount(),
            "dead",
            blocks.deadNodeCount())
        .forEach(
            (state, count) ->
                metrics.addGauge(
                    "storage_nodes",
                    "Storage nodes; stale ones are also live.",
                    count,
                    "state",
                    state));
  }

  private void addJournalServer(JournalProcessStatus status) {
    metrics.addGauge(
        "journal_voter",
        "1 if the server votes and stores the current edits.",
        ServerStates.isVoter(status));
    metrics.addGauge(
        "journal_disk_error",
        "1 if a disk error keeps the log closed.",
        status.diskError() != null);
    addJournalEvents(status.eventCounts());
    metrics.addGauge(
        "journal_max_lease_silence_seconds",
        "Longest silence of a lease holder that did not end its lease, since the start.",
        status.maxLeaseSilenceMicros() / MICROS_PER_SECOND);
    metrics.addGauge(
        "journal_max_machine_silence_seconds",
        "Longest silence of a lease holder's machine that did not end its lease, since the start.",
        status.maxMachineSilenceMicros() / MICROS_PER_SECOND);
    JournalServerStatus journal = status.journal();
    if (journal != null) {
      metrics.addGauge("journal_promised_epoch", "Promised epoch.", journal.promisedEpoch());
      metrics.addGauge("journal_synced_txid", "End of the durable log.", journal.syncedTxid());
      metrics.addGauge(
          "journal_purged_txid", "The log starts after this txid.", journal.purgedTxid());
      metrics.addGauge("journal_segments", "Segment files.", journal.segmentCount());
      metrics.addGauge(
          "journal_damaged_segments", "Segments that await repair.", journal.damagedSegmentCount());
      metrics.addGauge(
          "journal_sync_latency_seconds",
          "Moving average of a write and its sync.",
          journal.syncLatencyMicros() / MICROS_PER_SECOND);
    }
  }

  private void addJournalEvents(Map<JournalEvent, Long> counts) {
    // Zero counts are exported too: increase() cannot see the first event of a new series.
    for (JournalEvent event : JournalEvent.values()) {
      metrics.addCounter(
          "journal_events",
          "Infrequent journal protocol events.",
          counts.getOrDefault(event, 0L),
          "event",
          event.name().toLowerCase(Locale.ROOT));
    }
  }
}
