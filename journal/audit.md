# What the audits found

## The first audit

A model that had written none of the code ran the [audit](../docs/audit.md) in three passes of ten minutes.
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
| 7548b80 | 10 | 321.5 million | 1,227 | None; this pass is the one in the docs |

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
