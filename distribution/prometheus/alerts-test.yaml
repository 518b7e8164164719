# Run with: promtool test rules alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'qjfs_namespace_state{cluster_id="c",server="s1",state="active"}', values: 1+0x420}
      - {series: 'qjfs_namespace_state{cluster_id="c",server="s1",state="standby"}', values: 1+0x420}
      - {series: 'qjfs_journal_voter{cluster_id="c",server="s1"}', values: 1+0x420}
      - {series: 'qjfs_journal_servers{cluster_id="c",server="s1"}', values: 3+0x420}
      - {series: 'up{cluster_id="c",server="s1",job="qjfs"}', values: 1+0x420}
      - {series: 'qjfs_journal_disk_error{cluster_id="c",server="s1"}', values: 0+0x420}
      - {series: 'qjfs_journal_sync_latency_seconds{cluster_id="c",server="s1"}', values: 0.001+0x420}
      - {series: 'qjfs_lag_edits{cluster_id="c",server="s1"}', values: 50+0x420}
      - {series: 'qjfs_digest_mismatches_total{cluster_id="c",server="s1"}', values: 0+0x420}
      - {series: 'qjfs_journal_events_total{cluster_id="c",server="s1",event="takeover_completed"}', values: 1+0x420}
      - {series: 'qjfs_checkpoint_timestamp_seconds{cluster_id="c",server="s1"}', values: 0+60x420}
      - {series: 'qjfs_checkpoint_txid{cluster_id="c",server="s1"}', values: 5+0x420}
      - {series: 'qjfs_applied_txid{cluster_id="c",server="s1"}', values: 9+0x420}
      - {series: 'qjfs_missing_blocks{cluster_id="c",server="s1"}', values: 0+0x420}
      - {series: 'qjfs_storage_nodes{cluster_id="c",server="s1",state="dead"}', values: 0+0x420}
      - {series: 'qjfs_memory_used_bytes{cluster_id="c",server="s1"}', values: 50+0x420}
      - {series: 'qjfs_memory_limit_bytes{cluster_id="c",server="s1"}', values: 100+0x420}
      - {series: 'qjfs_disk_free_bytes{cluster_id="c",server="s1"}', values: 90000000000+0x420}
      - {series: 'qjfs_certificate_expiry_timestamp_seconds{cluster_id="c",server="s1"}', values: 9000000+0x420}
      - {series: 'qjfs_audit_dropped_entries_total{cluster_id="c",server="s1"}', values: 0+0x420}
      - {series: 'qjfs_journal_voter{cluster_id="c",server="s2"}', values: 1+0x420}
      - {series: 'qjfs_journal_voter{cluster_id="c",server="s3"}', values: 1+0x420}
      - {series: 'qjfs_checkpoint_copy{cluster_id="c",server="s1"}', values: 1+0x420}
      - {series: 'qjfs_checkpoint_copy{cluster_id="c",server="s2"}', values: 1+0x420}
      - {series: 'qjfs_checkpoint_copy{cluster_id="c",server="s3"}', values: 0+0x420}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7h
        exp_samples: []
  - name: every alert fires on its condition
    interval: 1m
    input_series:
      - {series: 'qjfs_namespace_state{cluster_id="c",server="s1",state="active"}', values: 1+0x420}
      - {series: 'qjfs_namespace_state{cluster_id="c",server="s1",state="standby"}', values: 0+0x420}
      - {series: 'qjfs_journal_voter{cluster_id="c",server="s1"}', values: 0+0x420}
      - {series: 'qjfs_checkpoint_copy{cluster_id="c",server="s1"}', values: 1+0x420}
      - {series: 'qjfs_checkpoint_copy{cluster_id="c",server="ns1"}', values: 1+0x420}
      - {series: 'qjfs_checkpoint_copy{cluster_id="c",server="ns2"}', values: 1+0x420}
      - {series: 'qjfs_journal_servers{cluster_id="c",server="s1"}', values: 3+0x420}
      - {series: 'up{cluster_id="c",server="s1",job="qjfs"}', values: 0+0x420}
      - {series: 'qjfs_journal_disk_error{cluster_id="c",server="s1"}', values: 1+0x420}
      - {series: 'qjfs_journal_sync_latency_seconds{cluster_id="c",server="s1"}', values: 0.2+0x420}
      - {series: 'qjfs_lag_edits{cluster_id="c",server="s1"}', values: 800000+0x420}
      - {series: 'qjfs_digest_mismatches_total{cluster_id="c",server="s1"}', values: 0+1x420}
      - {series: 'qjfs_journal_events_total{cluster_id="c",server="s1",event="takeover_completed"}', values: 0+1x420}
      - {series: 'qjfs_checkpoint_timestamp_seconds{cluster_id="c",server="s1"}', values: 0+0x420}
      - {series: 'qjfs_checkpoint_txid{cluster_id="c",server="s1"}', values: 5+0x420}
      - {series: 'qjfs_applied_txid{cluster_id="c",server="s1"}', values: 9+0x420}
      - {series: 'qjfs_missing_blocks{cluster_id="c",server="s1"}', values: 1+0x420}
      - {series: 'qjfs_storage_nodes{cluster_id="c",server="s1",state="dead"}', values: 1+0x420}
      - {series: 'qjfs_memory_used_bytes{cluster_id="c",server="s1"}', values: 95+0x420}
      - {series: 'qjfs_memory_limit_bytes{cluster_id="c",server="s1"}', values: 100+0x420}
      - {series: 'qjfs_disk_free_bytes{cluster_id="c",server="s1"}', values: 1000+0x420}
      - {series: 'qjfs_certificate_expiry_timestamp_seconds{cluster_id="c",server="s1"}', values: 90000+0x420}
      - {series: 'qjfs_audit_dropped_entries_total{cluster_id="c",server="s1"}', values: 0+1x420}
      - {series: 'qjfs_journal_voter{cluster_id="c",server="s2"}', values: 1+0x420}
      - {series: 'qjfs_journal_voter{cluster_id="c",server="s3"}', values: 1+0x420}
      - {series: 'qjfs_journal_voter{cluster_id="without-namespace-servers"}', values: 1+0x420}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7h
        exp_samples:
          - {labels: '{alertname="QjfsNoActive"}', value: 1}
          - {labels: '{alertname="QjfsNoStandby"}', value: 1}
          - {labels: '{alertname="QjfsJournalQuorumAtRisk"}', value: 1}
          - {labels: '{alertname="QjfsServerDown"}', value: 1}
          - {labels: '{alertname="QjfsJournalDiskError"}', value: 1}
          - {labels: '{alertname="QjfsJournalSlow"}', value: 1}
          - {labels: '{alertname="QjfsStandbyLagging"}', value: 1}
          - {labels: '{alertname="QjfsDigestMismatch"}', value: 1}
          - {labels: '{alertname="QjfsFrequentFailovers"}', value: 1}
          - {labels: '{alertname="QjfsCheckpointOld"}', value: 1}
          - {labels: '{alertname="QjfsCheckpointCopiesLow"}', value: 1}
          - {labels: '{alertname="QjfsMissingBlocks"}', value: 1}
          - {labels: '{alertname="QjfsStorageNodesDead"}', value: 1}
          - {labels: '{alertname="QjfsMemoryHigh"}', value: 1}
          - {labels: '{alertname="QjfsDiskLow"}', value: 1}
          - {labels: '{alertname="QjfsCertificateExpiring"}', value: 1}
          - {labels: '{alertname="QjfsAuditEntriesDropped"}', value: 1}
