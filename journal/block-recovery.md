# Block recovery

## The problem

Release 0.2.0 sent one command per block to the first holder that sent a heartbeat. The command named every holder, and
the server obeyed the result. With Apache DataNodes:

| Case | Result |
|---|---|
| All DataNodes stop, and one returns without its replica | It answers `deleteBlock`. The file closes at length 0, and both intact replicas are deleted. |
| One holder is frozen | One file per minute, or none: the server replaced the recovery ID after 30 s, before the DataNode's timeout of 45 to 60 s ended. Reads returned the old or the new length of a truncation. |
| The only target returns with a new UUID | No node gets the command, so the file stays open. |
| A takeover | Recoveries wait 6 s for the next scan of the open files. |

No test found these. DataNodes were only ever killed, which fails at once instead of timing out. The storage simulator
reads its peers' replicas from memory, and the simulation truncates whole blocks only.

## What a DataNode does

From `BlockRecoveryWorker` and `FsDatasetImpl`:

- Each command gets a thread, which recovers its blocks and asks their holders one after the other.
- Holders that fail are ignored unless all fail. `deleteBlock` means only that the reachable ones have nothing.
- It takes the shortest replica in the best state and **truncates the others before** it tells the server.
- Two finalized replicas of different lengths make every later attempt fail.
- A replica with an outdated stamp raises an exception, so its holder sends no result.
- A replica that was open at a restart becomes `RWR`, with the length that passes its checksum.

## Options

| Option | Verdict |
|---|---|
| Refuse a result below the journaled length | Insufficient. Only the first sync of a block is journaled, and the replicas are already truncated. |
| Omit stale holders, as HDFS does | A holder that fell silent within the last 30 s still costs a minute per block, and so does a partition between DataNodes. It loses bytes if only an `RWR` replica responds. |
| Name the holders that have sent a heartbeat since the attempt began, and fall back to one | Works, but has two modes, and a `deleteBlock` for several nodes proves nothing about any of them. |
| **One command per holder, which names only that holder** | Chosen. No DataNode waits or truncates another, and `deleteBlock` is a statement about the sender. |

Only the last was built. It costs three commands instead of one, and the file closes at the last holder's heartbeat instead
of the first: 2.25 s instead of 0.75 s on average, by calculation. Open replicas of different lengths need a second attempt.
Closing at the longest would save it, but would leave one valid replica.

`deleteBlock` names no sender, and several nodes can share an address. The result repeats the command's block, whose
`numBytes` a DataNode only logs, so that field carries the node's index.

Results are soft state, so no format changed. A new active cannot tell whether a finalized replica was `RWR` before. An `RWR`
replica therefore gets no command until it is known to be the longest. That needed a replica state in the index, which
had merged `RBW` and `RWR`.

## When to stop waiting

- **Only `RWR` replicas respond, and a holder is dead.** Proceeding after `storage.dead-timeout` would spare the operator
  a command after a power failure, but durability would depend on a clock. The file stays open.
- **An empty block with a dead target** is common: the writer's machine held the first replica. Waiting would need the
  operator for nothing. A journaled length of 0 nearly proves that a stock client never synced, but other clients send no length. So
  as many holders must answer "nothing" as are absent. Trusting one holder that has not restarted since the allocation was
  rejected: a lagging standby cannot order a registration against an allocation.
- **The journaled length is no strict lower bound.** With several threads on one stream, a delayed `fsync` can record the
  previous block's length. As a strict bound it would block recoveries that have three intact replicas.

## Measurements

Three Apache DataNodes with 3 s heartbeats, two namespace servers and one journal server on a machine with 4 cores. The time
runs from the first of 10 lease recoveries and 10 truncations until all 20 files are closed.

| Fault | Three runs, in seconds |
|---|---|
| None | 2.0, 2.6, 2.2 |
| One DataNode is frozen just before | 5.6, 5.8, 4.7 |
| Two are frozen just before | 5.2, 4.5, 3.3 |
| The active is killed after the calls | 0.9, 2.8, 3.2 |

With two frozen DataNodes, 0.2.0 had not closed the first file of `BlockRecoveryTest` after 90 s.

## What the model test found

- A truncation whose targets were all lost ignored a third replica, which the index had marked as corrupt for its length.
  A truncation now considers every replica with a current stamp.
- Two failures were faults of the test's own oracle: it counted bytes on replicas with an outdated stamp, and expected a
  prompt recovery from an `RWR` replica once the recovery had finalized it.

Writing the model's reader showed one more wrong answer: a stock client reads an open block as empty if every listed node
lacks it. Absent holders are now listed last, so the read fails instead.

## What the independent check found

Both cases failed in `RecoveryScenarioTest` first. The model test missed them: it shortens only `RWR` replicas, and its writer
always journals a length.

- **A shortened finalized replica won against longer `RWR` replicas**, with every holder present: 500 of 900 synced bytes
  remained. It now counts as restarted once a longer one is reported, so it gets no command and no recovery stamp. Distrusting
  every finalized replica while a holder is absent would close the remaining gap, but would block the recovery of each
  `append` that has not written yet.
- **Counting holders without a replica proves nothing after a power failure.** One of them must now have run since the
  allocation, as seen by the active that allocated the block. The cost: an unwritten block with an absent target stays open if a
  takeover lies between its allocation and its recovery.
