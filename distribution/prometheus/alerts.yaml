# Alert rules for a scrape job named qjfs. docs/manual/runbook.md has the response to each alert.
groups:
  - name: qjfs
    rules:
      - alert: QjfsNoActive
        expr: sum by (cluster_id) (qjfs_namespace_state{state="active"}) == 0
          or count by (cluster_id) (qjfs_journal_voter) unless on (cluster_id) qjfs_namespace_state
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No namespace server is active"}
      - alert: QjfsNoStandby
        expr: sum by (cluster_id) (qjfs_namespace_state{state="standby"}) == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No standby is ready to take over"}
      - alert: QjfsJournalQuorumAtRisk
        expr: sum by (cluster_id) (qjfs_journal_voter) - 1 <= max by (cluster_id) (qjfs_journal_servers) / 2
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Writes cannot survive the loss of another journal server"}
      - alert: QjfsServerDown
        expr: up{job="qjfs"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A server does not answer"}
      - alert: QjfsJournalDiskError
        expr: qjfs_journal_disk_error == 1 or qjfs_journal_damaged_segments > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "A journal server has a disk error or a damaged segment"}
      - alert: QjfsJournalSlow
        expr: qjfs_journal_sync_latency_seconds > 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Journal syncs take more than 50 ms"}
      - alert: QjfsStandbyLagging
        expr: qjfs_lag_edits > 100000
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A standby is more than 100,000 edits behind"}
      - alert: QjfsDigestMismatch
        expr: increase(qjfs_digest_mismatches_total[1h]) > 0 or qjfs_namespace_state{state="diverged"} == 1
        labels: {severity: critical}
        annotations: {summary: "A namespace differs from the journaled state"}
      - alert: QjfsFrequentFailovers
        expr: sum by (cluster_id) (increase(qjfs_journal_events_total{event="takeover_completed"}[30m])) > 4
        labels: {severity: warning}
        annotations: {summary: "More than four takeovers in 30 minutes"}
      - alert: QjfsCheckpointOld
        expr: time() - qjfs_checkpoint_timestamp_seconds > 6 * 3600 and qjfs_applied_txid > qjfs_checkpoint_txid
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The newest checkpoint is more than six hours old"}
      - alert: QjfsCheckpointCopiesLow
        expr: sum by (cluster_id) (qjfs_checkpoint_copy and on (cluster_id, server) qjfs_journal_voter)
          <= max by (cluster_id) (qjfs_journal_servers) / 2
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "No majority of the journal servers holds a checkpoint"}
      - alert: QjfsMissingBlocks
        expr: qjfs_missing_blocks > 0 and on (cluster_id, server) qjfs_namespace_state{state="active"} == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Blocks have no live replica"}
      - alert: QjfsStorageNodesDead
        expr: qjfs_storage_nodes{state="dead"} > 0 and on (cluster_id, server) qjfs_namespace_state{state="active"} == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Storage nodes are dead"}
      - alert: QjfsMemoryHigh
        expr: qjfs_memory_used_bytes / qjfs_memory_limit_bytes >= 0.9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The namespace uses 90% of its memory limit"}
      - alert: QjfsDiskLow
        expr: qjfs_disk_free_bytes < 5 * 2 ^ 30
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "A data directory has less than 5 GiB free"}
      - alert: QjfsCertificateExpiring
        expr: qjfs_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate expires within 30 days"}
      - alert: QjfsAuditEntriesDropped
        expr: increase(qjfs_audit_dropped_entries_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The audit log has lost entries"}
