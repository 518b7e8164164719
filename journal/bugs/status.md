# Status of the bugs known at commit 988b1ed

Model testers reproduced, collected or suspected these bugs. A model that wrote none of the fixes assigned the verdicts by reading
the code, the tests and this journal. Bugs that were found later have only their own entries.

*Fixed* means that a test covers the fix, unless the row says "by reading" or "by calculation". *Tried* means that an attempt found no
fix or no cause. *Not attempted* includes bugs that were analyzed or got an expected failure. Every *not a bug* and *impossible* is an
argument, not a measurement.

## Reproductions

All 57 scripts passed once at commit 5d32db6, without their control runs. The four with † passed only in a
[corrected form](../../experiments/reproductions/README.md), which was not run on 988b1ed.

| Script | Bug | Verdict | Evidence |
|---|---|---|---|
| `access-audit-history-deleted` | Failed syncs erased audit files | fixed | [audit-history-deleted](audit-history-deleted.md) |
| `access-audit-omits-calls` | Failures and denials had no entry | fixed | [audit-omits-calls](audit-omits-calls.md) |
| `access-groups-lost-in-outage` | A nameless group disabled the fallback | fixed | [groups-lost-in-outage](groups-lost-in-outage.md) |
| `access-impersonation-not-revoked` | Open connections kept the right | fixed | [impersonation-not-revoked](impersonation-not-revoked.md) |
| `access-retry-renews-write-token` † | A token without the lease | fixed | [retry-write-token](retry-write-token.md) |
| `access-unlisted-certificate` | Generated subjects stayed members | fixed | [unlisted-certificate](unlisted-certificate.md) |
| `blocks-go-append-marks-all-replicas-corrupt`, `clients-go-append-marks-replicas-corrupt` | A new length with the old stamp counted as damage | fixed | [same-stamp-append](same-stamp-append.md) |
| `blocks-go-append-recovery-loses-bytes`, `data-replica-that-missed-go-append-wins` | A short replica won the recovery | fixed | [same-stamp-append](same-stamp-append.md) |
| `blocks-pipeline-replacement-after-restart` | No spare node before registrations | fixed | [pipeline-replacement](pipeline-replacement.md) |
| `blocks-read-of-discarded-bytes` | A recovery removed bytes already read | partly fixed | [short-reads](short-reads.md); open for locations obtained just before it |
| `blocks-repaired-replica-deleted` | An outdated corruption mark took effect | fixed | [repaired-replica-deleted](repaired-replica-deleted.md) |
| `blocks-short-replica-read-after-append`, `data-copy-racing-append-short-reads` | Early end of an open file | fixed | [short-reads](short-reads.md) |
| `clients-go-client-id-collision-drops-change` | Another request's outcome was returned | partly fixed | [reused-call-ids](reused-call-ids.md); identical requests cannot be distinguished |
| `clients-go-planned-failover-fails-calls` | Errors for 5 s after a handover | fixed | [go-planned-failover](go-planned-failover.md) |
| `clients-hbase-wal-recovery-discards-synced-bytes` | Truncation at the block size | fixed | [oversized-block](oversized-block.md) |
| `clients-long-summary-never-finishes` | Each retry restarted the traversal | partly fixed | [suspended-walks](suspended-walks.md); it can still outlast all retries |
| `clients-set-safe-mode-ignored` | Success without effect at a standby | fixed | [safe-mode-ignored](safe-mode-ignored.md) |
| `data-concurrent-hsync-prevents-abandon-block` †, `reports-concurrent-hsync-creates-missing-block` | A new block got the previous one's length | partly fixed | [delayed-fsync](delayed-fsync.md); open for a partial length |
| `data-go-flushed-file-reads-as-empty` | No error without live holders | fixed | [short-reads](short-reads.md), [open-block-without-location](open-block-without-location.md) |
| `data-go-repeated-close-never-succeeds` | The stated length was forgotten | fixed | [repeated-close](repeated-close.md) |
| `data-known-h3-deletion-never-acknowledged` | An unanswered deletion blocked the repair | fixed | [unacknowledged-deletion](unacknowledged-deletion.md) |
| `data-known-l2-shortened-finalized-replica` | A replica was trusted after a power failure | fixed | [shortened-finalized-replica](shortened-finalized-replica.md) |
| `data-lease-expires-late-while-subtree-is-freed` | The lease clock skipped time | fixed | [late-lease-expiry](late-lease-expiry.md) |
| `data-ping-fails-call-without-failover-proxy` | A keep-alive became an error | fixed | [ping-fails-call](ping-fails-call.md) |
| `history-idle-handover-livelock` † | Each retry moved the active role | fixed | [idle-handover-livelock](idle-handover-livelock.md) |
| `history-unready-standby-wins-takeover` | Readiness ignored nodes without an active | fixed | [unready-standby-takeover](unready-standby-takeover.md) |
| `history-wrapped-call-id-drops-change` | An old outcome after the counter wrapped | fixed | [reused-call-ids](reused-call-ids.md) |
| `journal-full-active-disk-stops-purge` | Purging needed the active's disk | fixed | [full-active-disk-stops-purge](full-active-disk-stops-purge.md) |
| `journal-full-disks-never-purged` | Purge and promotion waited for each other | partly fixed | [full-disks-never-purged](full-disks-never-purged.md); open: [full-journal-disks-store-no-copy](full-journal-disks-store-no-copy.md) |
| `journal-hung-disk-reported-healthy`, `operator-status-counts-stalled-journal-server` | `up` without storing edits | fixed | [stalled-journal-server-reported-up](stalled-journal-server-reported-up.md) |
| `journal-replaced-disk-loses-checkpoint-copy`, `operator-replaced-disks-lose-checkpoint` | Lost copies were never restored | fixed | [replaced-disk-loses-checkpoint-copy](replaced-disk-loses-checkpoint-copy.md) |
| `journal-unreadable-sector-blocks-load` | No other source after `EIO` | fixed | [unreadable-sector-blocks-load](unreadable-sector-blocks-load.md) |
| `namespace-delete-fails-during-unrelated-mkdirs` | Other changes used up the check's limit | fixed | [delete-during-unrelated-changes](delete-during-unrelated-changes.md) |
| `namespace-trash-deleted-early-when-daylight-saving-ends` | An ambiguous local time | fixed | [trash-daylight-saving](trash-daylight-saving.md) |
| `namespace-trash-interval-below-one-minute-deletes-at-once` | The interval was rounded to 0 | fixed | [trash-short-interval](trash-short-interval.md) |
| `namespace-trash-never-emptied-after-64-entries` | The scan never continued | fixed | [trash-many-entries](trash-many-entries.md) |
| `operator-foreign-checkpoint-purges-journal` † | Another format's checkpoint counted as a copy | fixed | [foreign-checkpoint-purges-journal](foreign-checkpoint-purges-journal.md) |
| `operator-p521-certificates-fail` | Accepted keys failed the handshake | partly fixed | [unsupported-key-type](unsupported-key-type.md); they work only with a P-521 authority |
| `operator-restored-appended-file-never-repaired` | Longer replicas stayed corrupt | partly fixed | [lost-append-not-repaired](lost-append-not-repaired.md); an earlier release's append needs `force-recovery` |
| `operator-upgrade-status-unparsable` | New event names broke old commands | fixed | [upgrade-status-unparsable](upgrade-status-unparsable.md) |
| `recovery-force-claim-waits-for-excluded-server` | The journal ID needed that server | fixed | [force-claim-waits-for-excluded](force-claim-waits-for-excluded.md) |
| `recovery-forgotten-incarnation` | An abandoned log won a claim | fixed | [forgotten-incarnation](forgotten-incarnation.md); L1 has a remainder |
| `recovery-inspect-ignores-damaged-files` | Zeroed metadata passed | fixed | [inspect-damaged-files](inspect-damaged-files.md) |
| `recovery-slow-syncs-prevent-claim` | The claim timed out first | fixed | [slow-syncs-prevent-claim](slow-syncs-prevent-claim.md) |
| `recovery-stale-backup` | A lagging source was accepted | fixed | [stale-backup](stale-backup.md) |
| `reports-replaced-datanode-disk-stalls-reads` | The startup wait began again | fixed | [empty-disk-stalls-reads](empty-disk-stalls-reads.md) |
| `stress-checkpoint-load-exhausts-heap` | Heap use per inode | fixed | [checkpoint-load-heap](checkpoint-load-heap.md) |
| `stress-deep-tree-check-never-ends` | Ancestors used up every slice | fixed | [deep-subtree-check](deep-subtree-check.md) |
| `stress-lower-retry-table-terminates-both` | One batch evicted the whole excess | fixed | [lowered-retry-table](lowered-retry-table.md) |
| `stress-open-files-quadratic-load` | Hash collisions during a load | fixed | [open-files-load-time](open-files-load-time.md) |
| `stress-replayed-delete-exhausts-heap` | Unbounded undo logs | fixed | [replayed-delete-heap](replayed-delete-heap.md) |

## Recorded bugs

L is lost data, W a wrong answer, H a hang or outage, X security, K another broken promise, and T a gap in the tests.

| ID | Bug | Verdict | Evidence |
|---|---|---|---|
| L1 | An abandoned forced claim returns | partly fixed | [forgotten-incarnation](forgotten-incarnation.md); impossible for its own majority: [abandoned-majority](abandoned-majority.md) |
| L2 | A shortened finalized replica wins | fixed | [shortened-finalized-replica](shortened-finalized-replica.md) |
| L3 | No copy of rolled-back edits | fixed | [purge-during-rollback](purge-during-rollback.md) |
| L4 | A repeated deletion hits a new copy | not attempted | [repeated-deletion](repeated-deletion.md); analyzed and tested, but no fix was built |
| L5 | Old formats share one identity | partly fixed | [legacy-formats-share-identity](legacy-formats-share-identity.md); only journal disks that return after the upgrade are recognized |
| L6 | The journaled length is no lower bound | partly fixed | [delayed-fsync](delayed-fsync.md) |
| L7 | Audit entries vanish | partly fixed | [audit-shipping](audit-shipping.md); the loss is now marked, but remains |
| L8 | Block IDs repeat after two restores | partly | [restores-repeat-block-ids](restores-repeat-block-ids.md): only while the first restore's DataNodes are absent |
| L9 | A wrong length closes a file | not a bug | It needs a faulty client and `close-waits-for-report: false`, whose purpose is to skip that check. |
| W1 | A standby tails a foreign disk | fixed | [stale-identity-answer](stale-identity-answer.md) |
| W2 | A returning standby stays behind | fixed | [forgotten-incarnation](forgotten-incarnation.md); simulated only |
| W3 | A standby misses a rollback | fixed | [standby-misses-rollback](standby-misses-rollback.md) |
| W4 | A very late retry runs again | partly fixed | [late-retry](late-retry.md); bounded memory must eventually forget a client |
| W5 | "Outcome unknown" after an eviction | impossible | [reused-call-ids](reused-call-ids.md): any bound can be filled. Limiting one user's share was not attempted. |
| W6 | A repeated `addBlock` has other targets | not a bug | By reading, only unusable addresses differ: [reused-call-ids](reused-call-ids.md) |
| W7 | An unreported target is a location | not attempted | `OpenBlockScenarioTest.offersNoTargetThatNeverReportedItsReplica` |
| W8 | An unverified checksum report is dropped | not attempted | [unverified-checksum-report](unverified-checksum-report.md); the failover case has no test |
| W9 | Wrong exception for a renamed, recovered file | not attempted | [renamed-recovered-file](renamed-recovered-file.md) |
| H1 | An overload outlasts its cause | fixed | [overload-outage](overload-outage.md); no rerun with 2,000 clients is recorded |
| H2 | The heap bounds exceed the heap | partly fixed | [heap-bounds](heap-bounds.md), [deep-nesting](deep-nesting.md); the bounds per event loop ignore the heap's size |
| H3 | An endless deletion blocks a repair | fixed | [unacknowledged-deletion](unacknowledged-deletion.md) |
| H4 | The lease expires without a fault | not attempted | [false-failover](false-failover.md) has a likely cause, but no fix |
| H5 | A standby is unready after 120 s on 2 cores | not attempted | The cause is unknown. |
| H6 | A false failover in a cold start | not attempted | [false-failover](false-failover.md); the cause is unknown |
| H7 | A file waits for an absent holder | not a bug | Closing it could discard synced bytes: `RecoveryScenarioTest.waitsForHoldersThatMayHaveMoreBytes` |
| H8 | A compactor fault would recur at each start | not attempted | No such fault is known; the [fallback](../replay-fallback.md) is unchanged. |
| H9 | A download fails at the next checkpoint | fixed | [download-of-replaced-checkpoint](download-of-replaced-checkpoint.md); the purge intervals were not measured again |
| H10 | Large summaries delay a small delete | fixed | [suspended-walks](suspended-walks.md) |
| H11 | A second kill finds no warm standby | not attempted | The restarted server must load first; a third namespace server avoids the wait. |
| H12 | A standby without reports takes over | partly fixed | A ready one goes first ([unready-standby-takeover](unready-standby-takeover.md)). A sole standby still waits for reports; not measured again. |
| H13 | Forwarding starts late or never | not attempted | The [limits](../forwarding.md) are unchanged. |
| H14 | The watchdog misses some hangs | partly fixed | It is unchanged, but default clients leave after 5 s: [default-client-timeout](default-client-timeout.md) |
| H15 | A watchdog reset fails a Go call | impossible | [go-connection-reset](go-connection-reset.md). Only planned stops are fixed: [go-planned-restart](go-planned-restart.md) |
| H16 | A rebooted majority needs every server | not a bug | A rebooted server cannot prove that its disk is current ([rejoin](../rejoin.md)), and TLS must check validity. |
| H17 | A subtree check fails under changes | partly fixed | [delete-unfinished-check](delete-unfinished-check.md); the limit of 16 traversals remains |
| H18 | Calls take 4 s during a mass `setReplication` | not attempted | The cause is unknown. |
| H19 | Unbounded waiting reads, row waits, a warm-up crash | not attempted | All three are by reading; no outage was seen. |
| X1 | Remote groups are missed while SSSD is down | not attempted | The C library [reports no failed module](../caveat-review.md#groups); never run with SSSD. |
| X2 | File data is open without Kerberos | not a bug | Simple authentication proves no identity, as in HDFS. |
| X3 | A restore revives tokens | fixed | [restore-revives-tokens](restore-revives-tokens.md) |
| X4 | Forwarding bypasses the active's rules | partly fixed | [forwarded-caller-rules](forwarded-caller-rules.md); the standby still verifies tokens and maps principals |
| X5 | Backups contain secrets | not a bug | Tokens must survive a failover; HDFS's image also holds their keys. |
| X6 | One user takes a larger share | not attempted | The [scheduling](../rpc-server.md) of connections is unchanged. |
| X7 | Other users hold CPU locks | fixed | [shared-cpu-locks](shared-cpu-locks.md) |
| X8 | A DataNode's web port is plain HTTP | partly fixed | [plain-data-node-web-port](plain-data-node-web-port.md); loopback only, but the testing key remains |
| X9 | Weak token mechanisms | not a bug | Unmodified Hadoop clients and DataNodes require them. |
| K1 | Clients wait 2 minutes for a frozen machine | fixed | [default-client-timeout](default-client-timeout.md); now 5 s, with Hadoop 3 |
| K2 | The takeover list understates outages | partly fixed | [misleading-status](misleading-status.md); rows still name no cause |
| K3 | No warning about the quorum | fixed | `StatusReportTest` |
| K4 | Green in safe mode or without nodes | fixed | `StatusReportTest`; the page's color by reading |
| K5 | The page is outdated during a freeze | fixed | By reading: [misleading-status](misleading-status.md) |
| K6 | Misleading digest and readiness lines | partly fixed | `StatusReportTest`; a standby in its warm-up still counts as unready |
| K7 | Wrong list of dead nodes | partly fixed | [replaced-node-listed-as-dead](replaced-node-listed-as-dead.md); restarted servers forget a dead node |
| K8 | The page lacks a name and links, and clears selections | partly fixed | By reading: the links are still missing. |
| K9 | A slow server counts as ready | fixed | [slow-standby-ready](slow-standby-ready.md) |
| K10 | A handover stalls clients for 4 s | fixed | [preconnect-stall](preconnect-stall.md); not measured again at full size |
| K11 | The sizing rule is too small | fixed | By calculation: [sizing-rule](sizing-rule.md) |
| K12 | False log lines from the warm-up | fixed | [warm-up-log](warm-up-log.md) |
| K13 | Outdated evidence in the manual | fixed | By reading: both pages now name their commits, and the failed seeds. The audit was not repeated. |
| K14 | A restart can fail a large delete | fixed | [delete-unfinished-check](delete-unfinished-check.md) |
| K15 | `saveNamespace` loses a late error | tried | [save-namespace-error](save-namespace-error.md) |
| K16 | `--fast-failover` affects other clusters | not attempted | The default files and the provider avoid its 1 s timeout. |
| T1 | Two simulation seeds fail | fixed | The scenario tests of L3 and W1. Both seeds pass, but now produce other schedules. |
| T2 | Two tests fail on 2 cores | not attempted | See H4 and H5. |
| T3 | `DifferentialTest` excused too much | fixed | [test-replacements](../test-replacements.md) |
| T4 | Recovery results were not fuzzed | fixed | [test-replacements](../test-replacements.md) |
| T5 | `MemoryLimitTest` allowed 32 creates | fixed | [test-replacements](../test-replacements.md) |
| T6 | A doubled time bound | partly fixed | [test-replacements](../test-replacements.md): the original bound now excludes the refinements |
| T7 | Unreviewed test changes | fixed | [test-replacements](../test-replacements.md) |
| T8 | Tests changed after failures | not a bug | By reading, a model accepted each ([test-replacements](../test-replacements.md)); W9 stays open. |
| T9 | Fixes without tests | partly fixed | [test-replacements](../test-replacements.md); the direct buffer limit has only an option test |
| T10 | CI omitted upgrades and external clients | fixed | `.ci/run` |
| T11 | Silently skipped tests | partly fixed | `.ci/check-skipped-tests` fails CI, but only warns for four host requirements. |
| T12 | Features with only their authors' tests | not attempted | No independent run of that list is recorded. |
| T13 | Untested configurations and sizes | not attempted | No run of them is recorded. |
| T14 | Gaps in the checkers | partly fixed | [fault-test-ignored-missing-locations](fault-test-ignored-missing-locations.md), and `RollbackModelTest` for restores; the others remain |
| T15 | System tests lack the optimizing compiler | not attempted | Their JVM options are unchanged. |
| T16 | One irreproducible seed | tried | [test-replacements](../test-replacements.md); the cause is unknown |

## Leads

| Lead | Verdict | Evidence |
|---|---|---|
| A copy that races a Go append wins a recovery | fixed | `OpenBlockScenarioTest.ignoresCopyThatAdoptedStampOfAppend` |
| A late deletion report hides a newer replica | fixed | `ReplicaRepairTest.lateDeletionReportOfOldStampDoesNotHideReplica`; a requested report restores it |
| An outdated replica is deleted before its replacement | fixed | `ReplicaRepairTest.replacesOutdatedReplicaBeforeDeletingIt` |
| `concat` briefly lowers a replication | not a bug | By reading: the same edit restores it, and a deletion is checked again after its own commit. |
| A requested registration counts as a restart | fixed | By reading: the RPC client ID now identifies the process ([shortened-finalized-replica](shortened-finalized-replica.md)). |
| A checkpoint copy is damaged unnoticed | fixed | [damaged-checkpoint-copy-undetected](damaged-checkpoint-copy-undetected.md) |
| A backup overwrites one with the same txid | fixed | [rollback-deletes-checkpoint](rollback-deletes-checkpoint.md) |
| A rollback deletes a checkpoint of 0.2.0 | fixed | [rollback-deletes-checkpoint](rollback-deletes-checkpoint.md) |
| Two backups share a directory | fixed | [concurrent-backups](concurrent-backups.md) |
| Forked libhdfs3 clients share IDs | partly fixed | [reused-call-ids](reused-call-ids.md); open for identical requests |
| A retry repeats `SafeModeException` | fixed | [reused-call-ids](reused-call-ids.md) |
| One `ChecksumException` under DataNode faults | not attempted | Unexplained; nothing links it to [checksum-error-during-truncation](checksum-error-during-truncation.md). |
| Three single-replica files never closed | not attempted | Unexplained. |
| `distcp` failed twice | not attempted | Unexplained, and not compared with HDFS. |
| A listing with 1.5 million replicas deposes the active | fixed | [oversized-locations](oversized-locations.md); the cause is by reading, and the call now fails |
| A stuck server reports `standby` | fixed | [slow-standby-ready](slow-standby-ready.md) |
| Eight takeovers during long summaries | tried | Unexplained; one possible cause is fixed: [overload-outage](overload-outage.md) |
| A handover for an unknown round trip | not attempted | By reading, an unknown round trip still counts as the slowest. |
| A raised replication had not finished after 300 s | not attempted | Unexplained. |
| Large retained edits fill journal disks | fixed | [retained-edits-fill-journal-disks](retained-edits-fill-journal-disks.md) |
| A log without state files fills the heap | fixed | [log-without-state](log-without-state.md) |
| An empty namespace server waits for a third journal server | not a bug | One disk alone may be of another format: [force-claim-waits-for-excluded](force-claim-waits-for-excluded.md) |
| A command waits an hour | fixed | [command-waits-for-frozen-server](command-waits-for-frozen-server.md) |
| Unlimited nesting | partly fixed | [deep-nesting](deep-nesting.md); a change's memory still grows with its depth |
| A hung checkpoint pins outcomes | fixed | [pinned-outcome-log](pinned-outcome-log.md) |
| A tail reply of 128 MiB | fixed | [unbounded-tail-reply](unbounded-tail-reply.md) |
| An abandoned attempt takes its retry's result | fixed | [suspended-walks](suspended-walks.md) |
| The provider deadlocks in `close()` | fixed | [provider-monitor](provider-monitor.md) |
| A forwarded `msync` moves calls off a slow active | not a bug | By reading, the moved call is forwarded to the active: [provider-monitor](provider-monitor.md) |
| A repeated fetch scans its segment again | fixed | [slow-catch-up-never-ends](slow-catch-up-never-ends.md) |
| A download needs space for three checkpoints | not a bug | That is the [documented size](../../docs/manual/sizing.md#disk). |
| `dfs.blockreport.initialDelay` suspends recoveries | not attempted | Never run with that key. |
| Registrations are refused until block keys exist | not attempted | The refusal is needed, or the node would check no token. Its delay was not measured. |
| A stale block key prevents copies | not attempted | Never reproduced. |
| A renamed home directory skips the delete check | fixed | [renamed-home-enters-trash](renamed-home-enters-trash.md) |
| Anybody renews a lease | fixed | [foreign-lease-renewal](foreign-lease-renewal.md) |
| Old groups last 15 minutes | fixed | [groups-lost-in-outage](groups-lost-in-outage.md) |
| `append` fails with 330 replicas | fixed | [append-with-many-replicas](append-with-many-replicas.md) |
| `chmod` fails at the memory limit | fixed | [chmod-at-memory-limit](chmod-at-memory-limit.md) |
| A deep `mkdirs` below a large ACL is refused | not attempted | Seen once, and not analyzed. |
| Deleted blocks count as used memory | not a bug | By reading, their rows stay resident: [sizing-rule](sizing-rule.md) |
| Mass lease expiry is slow | fixed | [slow-mass-lease-expiry](slow-mass-lease-expiry.md) |
| `haadmin -failover` demands a fencer | fixed | [haadmin-fencer](haadmin-fencer.md) |
| Hadoop cannot parse a principal rule with nested parentheses | not attempted | By reading, the server still accepts such a rule. |
| Locations have empty storage IDs | not a bug | The index records no disks; a [documented difference](../../docs/manual/compatibility.md#differences-from-hdfs). |
| The provider stops probing a moved server | fixed | [provider-monitor](provider-monitor.md) |
