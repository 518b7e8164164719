# Design journal

Each entry records one decision: the problem, every option with its numbers, and the wrong guesses. Entries keep the class names,
paths and figures of their time. The [docs](../README.md#documentation) describe the current product, and
[experiments/](../experiments/README.md) holds the designs that were built and rejected.

## Journal protocol

- [What we took from production quorum journals](quorum-journal-sources.md)
- [When a restarted journal server may vote](rejoin.md)
- [Cluster identity and journal members](cluster-identity.md)
- [Changing the journal's members](journal-members.md)
- [Reloading the configuration](reloading.md)
- [Rollbacks: forced claims and restores](rollback.md)
- [A rollback lost the synced bytes of an open file](bug-restored-open-file.md)
- [Speed of the journal](journal-speed.md)
- [Configuration and TLS between servers](configuration-and-tls.md)

## Namespace store and replay

- [Uncommitted changes: overlay, undo log or versions](multi-version-state.md)
- [Memory layout of the namespace](store-layout.md)
- [Memory of an aged namespace](aged-memory.md)
- [Memory after a rollback or an import](raised-ids.md)
- [Where the resident memory goes](resident-memory.md)
- [A billion inodes in one server](billion-inodes.md)
- [Speed of apply, replay and path lookup](store-speed.md), superseded in part by [replay-speed](replay-speed.md)
- [Moving a change's work off the sequencer](change-preparation.md)
- [The retry table](retry-table.md)
- [Two designs of the client methods](merge-namespace.md)
- [Replay and the sequencer](replay-speed.md), superseded in part by [parallel-replay](parallel-replay.md)
- [Parallel replay and the lagging standby](parallel-replay.md), superseded in part by [replay-fallback](replay-fallback.md)
- [When replay compacts](replay-fallback.md)
- [Bounds checks of native memory](bounds-checks.md)
- [When to write, copy and purge](checkpoint-policy.md)
- [Secrets in backups](backup-secrets.md)
- [Checkpoint I/O beside journal syncs](checkpoint-io.md)

## Blocks and storage nodes

- [Block IDs](block-ids.md)
- [Replica placement](placement.md)
- [A resumed server was ready too early](bug-ready-after-pause.md)
- [Claims, addresses and pacing of DataNodes](datanode-commands.md)
- [Block index and full reports](block-index.md), superseded in part by [block-index-overflow](block-index-overflow.md)
- [Irregular and imported blocks in the index](block-index-overflow.md)
- [Report checksums and the cost of reports](report-checksums.md), superseded in part by [sorted-reports](sorted-reports.md)
- [Reports of the aged site](sorted-reports.md), superseded in part by [report-pacing](report-pacing.md)
- [Pacing a report storm, and the lagging standby](report-pacing.md), superseded in part by [report-storm](report-storm.md)
- [What clients wait for in a report storm](report-storm.md)
- [The index scan after a large loss](parallel-scan.md)
- [Locks of the low-priority report threads](report-locks.md)
- [Calls that wait for a replica report](replica-waits.md)
- [Deleting replicas safely](replica-deletion.md), superseded in part by [replica-exclusions](replica-exclusions.md)
- [Replicas that reports show but that must not count](replica-exclusions.md)
- [Block recovery](block-recovery.md)
- [Block groups in the index](block-groups.md)
- [Decommissioning, known nodes and fsck](node-administration.md)
- [Balancing under the deletion rule](balancer.md)

## Failover

- [The lease timeout](lease-timeout.md), superseded in part by [machine-heartbeats](machine-heartbeats.md)
- [False failovers](false-failovers.md), superseded in part by [machine-heartbeats](machine-heartbeats.md)
- [Machine heartbeats](machine-heartbeats.md)
- [Service addresses](service-address.md)
- [Closing a killed server's sockets at once](kill-detection.md)
- [Resetting a paused server's connections](pause-detection.md)
- [How clients leave a frozen server](client-failover.md), superseded in part by [pause-detection](pause-detection.md)
- [100,000 connections](connections.md)
- [Moving 10,000 connections after a kill](reconnection.md), superseded in part by [planned-handover](planned-handover.md)
- [The lagging standby at full size](lagging-standby.md)
- [The parts of a takeover's stall, and what cut them](stall-parts.md)
- [TcpSocket against Netty's channel](custom-sockets.md)
- [Moving clients in a planned handover](planned-handover.md)
- [Readiness, and handover to a server that can serve](readiness.md)
- [Forwarding by standbys](forwarding.md), superseded in part by [gray-failures](gray-failures.md)
- [Gray failures at full size](gray-failures.md)
- [Lost machines, zones and storage nodes at full size](site-faults.md)
- [Warming up the standby](standby-warm-up.md)
- [Start-up time and JVM options](jvm-options.md)
- [Verdicts on eight special mechanisms](special-mechanisms.md)

## Starting a server

- [Cold start and rebuild](restart-time.md), superseded in part by [state-copy](state-copy.md)
- [Copying a peer instead of loading a checkpoint](state-copy.md)
- [Tables that outlive the process](retained-memory.md)
- [Passes after readiness](deferred-passes.md)
- [A stored image for cold starts](stored-image.md)
- [Pacing the peer copy](copy-pacing.md)
- [The start of a process, and false failovers on 2 cores](process-start.md)

## Request path and limits

- [The RPC server: cost per call and fairness](rpc-server.md)
- [Thread wake-ups and garbage collection](thread-wake-ups.md), superseded in part by [request-path](request-path.md)
- [Where the slowest calls wait](tail-latency.md), superseded in part by [request-path](request-path.md)
- [CPU placement and bursts](placement-pauses.md), superseded in part by [request-path](request-path.md)
- [Fewer hand-offs on the request path](request-path.md)
- [The promises at ten times the load](ten-times-the-load.md)
- [What a call costs at the site's load](calls-at-site-load.md)
- [Pacing incremental reports](incremental-report-pacing.md)
- [Reads from standbys](standby-reads.md)
- [Scaling out: standbys and nameservices](scaling-out.md)
- [Overload](overload.md)
- [Feedback loops of an overload](overload-feedback.md), superseded in part by [overload-timeouts](overload-timeouts.md)
- [Timeouts in an overload](overload-timeouts.md)
- [Long reads on a worker](long-reads.md)
- [Retries through Apache's Router](router-retries.md)
- [Heavy operations beside client calls](heavy-operations.md)
- [Queues that were bounded by count only](queue-limits.md), superseded in part by [memory-admission](memory-admission.md)
- [Memory admission](memory-admission.md)
- [Cost of the memory accounts](memory-accounting-cost.md)
- [Audit log and metrics](audit-log.md)
- [Load by user, method and job, and `/jmx`](load-by-user.md)
- [The status page against a real client](status-page-trial.md)
- [Access times](access-times.md)
- [The inventory](inventory.md)

## HDFS behavior and security

- [Snapshots](snapshots.md)
- [Erasure coding in the namespace](erasure-coding.md)
- [Finding differences from HDFS](hdfs-differences.md)
- [Importing an HDFS image](hdfs-import.md)
- [Permission checks over a whole subtree](subtree-permissions.md)
- [Delegation tokens across a failover](delegation-tokens.md)
- [Block access tokens and the identity of storage nodes](block-tokens.md)
- [Two findings of the second independent check](outage-groups-and-http.md)

## Tests and reviews

- [Designing the simulation, and what it found](simulation.md)
- [Checking histories of real processes](history-checking.md)
- [The duration of CI](test-time.md)
- [What the audits found](audit.md)
- [Replacements of weakened tests, and reviews of changed ones](test-replacements.md)
- [Design review](design-review.md)
- [Review of the documented caveats](caveat-review.md)
- [Independent checks of the fixes since 0.2.0](independent-checks.md)
- [Independent check of 0.4.0](check-of-0.4.0.md)
- [Comparing snapshots and erasure coding with HDFS](differential-features.md)
- [An operator's trial of 0.4.0, and attempts to get a wrong answer from a restart](operator-trial-0.4.0.md)

## Benchmarks and runs

- [The site as a pure function](site-model.md)
- [The aged site](aged-site.md)
- [The load driver and a fair comparison with HDFS](load-driver.md)
- [Machine and network faults in the benchmark](benchmark-faults.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [The phases of a failover, and the benchmark's disk](benchmark-phases.md)
- [The baseline](baseline.md)
- [Earlier figures](earlier-figures.md), superseded in part by [figures-0.2.0](figures-0.2.0.md)
- [The figures of release 0.2.0](figures-0.2.0.md)
- [The aged site at full size, before tuning](aged-site-baseline.md), superseded in part by [full-size-tuning](full-size-tuning.md)
- [First faults of the aged site on separate machines](separate-machines.md)
- [The aged site on 32 cores, after the first tuning](full-size-tuning.md)

## Merging two lines of development

- [Feature level](feature-level.md)
- [Merging the block layer](merge-blocks.md)
- [Two designs in the request path](merge-requests.md)
- [Merging two designs of the server process](merge-server.md)
- [Merging the journal](merge-journal.md)
- [Merging the store](merge-store.md)

## Bugs

- [Open: a majority from before a forced claim can serve again](bug-abandoned-majority.md)
- [An append used replicas whose deletion was pending](bug-append-to-replica-under-deletion.md)
- [`append` was refused for a block with hundreds of replicas](bug-append-with-many-replicas.md)
- [Failed syncs and restarts deleted the audit history](bug-audit-history-deleted.md)
- [The audit log omitted the server's own changes](bug-audit-omits-background-changes.md)
- [The audit log omitted some failures, and showed others as successes](bug-audit-omits-calls.md)
- [Shipping audit files lost entries, and a lost buffer left no mark](bug-audit-shipping.md)
- [AuditDurabilityTest failed under load](bug-audit-test-counted-retry.md)
- [A backup of a deposed active lacked acknowledged changes](bug-backup-of-deposed-active.md)
- [A backup with a relative path was written to /tmp](bug-backup-written-to-tmp.md)
- [A blocked log stopped block recoveries](bug-blocked-log.md)
- [Loading a checkpoint needed heap for every inode](bug-checkpoint-load-heap.md)
- [A read after `truncate` failed its checksum](bug-checksum-error-during-truncation.md)
- [`chmod` was refused at the memory limit](bug-chmod-at-memory-limit.md)
- [One rejection ended a claim that only waited for syncs](bug-claim-starvation.md)
- [A corrected clock jump suspended periodic checkpoints](bug-clock-jump-suspends-checkpoints.md)
- [The Go client's second `Close` journaled bytes that were never sent](bug-close-states-unsent-bytes.md)
- [An admin command waited an hour for a frozen server](bug-command-waits-for-frozen-server.md)
- [Concurrent backups deleted each other's files](bug-concurrent-backups.md)
- [A copy that was damaged after its confirmation stayed undetected](bug-damaged-checkpoint-copy-undetected.md)
- [Deeply nested directories and deep paths could exhaust the heap](bug-deep-nesting.md)
- [A subtree check never ended below depth 4,092](bug-deep-subtree-check.md)
- [Clients with the default files waited 2 minutes for a frozen machine](bug-default-client-timeout.md)
- [A late `fsync` gave a new block the previous one's length](bug-delayed-fsync.md)
- [A recursive delete failed during `mkdirs` elsewhere](bug-delete-during-unrelated-changes.md)
- [A recursive delete failed if its subtree or the active changed at the last moment](bug-delete-unfinished-check.md)
- [A download failed when its source wrote the next checkpoint](bug-download-of-replaced-checkpoint.md)
- [A renewed lease expired before its limit](bug-early-lease-expiry.md)
- [A DataNode with an empty disk held all reads](bug-empty-disk-stalls-reads.md)
- [The repair after a restore scanned the namespace forever](bug-endless-repair-scan.md)
- [A failed append by the Go client made a closed file unreadable](bug-failed-append-leaves-replicas-open.md)
- [An active lost its lease without an injected fault](bug-false-failover.md)
- [`qjfs fault-test` passed although blocks had no location](bug-fault-test-ignored-missing-locations.md)
- [`force-claim` waited for the server that it excluded](bug-force-claim-waits-for-excluded.md)
- [After a failover, `force-recovery` listed nothing and did nothing](bug-forced-recovery-after-failover.md)
- [`force-recovery` gave up a running DataNode](bug-forced-recovery-discards-replica.md)
- [A checkpoint of another format replaced the active's, and the journal was purged](bug-foreign-checkpoint-purges-journal.md)
- [Any user could renew another user's lease](bug-foreign-lease-renewal.md)
- [The log of an abandoned forced claim replaced acknowledged changes](bug-forgotten-incarnation.md)
- [`format` and `restore` ignored a running server that was loading](bug-format-ignores-loading-server.md)
- [The active's rules did not apply to forwarded calls](bug-forwarded-caller-rules.md)
- [A full or hung disk on the active stopped all purging](bug-full-active-disk-stops-purge.md)
- [Full journal disks were never purged](bug-full-disks-never-purged.md)
- [Open: full journal disks need `f + 1` namespace servers for a purge](bug-full-journal-disks-store-no-copy.md)
- [Open: the Go client fails a call whose connection is reset](bug-go-connection-reset.md)
- [The Go client cannot use Kerberos with integrity or privacy](bug-go-kerberos-protection.md)
- [A planned failover made Go clients fail for 5 s](bug-go-planned-failover.md)
- [A planned restart failed one call of every Go client](bug-go-planned-restart.md)
- [The Go client read removed bytes during a truncation](bug-go-read-during-truncation.md)
- [A user with a nameless group ID lost all groups at the first failed lookup](bug-groups-lost-in-outage.md)
- [`hdfs haadmin -failover` required a fencer](bug-haadmin-fencer.md)
- [The heap bounds did not fit together](bug-heap-bounds.md)
- [The HTTP ports stopped answering after aborted requests](bug-http-connection-leak.md)
- [Handovers kept a retrying client from the active](bug-idle-handover-livelock.md)
- [Revoked impersonation continued on open connections](bug-impersonation-not-revoked.md)
- [`inspect` exited with 0 for a zeroed metadata file](bug-inspect-damaged-files.md)
- [`inspect` failed at the root of an ext4 disk](bug-inspect-lost-and-found.md)
- [A disk from an interrupted first start was refused](bug-interrupted-first-start.md)
- [An interrupted restore could not be repeated](bug-interrupted-restore.md)
- [An isolated journal server was reported as up](bug-isolated-journal-server-reported-up.md)
- [Leases expired late while a subtree was freed](bug-late-lease-expiry.md)
- [A late pipeline transfer truncated synced bytes](bug-late-pipeline-transfer.md)
- [An unready standby claimed before one that had just become ready](bug-late-readiness-report.md)
- [After a restore, a late replica returned the bytes of a lost append](bug-late-replica-of-lost-append.md)
- [A retry was executed again although memory was free](bug-late-retry.md)
- [Two formats by release 0.1.0 or 0.2.0 have the same identity](bug-legacy-formats-share-identity.md)
- [A journal server without state files read its whole log into the heap](bug-log-without-state.md)
- [After a restore, an appended file stayed corrupt](bug-lost-append-not-repaired.md)
- [Lowering the lease timeout caused repeated takeovers](bug-lowered-lease-timeout.md)
- [Lowering `retry-table-outcomes` ended both servers](bug-lowered-retry-table.md)
- [Status was green, or silent, during restrictions of service](bug-misleading-status.md)
- [The history model ignored the length of a complete that returns false](bug-model-ignored-deferred-complete.md)
- [No alert showed too few checkpoint copies](bug-no-checkpoint-copy-alert.md)
- [libhdfs3 read an open block without locations as empty](bug-open-block-without-location.md)
- [The load time was quadratic in the open files](bug-open-files-load-time.md)
- [A short overload became a long outage](bug-overload-outage.md)
- [A recovery cut a block at the block size](bug-oversized-block.md)
- [Listing a file with 1.5 million replicas made the active step down](bug-oversized-locations.md)
- [A ping failed the waiting call of a client that does not retry](bug-ping-fails-call.md)
- [A hung checkpoint let the retry table grow without limit](bug-pinned-outcome-log.md)
- [A starting server found no replacement DataNode](bug-pipeline-replacement.md)
- [A pipeline recovery without a spare DataNode hung for minutes](bug-pipeline-wait-restarts.md)
- [The Kerberos files left a DataNode's web port open](bug-plain-data-node-web-port.md)
- [A planned failover stalled clients with Hadoop's default backoff for 4 s](bug-preconnect-stall.md)
- [The provider could deadlock, and stopped probing after an address change](bug-provider-monitor.md)
- [A purge deleted a segment that a rollback had just written](bug-purge-during-rollback.md)
- [A block recovery continued the finished one before it](bug-recovery-inherits-finished-attempt.md)
- [A refused append kept an abandoned file open](bug-refused-append-renews-lease.md)
- [A refused `force-claim` let a diverged server become active](bug-refused-claim-clears-mismatch.md)
- [A renamed home directory made the server delete protected files](bug-renamed-home-enters-trash.md)
- [Open: the writer of a recovered and renamed file gets `FileNotFoundException`](bug-renamed-recovered-file.md)
- [A new active deleted a repaired replica](bug-repaired-replica-deleted.md)
- [The Go client's `Close` never succeeded](bug-repeated-close.md)
- [Open: a repeated deletion removes a newer copy](bug-repeated-deletion.md)
- [Replacing disks in turn lost the whole namespace](bug-replaced-disk-loses-checkpoint-copy.md)
- [Two disks voted as one journal server](bug-replaced-journal-server-votes.md)
- [A DataNode with a new disk was listed as live and as dead](bug-replaced-node-listed-as-dead.md)
- [Replaying a large delete exhausted the heap](bug-replayed-delete-heap.md)
- [A resent block report reopened an intact file](bug-resent-report-reopens-file.md)
- [A restore made cancelled delegation tokens valid again](bug-restore-revives-tokens.md)
- [A restored namespace had no checkpoint copy on a journal server](bug-restored-checkpoint-has-too-few-copies.md)
- [After a restore, a file that had been truncated had other bytes](bug-restored-file-content.md)
- [Open: two restores of one backup can allocate the same block IDs](bug-restores-repeat-block-ids.md)
- [The retained edits filled the journal disks](bug-retained-edits-fill-journal-disks.md)
- [A repeated `append` got a new write token](bug-retry-write-token.md)
- [A change was acknowledged with another request's outcome](bug-reused-call-ids.md)
- [A DataNode that moved to a holder's address counted as its replacement](bug-reused-node-address.md)
- [Two kinds of checkpoint from before a rollback were not kept](bug-rollback-deletes-checkpoint.md)
- [A standby dropped `setSafeMode`](bug-safe-mode-ignored.md)
- [A stamp was assumed to determine a length](bug-same-stamp-append.md)
- [A late failure of `saveNamespace` closes the connection instead of reporting its error](bug-save-namespace-error.md)
- [A server was counted twice if another server's address led to it](bug-server-counted-twice.md)
- [Any local user could hold the locks of CPU placement](bug-shared-cpu-locks.md)
- [Reads of open files ended early or returned discarded bytes](bug-short-reads.md)
- [A finalized replica was assumed to be durable](bug-shortened-finalized-replica.md)
- [Simulated nodes sent no report to a slow server](bug-simulator-starves-reports.md)
- [The sizing rule gave too small a machine](bug-sizing-rule.md)
- [A catch-up from a journal server with slow reads never ended](bug-slow-catch-up-never-ends.md)
- [A million expired leases took 100 minutes](bug-slow-mass-lease-expiry.md)
- [Servers that had just given up the role counted as ready](bug-slow-standby-ready.md)
- [Syncs above 2 s prevented every takeover](bug-slow-syncs-prevent-claim.md)
- [A backup lacked acknowledged changes, and `restore` printed a false recovery point](bug-stale-backup.md)
- [A standby tailed a journal disk of another format](bug-stale-identity-answer.md)
- [A journal server that stored nothing was reported as `up`](bug-stalled-journal-server-reported-up.md)
- [A namespace server with a journal majority stayed `loading`](bug-standby-cannot-load-with-journal-majority.md)
- [A standby kept edits that a forced claim had dropped](bug-standby-misses-rollback.md)
- [Status of the bugs known at commit 988b1ed](bug-status.md)
- [Suspended walks were lost, and delayed other users](bug-suspended-walks.md)
- [NNThroughputBenchmark failed at its first call](bug-throughput-benchmark-refused.md)
- [The trash was emptied early after a forward clock jump](bug-trash-clock-jump.md)
- [The trash was emptied an hour early when daylight saving time ended](bug-trash-daylight-saving.md)
- [A trash directory with 64 other entries was never emptied](bug-trash-many-entries.md)
- [With a trash interval below one minute, `-rm` deleted permanently](bug-trash-short-interval.md)
- [The trash was emptied early after a failover to another time zone](bug-trash-time-zones.md)
- [A deletion was repeated without end](bug-unacknowledged-deletion.md)
- [One tail request could deliver 16 of the largest batches](bug-unbounded-tail-reply.md)
- [`tls.subjects` did not exclude the generated certificates](bug-unlisted-certificate.md)
- [After a server restart, one absent DataNode blocked a file with finalized replicas](bug-unproven-finalized-replica.md)
- [One unreadable sector stopped both namespace servers](bug-unreadable-sector-blocks-load.md)
- [A standby without storage nodes took over before a ready one](bug-unready-standby-takeover.md)
- [P-521 certificates passed the check, but no journal connection worked](bug-unsupported-key-type.md)
- [Unusable settings were accepted](bug-unusable-settings.md)
- [Open: an unverified checksum report can be forgotten](bug-unverified-checksum-report.md)
- [Release 0.2.0 could not parse the status of an upgraded server](bug-upgrade-status-unparsable.md)
- [A rolling upgrade waited for copies that the old active never makes](bug-upgrade-waits-for-checkpoint-copies.md)
- [The warm-up wrote false lines to the server's log](bug-warm-up-log.md)
- [The warm-up failed with "Address already in use"](bug-warm-up-port-taken.md)
- [Tests that fixes made less strict](bug-weakened-tests.md)
