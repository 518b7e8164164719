# Designing the simulation, and what it found

**Problem.** The bounded model treats a request, its sync and its reply as one step, and has no files, leases, purging or clients.
Those are most of the implementation.

## Choices

- **The disk interface is at file level.** A simulated log would run faster, but would leave out segment creation, truncation and
  crash recovery. Sectors are 32 bytes, so that short batches tear.
- **Each seed enables a subset of the faults, and protocol messages trigger them.** A claim lasts milliseconds, so faults at random
  times would rarely fall inside one.
- **Durability is judged from the simulated medium**, and every possible claim quorum is checked after each acknowledgement. A
  missing sync fails at the first commit, without waiting for a power loss and an unlucky takeover.

A seed costs about 0.05 core-seconds once the JIT compiler is warm.

## Findings

| Frequency | Finding | Resolution |
|---|---|---|
| 1 in 17,000 seeds | A flipped bit stayed in the state file of an idle journal server | Each verification pass rewrites the state |
| 7 in 275 | A retried `addBlock` on a restarted server omitted targets that had not registered yet, sometimes all | The reply waits for registrations after a start |
| 10 in 1,142 | `append` failed with "no live replica" on a new active that had no report for the last block yet | It waits for that block's locations |
| 9 in 400,000 | An excess replica was not deleted within the progress timeout, apparently because a former active returned with unacknowledged deletions for every remaining replica | These seeds pass since a server drains a node's command queue before it announces a later epoch |
| 1 in 400,000 | `Fencing` reported a server that returned to an older epoch. It had lost its promise to a flipped bit, recovered within its process after a full disk, and correctly did not vote. | The invariant treats that recovery as a restart |

Three defects were in the simulator. A timer of a few nanoseconds never advanced a stopped or fast clock, so single seeds ran for
ever; a run now fails after 3 million events. Snapshots of killed servers leaked address space. A simulated storage node retried a
refused report without sending the heartbeat that would have told it to register.

## What the mutations showed

The journal passed its first 2,000 seeds, which proved little until the checks were seen to fail. Most mutations fail within 100
seeds, but admission without a confirm round failed in only 1 of 2,000: it needs a lost disk during a specific partition. The
model's counterexamples therefore also run as scripted tests. Storage nodes pause between receiving and executing a command;
with that, removing storage node fencing loses a block in about 1 seed of 170.

## Long runs

| Before release 0.4.0, on a shared machine | Seeds | Failed |
|---|---|---|
| This simulation, before machine heartbeats and member changes | 80,000 | 0 |
| The next seeds, with both | 40,000 | 0 |
| `ReplicaSafetyTest`, short runs at random rates, after the fix that they prompted ([placement](placement.md)) | 135,000 | 0 |
| The same, on other seeds: before block groups; with them | 105,000; 148,000 | 0 |
| `ReplicaSafetyTest`, full runs over its nine configurations, before the parallel scan | 9,000 | 0 |

The following runs precede release 0.3.0. At commit b891292, seeds 84607 ([stale identity answer](bugs/stale-identity-answer.md)) and
102228 ([purge during a rollback](bugs/purge-during-rollback.md)) failed; both causes are fixed.

Seeds 4,000,000 to 4,083,999 ran at commit aac27ec, on one virtual machine with 8 cores, in 25 minutes. They cover 13 simulated
days and 28.7 million acknowledged changes. None failed. At the same commit, seeds 150 to 5,149 of `ReplicaSafetyTest` passed in
each of its four configurations.

## One million seeds

Seeds 0 to 999,999 ran at commit 8c68551, on 25 virtual machines with 8 cores each, in ten minutes. They cover
149 simulated days and 341 million acknowledged changes.

Two seeds failed at that commit, 107149 and 721997: `append` was refused for lack of a block report that it did not need.
Both pass with the fix ([replica waits](replica-waits.md)).

| Path | Count | Path | Count |
|---|---|---|---|
| `client.duplicate_change` | 11,756,209 | `journal.segment_repaired` | 1,117,073 |
| `client.outcome_evicted` | 1,942,015 | `journal.segments_purged` | 24,693,566 |
| `client.retry_without_reply` | 45,740,134 | `journal.started_as_voter` | 10,105,112 |
| `journal.admitted` | 12,397,093 | `journal.started_behind_mark` | 410,153 |
| `journal.catch_up_from_peer` | 38,542,719 | `journal.started_with_lost_data` | 4,044,969 |
| `journal.claim_failed` | 3,153,694 | `journal.started_without_mark` | 29,057,234 |
| `journal.claim_forced` | 0 | `journal.step_down_commit_timeout` | 272,330 |
| `journal.claim_won_on_all_servers` | 3,175,435 | `journal.step_down_confirm_timeout` | 285,636 |
| `journal.claim_won_on_majority` | 2,756,803 | `journal.step_down_fenced` | 358,957 |
| `journal.disk_failed` | 2,465,930 | `journal.step_down_request_path_stuck` | 34,329 |
| `journal.epoch_rejected` | 4,212,493 | `journal.step_down_restarted` | 0 |
| `journal.fetch_retried` | 983,575 | `journal.suffix_truncated` | 252,375 |
| `journal.handover_completed` | 343,628 | `journal.tail_purged` | 1,882,218 |
| `journal.handover_for_client_contact` | 56,505 | `journal.tail_source_stalled` | 7,248,485 |
| `journal.holder_reclaimed` | 107,215 | `journal.takeover_completed` | 5,391,247 |
| `journal.lease_expired` | 4,895,655 | `journal.torn_tail_truncated` | 771,287 |
| `journal.probe_failed` | 4,296,946 | `journal.writer_replaced` | 1,765,839 |
| `journal.protocol_violation` | 1,805,659 | `storage.command_ignored` | 537,695 |
| `journal.recovery_failed` | 100,542 | `storage.replica_deleted` | 9,729,526 |
| `journal.resumed_from_purge_point` | 1,874,045 | `storage.replica_transferred` | 5,045,915 |
| `journal.segment_damaged` | 1,997,465 |  |  |
