# What the audit found

A model that had written none of the code ran the [audit](../docs/audit.md) in three passes of ten minutes.
It also made the fixes below, so nobody independent has read those.

| Pass | Commit | Schedule | Calls | Failovers | Violations |
|---|---|---|---|---|---|
| 1 | 42e0307 | Scripted episodes | 122.0 million | 626 | 0 |
| 2 | 553b2e1 | Random network, disk and power faults on top of the process faults | 99.6 million | 850 | 1 |

The third pass is the one in the docs.

## Gaps in the checker

Reading the linearizability search revealed no way to accept a wrong history: reaching its limit counts as
a violation, and a refused call must have no effect. The gaps were around it.

| Gap | Change |
|---|---|
| P5 says that reads are refused too, but only changes were checked. | Reads count. |
| P5 was not checked at all on other machines. | `served-calls.csv` |
| A server that forgot outcomes and answered "Outcome unknown" passed. | That is a violation while the retry table cannot have filled. |
| On other machines, nothing watched for exits, internal errors or recovery. | The audit's scripts did; they are not in the repository. |

## Defects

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

## Wrong guesses

- A restarted standby needed up to 38 s for about 15 million edits. We suspected the tailer's single outstanding
  request. A thread sample showed the sequencer fully busy instead, at 1 million edits/s on an idle cluster.
- With a checkpoint every 60,000 edits, copies and downloads often failed because the source had already
  replaced the file. We suspected starvation, but the purge point kept advancing and every rebuild finished.
  A download that takes longer than the checkpoint interval would restart each time.
- We suspected retry amplification after a failover near saturation. At load 0.3, where the median
  latency was already 36 ms, a handover and a freeze each stalled calls for 3.2 s, and the backlog drained in
  about 10 s. There were 38,632 retries in 2.4 million calls.
