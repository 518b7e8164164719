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
