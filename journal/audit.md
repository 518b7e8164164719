# What the audits found

## The first audit

A model that had written none of the code ran the audit in three passes of ten minutes.
It also made the fixes below, so nobody independent has read those.

| Pass | Commit | Schedule | Calls | Failovers | Violations |
|---|---|---|---|---|---|
| 1 | 42e0307 | Scripted episodes | 122.0 million | 626 | 0 |
| 2 | 553b2e1 | Random network, disk and power faults on top of the process faults | 99.6 million | 850 | 1 |

The third pass, at 8c68551, had 127.6 million calls and no violation. Of its 1,561 failovers, only about 120
followed a fault.

### Gaps in the checker

Reading the linearizability search revealed no way to accept a wrong history: reaching its limit counts as
a violation, and a refused call must have no effect. The gaps were around it.

| Gap | Change |
|---|---|
| P5 says that reads are refused too, but only changes were checked. | Reads count. |
| P5 was not checked at all on other machines. | `served-calls.csv` |
| A server that forgot outcomes and answered "Outcome unknown" passed. | That is a violation while the retry table cannot have filled. |
| On other machines, nothing watched for exits, internal errors or recovery. | The audit's scripts did; they are not in the repository. |

### Defects

| Found by | Defect | Test |
|---|---|---|
| 1 of 491,400 simulation seeds | A former active's queued command deleted a block's last replica ([item 5](replica-deletion.md)). | `NodeCommandTest.reportedDeletionDoesNotReplaceDrainBeforeLaterEpoch`, `neverReliesOnRecreatedReplicaBeforeDrain` |
| Seeds of `ReplicaSafetyTest`, after that fix | The same loss after a long stall of the node's queue (item 6). | `NodeCommandTest.registerCommandsOfStalledQueueDoNotProveDrainOfLaterDeletion` |
| Pass 2 | `append` to a closed file failed with an `IOException`, just after a partition between one namespace server and the storage nodes. The history has no message; the code path is "no live replica". A later commit already waited for the report in `append`, but `truncate` had the same defect. | `FileLifecycleTest.appendAndTruncateWaitForReportOfReopenedBlock` |
| Main job | `qjfs bench` counted faults injected into a running cluster as false failovers. It now omits the field there. | None |
| Pass 1 | The docs did not say that a clock outside the certificates' validity prevents new connections, or that a partition withdraws `force-claim`. | None |

The seeded tests found both losses of data. The passes on real machines could not have: their workload
never changes a file's replication, and their storage nodes never stall a command queue.

A failing seed of `ReplicaSafetyTest` (4227) passed when run alone, so that test is not fully deterministic.
The cause is unknown. Running 100,000 seeds with an in-memory trace replaced the replay.

### Wrong guesses

- A restarted standby needed up to 38 s for about 15 million edits. We suspected the tailer's single outstanding
  request. A thread sample showed the sequencer fully busy instead, at 1 million edits/s on an idle cluster.
- With a checkpoint every 60,000 edits, copies and downloads often failed because the source had already
  replaced the file. We suspected starvation, but the purge point kept advancing and every rebuild finished.
  A download that takes longer than the checkpoint interval would restart each time.
- We suspected retry amplification after a failover near saturation. At load 0.3, where the median
  latency was already 36 ms, a handover and a freeze each stalled calls for 3.2 s, and the backlog drained in
  about 10 s. There were 38,632 retries in 2.4 million calls.

## The second audit

The RPC server, replay, block reports, replica deletion and handover were then largely rewritten, so another
model repeated the audit. Each server's machine followed the same seeded schedule, with an entry every 2 s that
applied only if every server was ready. That gave a cluster up to 200 failovers from kills and freezes in 16 minutes.
Machines occasionally disagreed about readiness and ran only part of an entry, so the fault counts are approximate.

| Commit | Clusters | Calls | Failovers | Findings |
|---|---|---|---|---|
| 8f9afa4 | 4 | 73.2 million | 338 | 5 blocks without a location; an exception at the end of the warm-up |
| 9475aa0 | 2 | 15.4 million | 11 | An active without storage nodes keeps its role |
| 767dc55 | 3 | 23.9 million | 108 | None |
| aac27ec | 11 | 306.0 million | 1,186 | The purge stalled |
| 7548b80 | 10 | 321.5 million | 1,227 | None; [its figures](audit-0.2.0.md) |

### Gaps in the checker

| Gap | Change |
|---|---|
| An ordinary retry that got "Outcome unknown" passed as an abandoned call. Only deliberate repeats were counted. | Every such reply counts (`OperationExecutorTest`). |
| A repeated `addBlock` was compared by block ID only. | Its targets are compared, for each client's last 128 blocks. |
| A location can come from the journal, so it does not show that a replica exists. The workload never changes the replication. | A separate program of the audit changed it and asked the simulator. |
| The check for early evictions ends at a quarter of the retry table's capacity, and missing locations do not fail the command. | None. The audit read both counters and the final txids. |

### Defects

| Defect | Outcome |
|---|---|
| Blocks without a location, only in the clusters whose standbys were cut off from the storage nodes | They did not recur once [a recovery journaled its nodes](block-index.md). The pass recorded no block IDs, so the common cause is inferred. |
| The warm-up's event loop could shut down between the check and the registration of a new socket, which leaked. | Fixed; `TcpSocketTest` |
| With five journal servers, 1 GB checkpoints and an interval of 200,000 edits, the purge stopped for 7 and 9 minutes, until the load ended. Each checkpoint was replaced before three servers had confirmed it. | A verified newer checkpoint now confirms a replaced one (`CheckpointTransferTest`). The longest intervals between purges fell to 84 and 224 s. A copy to a journal server still fails if its source is replaced first. |
| An active that no storage node reached kept its role. The workload's rate fell by 95% for the 38 s of the partition. | Documented, not changed |
| The warm-up's scratch journal writes lines such as "Stepped down" and "The lease has expired" to the real server's log. | Not changed |

The first audit had suspected the stalled purge and dismissed it. It showed only in the `PURGED` column of the final
status, since no check covers the journal's size.

### Wrong guesses

- Eleven repeats expired in a cluster with 16.1 million edits, fewer than the 2^24 outcomes of the retry table. Its
  checkpoints had stopped growing at about 14.8 million edits: this workload reaches the limit on bytes first.
- A cluster with the defaults had no checkpoint after 23.9 million edits. Its standby was the second server in the
  configuration, which waits 1.2 intervals.
- At full scale, a server closed a few report connections as stalled. We suspected the new socket layer and found no
  defect in it. The tunneled network was dropping packets; that cause is likely but not proven.

## The third audit

**Questions for separate machines.** Do the promises hold on 0.4.0's new paths when each server has its own machine, disk and clock? Does any of 1,000 kills
of a namespace server leave a wrong state? The shared machine manages one round of `restart-soak` in minutes, so the kills need many small clusters side by side.

A model that had written none of the code ran it, and changed no product code. [The manual](../docs/audit.md) has the last pass.

| Pass | Commit | Machines, cores | Findings |
|---|---|---|---|
| Rehearsal, 17 minutes | 83af6b81, then cfe8c03c | 33, 120 | Gaps in the checker; no loss or wrong answer |
| Full, 17 minutes | 1758f697 | 61, 202 | Three lost blocks; seven replies with two locations; a decommissioning that did not end |
| Short, 12 minutes | 82e56378 | 24, 76 | Five more lost blocks, all copies of a truncation with a zeroed replica. The same scenario without snapshots passed. |

### Gaps in the checker

| Gap | Change |
|---|---|
| The "standby readers" of file contents hardly used a standby: it answered 13 reads in 5 s, which the single calls of the history explain. After one redirected read, Hadoop's provider stays with the active for its probe period, by default 10 minutes. | They use a period of 0. Earlier claims about contents on standbys were weak. |
| A file was no longer checked after a failed write, and an unreadable file was only a failed call, which some scenarios allow. | Such files are read at the end, where any error is a violation. That reported the lost blocks below. |
| An unchecked exception ended a reader, even during a delete. Hadoop's striped reader throws one for a deleted file (HDFS-17893). | It is excused exactly where an `IOException` is, and counted. |
| A client hides a wrong location by trying the next. | `check_locations` compares each server's locations with the DataNodes' disks, but only after a scenario. |
| Through a Router, every round failed: it refuses `setQuota` unless its own quotas are enabled, and wraps unchecked exceptions. | A setting, and the model unwraps them. |
| The workload's count of "failovers" includes each forwarded answer: 528 in a run with about 20 epochs. | None. The manual counts epochs in the logs. |

### Lost blocks

In `data-node-faults` with snapshots, three blocks became unreadable. All were copies that a truncation had made of a snapshot's block.
Apache's DataNode does not sync such a copy. After a power loss 7 to 130 s later, the replica and its checksum file had the right lengths and only
zeros; these machines write dirty pages back after 10 minutes instead of 30 s. A reader gets `CorruptMetaHeaderException`, which Hadoop's client does not report, so
the replica kept counting. The other two holders then lost their disks 51 s apart, and the repair in between chose the damaged replica as its source or came too late.

Three faults hit three replicas, which the promises allow. But one power loss of all holders would do the same to bytes that `hsync` had confirmed, so it is a
[known issue](../README.md#known-issues). We did not run that case, or HDFS for comparison. A server could close the window only by keeping the snapshot's block as a second source until the copies have been read back.

### Two of three locations

One of 20 runs of `restart-soak` reported seven replies that lacked the same storage node. They had no time.

**Wrong guess:** that they came from the final read-back, because the driver requires one location for its own files under load. That requirement rises to three at the
first read-back and never falls again. A copy of the driver with times, and with images in every round on half of the clusters, got 14 more in 5 of 21 runs.
Each came within half a second of the takeover after a start from images, which answers with two locations on purpose. The driver is wrong, and was not changed, because the release was frozen.
The original seven fit that cause, but cannot be dated.

### `restart-soak` catches few mutations

| Mutation | Kills | Result |
|---|---|---|
| `restart-keeps-newer-blocks` | First round | Caught: the server exited. |
| `restart-without-reports`, `restart-keeps-invalidated-node` | 79, 36 | Not caught |
| `restart-keeps-newer-directories`, `restart-point-frees-nodes`, `restart-repeats-undo-positions` | 39, 37, 52 | Not caught |
| `copy-without-undo-of-changes` | 38 | Not caught |
| `copied-index-gets-no-changes` | 7 | No round ended for 7 minutes, and we ended the run without a verdict. |

The model tests that each patch names are the evidence for those rules, not the soak. Probable causes: its simulated nodes never lose a replica, a server heals its locations
with full reports and its tables by a rebuild, and only a fifth of the kills lead to a takeover of retained memory. With 3% of the site's load, a round took 20 to 50 s on 4 cores.

### Other observations

| Observation | State |
|---|---|
| At 83af6b81, 3 of 11 servers with damaged retained memory were ready while `admin verify` failed. | The [checksum](../docs/internals/retained-memory.md#the-checksum) then discarded 18 of 18. |
| With four DataNodes and writers that change the replication, a decommissioning did not end in 300 s. | Probably the known wait for a target that has deleted the block; not traced. The later steps of `runbook` ran separately. |
| While a journal majority had full disks, reads of a file under recovery failed after 10 s. | Known issue |
| An erasure-coded file whose writer died stayed open, because a holder had returned with an empty disk. | As documented; it needs `force-recovery`. |
| A reader asked for the length of a block that its writer had just abandoned, and failed. | Hadoop's client; once |
| The first check of standby readers compared a rate with a fixed limit, and failed at 200 of over 200 reads. The rate varied twofold without a failover. | Replaced by one polling client, none of whose reads the active may answer. |
| With the mutation `sync-before-reply`, no journal server voted after a power loss. | The scenario failed before any history was checked. |
