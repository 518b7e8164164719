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

## A finalized replica without a witness

A shortened finalized replica still won if no other holder answered. Five cases of `RecoveryScenarioTest` failed first. One of them
was new: a replica that an earlier attempt had finalized, and a power failure had then shortened.

The server must know whether the reporting process finalized the replica itself.

| Option | Verdict |
|---|---|
| Compare the block ID with the server's last one at the node's registration | Unsafe on a standby, whose replay lags. It also says nothing about an append. |
| A replica state "first seen in a full report" | Exact, but the 16-bit code has no free bit, and a copied index would have to carry it. |
| Journal each DataNode's RPC client ID | Survives a restart of the servers, but needs an edit per registration. |
| **Keep the highest block ID and stamp in the node's first report after each registration** | Chosen. A replica above either did not exist then. It needs two numbers per node, and no order between reports and edits. |

After the servers restart, this distrusts every finalized replica of an open block. For an `append` that has not written yet, which
can last for hours, one dead holder would then block the recovery. The journal now marks such a block until `updatePipeline` or `fsync`.
The other finalized replicas of open blocks exist for the milliseconds before `complete` or `addBlock`, so they may wait.

A first version let any finalized replica confirm a length. A client that appends without a new stamp leaves index entries with the
old length, so a confirming replica must now have the journaled length. The model test now shortens finalized replicas too. It showed that
readers take the length from such a replica. Omitting it would make a stock client read the block as empty if the other holders
have lost theirs, so at first it was only listed last. The independent check then read less than the journaled length from Apache DataNodes.
It is now omitted if another is longer, and the block gets no location while another holder's length is unknown. Listing only the other holders
then was wrong: the model read 0 bytes when the absent one returned without its replica. Seeds 10 and 314 failed because of the test's own oracle.

## Takeovers

A new active gave every recovery a new ID, so each holder that had finished needed another heartbeat. It now keeps the ID if a holder has
reported a replica with that stamp, and counts the report as its result. Keeping every ID was rejected: a DataNode refuses an ID that
it has seen, so an empty replica would cost a timeout.

Three Apache DataNodes on 8 cores, with heartbeats 1 s apart; 10 truncations and 10 lease recoveries. The active was killed 0.2 s after the
first holder had finished.

| Three runs | Until all are closed, s | A concurrent `close()`, ms |
|---|---|---|
| No takeover | 3.01, 3.09, 3.08 | 21, 18, 14 |
| New ID | 4.07, 4.04, 4.08 | 85, 64, 46 |
| Same ID | 3.01, 3.03, 3.07 | 71, 58, 67 |

When all three heartbeats and the kill coincided, both variants took up to 6.1 s. Commands travel only in heartbeat replies, so a holder whose
heartbeat falls into the takeover waits for its next one. Closing without it would leave one valid replica.

## Memory

A blocked recovery with four holders keeps 1,046 bytes on the heap, and 177 more per further holder. Lease expiry cannot be refused, and
a fixed number of attempts would let one user's blocked recoveries starve all others. Every open file therefore reserves this memory,
which halves the number of open files that fit.

## Reads of open blocks

An independent check with real DataNodes found two defects that the model had accepted.

| Finding | Why the model missed it | Change |
|---|---|---|
| After a restart of both servers, 420 of 420 waiting reads of a synced open file failed. For 2 s its holders had registered but not reported, so the block had no location. | It allowed any read to fail. We had assumed that a stock client asks again. | Every read without a location waits. Waiting only for unreported holders had missed running recoveries. |
| A reader got its locations while a holder was down, and then took the length of its shortened, finalized replica. | It got locations and read in one step. | No server can see this. DataNodes now get `dfs.datanode.synconclose`, and a block that an append has only reopened has its journaled length. |

The same check lost a block because a finished transfer was remembered for two minutes, and suppressed the next one when its target no longer had the
replica. `PendingTransfers` now drops a target once it has reported.

It then lost a second block. A new active closed a file with the one holder that had already executed the recovery, while the other two, whose locations it
had copied, were still being asked for a report. Its one copy went to a node that was restarting, and suppressed all others. We had treated further results
as a mere saving. A recovery now waits for responsive holders, and a transfer counts only its own target, until either end registers again.

With `synconclose`, 300 new files survived a simulated power failure of all DataNodes. A file of 1 MiB took 86 to 96 ms instead of 58 to 77, on loop devices.
