# Bugs

Each entry records one bug: its trigger, its cause, the fix and the wrong guesses. A title that starts with "Open" had no fix when
the entry was written. The [known issues](../../docs/manual/known-issues.md) list what is open today, and [one table](status.md) gives
the verdicts on the bugs that were known at commit 988b1ed.

## Journal, identity and rollbacks

- [Open: a majority from before a forced claim can serve again](abandoned-majority.md)
- [One rejection ended a claim that only waited for syncs](claim-starvation.md)
- [An active lost its lease without an injected fault](false-failover.md)
- [`force-claim` waited for the server that it excluded](force-claim-waits-for-excluded.md)
- [A checkpoint of another format replaced the active's, and the journal was purged](foreign-checkpoint-purges-journal.md)
- [The log of an abandoned forced claim replaced acknowledged changes](forgotten-incarnation.md)
- [A disk from an interrupted first start was refused](interrupted-first-start.md)
- [Two formats by release 0.1.0 or 0.2.0 have the same identity](legacy-formats-share-identity.md)
- [A journal server without state files read its whole log into the heap](log-without-state.md)
- [Lowering the lease timeout caused repeated takeovers](lowered-lease-timeout.md)
- [A purge deleted a segment that a rollback had just written](purge-during-rollback.md)
- [A refused `force-claim` let a diverged server become active](refused-claim-clears-mismatch.md)
- [Two disks voted as one journal server](replaced-journal-server-votes.md)
- [A server was counted twice if another server's address led to it](server-counted-twice.md)
- [A catch-up from a journal server with slow reads never ended](slow-catch-up-never-ends.md)
- [Syncs above 2 s prevented every takeover](slow-syncs-prevent-claim.md)
- [A standby tailed a journal disk of another format](stale-identity-answer.md)
- [A standby kept edits that a forced claim had dropped](standby-misses-rollback.md)
- [One tail request could deliver 16 of the largest batches](unbounded-tail-reply.md)

## Checkpoints and disk space

- [Loading a checkpoint needed heap for every inode](checkpoint-load-heap.md)
- [A corrected clock jump suspended periodic checkpoints](clock-jump-suspends-checkpoints.md)
- [A copy that was damaged after its confirmation stayed undetected](damaged-checkpoint-copy-undetected.md)
- [A download failed when its source wrote the next checkpoint](download-of-replaced-checkpoint.md)
- [A full or hung disk on the active stopped all purging](full-active-disk-stops-purge.md)
- [Full journal disks were never purged](full-disks-never-purged.md)
- [Open: full journal disks need `f + 1` namespace servers for a purge](full-journal-disks-store-no-copy.md)
- [The load time was quadratic in the open files](open-files-load-time.md)
- [Replacing disks in turn lost the whole namespace](replaced-disk-loses-checkpoint-copy.md)
- [The retained edits filled the journal disks](retained-edits-fill-journal-disks.md)
- [Two kinds of checkpoint from before a rollback were not kept](rollback-deletes-checkpoint.md)
- [A namespace server with a journal majority stayed `loading`](standby-cannot-load-with-journal-majority.md)
- [One unreadable sector stopped both namespace servers](unreadable-sector-blocks-load.md)

## Backups and restores

- [A backup of a deposed active lacked acknowledged changes](backup-of-deposed-active.md)
- [A backup with a relative path was written to /tmp](backup-written-to-tmp.md)
- [Concurrent backups deleted each other's files](concurrent-backups.md)
- [The repair after a restore scanned the namespace forever](endless-repair-scan.md)
- [An interrupted restore could not be repeated](interrupted-restore.md)
- [After a restore, a late replica returned the bytes of a lost append](late-replica-of-lost-append.md)
- [After a restore, an appended file stayed corrupt](lost-append-not-repaired.md)
- [A restore made cancelled delegation tokens valid again](restore-revives-tokens.md)
- [A restored namespace had no checkpoint copy on a journal server](restored-checkpoint-has-too-few-copies.md)
- [After a restore, a file that had been truncated had other bytes](restored-file-content.md)
- [A rollback lost the synced bytes of an open file](restored-open-file.md)
- [Open: two restores of one backup can allocate the same block IDs](restores-repeat-block-ids.md)
- [A backup lacked acknowledged changes, and `restore` printed a false recovery point](stale-backup.md)

## Failover and warm-up

- [`hdfs haadmin -failover` required a fencer](haadmin-fencer.md)
- [Handovers kept a retrying client from the active](idle-handover-livelock.md)
- [An unready standby claimed before one that had just become ready](late-readiness-report.md)
- [A planned failover stalled clients with Hadoop's default backoff for 4 s](preconnect-stall.md)
- [A resumed server was ready too early](ready-after-pause.md)
- [Servers that had just given up the role counted as ready](slow-standby-ready.md)
- [A restarted server answered without one holder](omitted-holders.md)
- [A starting server missed a busy peer, and loaded a checkpoint](copy-source-timeout.md)
- [A standby without storage nodes took over before a ready one](unready-standby-takeover.md)
- [The warm-up wrote false lines to the server's log](warm-up-log.md)
- [The warm-up failed with "Address already in use"](warm-up-port-taken.md)

## Retries

- [A retry was executed again although memory was free](late-retry.md)
- [Lowering `retry-table-outcomes` ended both servers](lowered-retry-table.md)
- [A hung checkpoint let the retry table grow without limit](pinned-outcome-log.md)
- [A repeated `append` got a new write token](retry-write-token.md)
- [A change was acknowledged with another request's outcome](reused-call-ids.md)
- [A late failure of `saveNamespace` closes the connection instead of reporting its error](save-namespace-error.md)

## Open files, leases and block recovery

- [`append` was refused for a block with hundreds of replicas](append-with-many-replicas.md)
- [A blocked log stopped block recoveries](blocked-log.md)
- [A read after `truncate` failed its checksum](checksum-error-during-truncation.md)
- [A late `fsync` gave a new block the previous one's length](delayed-fsync.md)
- [A renewed lease expired before its limit](early-lease-expiry.md)
- [After a failover, `force-recovery` listed nothing and did nothing](forced-recovery-after-failover.md)
- [`force-recovery` gave up a running DataNode](forced-recovery-discards-replica.md)
- [Leases expired late while a subtree was freed](late-lease-expiry.md)
- [A late pipeline transfer truncated synced bytes](late-pipeline-transfer.md)
- [libhdfs3 read an open block without locations as empty](open-block-without-location.md)
- [A recovery cut a block at the block size](oversized-block.md)
- [A starting server found no replacement DataNode](pipeline-replacement.md)
- [A pipeline recovery without a spare DataNode hung for minutes](pipeline-wait-restarts.md)
- [A block recovery continued the finished one before it](recovery-inherits-finished-attempt.md)
- [A refused append kept an abandoned file open](refused-append-renews-lease.md)
- [Open: the writer of a recovered and renamed file gets `FileNotFoundException`](renamed-recovered-file.md)
- [A stamp was assumed to determine a length](same-stamp-append.md)
- [Reads of open files ended early or returned discarded bytes](short-reads.md)
- [A million expired leases took 100 minutes](slow-mass-lease-expiry.md)
- [After a server restart, one absent DataNode blocked a file with finalized replicas](unproven-finalized-replica.md)

## Replicas and storage nodes

- [A repeated reconstruction left a group without redundancy](duplicate-transfer.md)
- [An append used replicas whose deletion was pending](append-to-replica-under-deletion.md)
- [A DataNode with an empty disk held all reads](empty-disk-stalls-reads.md)
- [A new active deleted a repaired replica](repaired-replica-deleted.md)
- [Open: a repeated deletion removes a newer copy](repeated-deletion.md)
- [A DataNode with a new disk was listed as live and as dead](replaced-node-listed-as-dead.md)
- [A resent block report reopened an intact file](resent-report-reopens-file.md)
- [A DataNode that moved to a holder's address counted as its replacement](reused-node-address.md)
- [A finalized replica was assumed to be durable](shortened-finalized-replica.md)
- [A deletion was repeated without end](unacknowledged-deletion.md)
- [Open: an unverified checksum report can be forgotten](unverified-checksum-report.md)

## Limits, memory and overload

- [`chmod` was refused at the memory limit](chmod-at-memory-limit.md)
- [Deeply nested directories and deep paths could exhaust the heap](deep-nesting.md)
- [A subtree check never ended below depth 4,092](deep-subtree-check.md)
- [A recursive delete failed during `mkdirs` elsewhere](delete-during-unrelated-changes.md)
- [A recursive delete failed if its subtree or the active changed at the last moment](delete-unfinished-check.md)
- [The heap bounds did not fit together](heap-bounds.md)
- [A short overload became a long outage](overload-outage.md)
- [Listing a file with 1.5 million replicas made the active step down](oversized-locations.md)
- [Replaying a large delete exhausted the heap](replayed-delete-heap.md)
- [The sizing rule gave too small a machine](sizing-rule.md)
- [Suspended walks were lost, and delayed other users](suspended-walks.md)

## Trash

- [A renamed home directory made the server delete protected files](renamed-home-enters-trash.md)
- [The trash was emptied early after a forward clock jump](trash-clock-jump.md)
- [The trash was emptied an hour early when daylight saving time ended](trash-daylight-saving.md)
- [A trash directory with 64 other entries was never emptied](trash-many-entries.md)
- [With a trash interval below one minute, `-rm` deleted permanently](trash-short-interval.md)
- [The trash was emptied early after a failover to another time zone](trash-time-zones.md)

## Clients

- [The Go client's second `Close` journaled bytes that were never sent](close-states-unsent-bytes.md)
- [Clients with the default files waited 2 minutes for a frozen machine](default-client-timeout.md)
- [A failed append by the Go client made a closed file unreadable](failed-append-leaves-replicas-open.md)
- [Open: the Go client fails a call whose connection is reset](go-connection-reset.md)
- [The Go client cannot use Kerberos with integrity or privacy](go-kerberos-protection.md)
- [A planned failover made Go clients fail for 5 s](go-planned-failover.md)
- [A planned restart failed one call of every Go client](go-planned-restart.md)
- [The Go client read removed bytes during a truncation](go-read-during-truncation.md)
- [A ping failed the waiting call of a client that does not retry](ping-fails-call.md)
- [The provider could deadlock, and stopped probing after an address change](provider-monitor.md)
- [The Go client's `Close` never succeeded](repeated-close.md)
- [NNThroughputBenchmark failed at its first call](throughput-benchmark-refused.md)

## Security and the audit log

- [Failed syncs and restarts deleted the audit history](audit-history-deleted.md)
- [The audit log omitted the server's own changes](audit-omits-background-changes.md)
- [The audit log omitted some failures, and showed others as successes](audit-omits-calls.md)
- [Shipping audit files lost entries, and a lost buffer left no mark](audit-shipping.md)
- [Any user could renew another user's lease](foreign-lease-renewal.md)
- [The active's rules did not apply to forwarded calls](forwarded-caller-rules.md)
- [A user with a nameless group ID lost all groups at the first failed lookup](groups-lost-in-outage.md)
- [Revoked impersonation continued on open connections](impersonation-not-revoked.md)
- [The Kerberos files left a DataNode's web port open](plain-data-node-web-port.md)
- [Any local user could hold the locks of CPU placement](shared-cpu-locks.md)
- [`tls.subjects` did not exclude the generated certificates](unlisted-certificate.md)
- [P-521 certificates passed the check, but no journal connection worked](unsupported-key-type.md)

## Commands, status and upgrades

- [An admin command waited an hour for a frozen server](command-waits-for-frozen-server.md)
- [`format` and `restore` ignored a running server that was loading](format-ignores-loading-server.md)
- [The HTTP ports stopped answering after aborted requests](http-connection-leak.md)
- [`inspect` exited with 0 for a zeroed metadata file](inspect-damaged-files.md)
- [`inspect` failed at the root of an ext4 disk](inspect-lost-and-found.md)
- [An isolated journal server was reported as up](isolated-journal-server-reported-up.md)
- [Status was green, or silent, during restrictions of service](misleading-status.md)
- [No alert showed too few checkpoint copies](no-checkpoint-copy-alert.md)
- [A standby dropped `setSafeMode`](safe-mode-ignored.md)
- [A journal server that stored nothing was reported as `up`](stalled-journal-server-reported-up.md)
- [Unusable settings were accepted](unusable-settings.md)
- [Release 0.2.0 could not parse the status of an upgraded server](upgrade-status-unparsable.md)
- [A rolling upgrade waited for copies that the old active never makes](upgrade-waits-for-checkpoint-copies.md)

## Tests and simulators

- [AuditDurabilityTest failed under load](audit-test-counted-retry.md)
- [`qjfs fault-test` passed although blocks had no location](fault-test-ignored-missing-locations.md)
- [The history model ignored the length of a complete that returns false](model-ignored-deferred-complete.md)
- [Simulated nodes sent no report to a slow server](simulator-starves-reports.md)
- [Tests that fixes made less strict](weakened-tests.md)
- [A read of an erasure-coded file ended in the client's NullPointerException](striped-read-null-pointer.md)
