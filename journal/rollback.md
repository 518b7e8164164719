# Rollbacks: forced claims and restores

## Problem

Release 0.2.0 had these defects. Each was reproduced by a test before the change.

| Steps | Result |
|---|---|
| Empty two of three journal disks; the third syncs its promise 200 ms later | The two empty servers won the forced claim, and the only log was overwritten. |
| Empty the journal, force the running namespace server, then restart it | The log was purged through a state that was in no checkpoint. The server stayed `loading`. |
| Back up an open file, append twice, restore, recover its lease | "replica.getGenerationStamp() >= recoveryId" |
| Lose edits, then create a file | It got the inode ID of a lost file. |

By reading: only the forced server knew that it had to skip block IDs; a restore depended on the clock; a returning standby
applied the new log to its lost state, and its purge requests and checkpoints counted for the new log.

The tests missed them because the random simulation never forced a claim, and the three scripted cases lost no edit.

## Which servers a forced claim needs

| Option | Result |
|---|---|
| Wait for every connected server | Misses one that is still connecting. |
| Also wait for a timeout, or treat a refused connection as "not running" | A starting JVM refuses connections, and the defect's steps start all servers just before the command. |
| Need every server, except those that the operator names (chosen) | No clock. Scripts must add `--exclude`. |

## Keeping IDs unique

| Option | Result |
|---|---|
| A flag in the epoch-start record | Lost if the forced server dies between the promise and that record. |
| An incarnation in the epoch's high bits (chosen) | Durable from the promise on. Every active derives its floors from it. |
| A fixed stride | Two restores of one backup are equal. |
| A random stride alone | The second restore is lower half of the time. The first one's replicas then look like future blocks and are never deleted, and their stamps defeat lease recovery. |
| A random stride, and a new incarnation when a node reports an ID that was never allocated (chosen) | One more claim by the active. |

The stride is 2^16 plus a random value below 2^22, of 2^29 incarnations. A wider range would lower the collision probability
and the number of rollbacks alike. The random part shrinks near the end, so at least 126 rollbacks fit, and about 250 on average.

Half of all first rollbacks give block IDs whose varint has nine bytes, so the report decoder's fast path takes those too. Ten
bytes, after at least 63 rollbacks, take the slow path. The heartbeat txid was `epoch << 32`, which would overflow; it is now
linear above incarnation 0. Delegation tokens need nothing, because their sequence numbers are random.

| Decoding 500,000 replicas, ns each (medians of three alternating runs, 4-core virtual machine) | Before | After |
|---|---|---|
| Lap 1 | 8.0, 8.1, 9.1 | 7.9, 9.1, 7.2 |
| Lap 3,000,000 | 41.3, 46.8, 48.5 | 9.3, 8.5, 7.1 |

The block index learns of the raised counter from the first new block or a checkpoint load, so the lost edits' replicas are deleted
only then. The first version of the restore test expected that earlier.

## Servers that return

A txid no longer names one edit, so states and checkpoints carry their epoch. Deriving the incarnation from the counters was
rejected: between the epoch-start record and the edit that raises them, a valid state would look rolled back.

A journal server keeps hard links to the segments that it rolls back, and copies only the one that it shortens. Copying all of them
would need free space, and could outlast the writer's timeout. The first version renamed them. One seed of 8,000 (15594) filled the
disk between the renaming and the write of the state file, and the server then promised a log position that it no longer held. The change to links
first omitted the deletion of an emptied log, so a new segment overwrote its own copy; the power-loss scenario caught that.

Wrong guess: that a standby's pending tail request reveals a rollback by itself. In a scripted test it stayed at the journal
server that had missed the rollback, and nobody told the standby. Requests at such servers no longer count as pending.

Another wrong guess: that the lost edits all lie beyond the adopted log. Its uncommitted suffix can overlap a lost epoch (seed 16450).
The first remedy rebuilt a standby that was sent an edit of an older epoch than its own. It missed one that stood exactly at the end
of the adopted log. Tail requests now carry the state's epoch, and the server compares it with its committed history.

## Rollbacks that are unaware of each other

Force a claim (A), empty a majority, and force another (B) with a holder of A excluded. If A is the higher number, the returning
server won the next claim, and B's acknowledged edits were lost. 28 of the 30 cases of `ForgottenIncarnationScenarioTest` failed.

| Option | Result |
|---|---|
| Draw incarnations from the clock | A promise would depend on a clock. |
| B records whom it excluded | A may have excluded a server of B, so the two remain symmetric. |
| Read the predecessors from the epoch history | Purging removes them, and a forced claim on empty disks has none. |
| Require a majority in one incarnation | Failed claims leave every server in another one, and no claim ever succeeds. |
| Each server stores the incarnations that its log supersedes; a claim needs a quorum of one lineage (chosen) | 8 bytes per rollback in the state file and in each status. |

Nothing on the disks says which claim was later; only a majority does. One server of each lineage therefore waits for the third.

The current lineage then *overtakes* the other by starting an incarnation above it, so truncation, ID floors and the order of
checkpoints keep comparing numbers. Drawing an incarnation whenever the highest promise is not in the best log's was rejected: with
a full disk, each failed claim would use one of about 250. It is drawn only if no holder of the best log has made that promise.

A server stores a writer's lineage only after it has truncated its log. In the other order, a power loss leaves A's log with
knowledge of B, which makes it B's successor.

The first version guarded only claims. Seed 410980 showed a paused active of A that resumed and opened its streams: its epoch was the
higher one, so B's servers rolled back. A server now refuses a writer that does not list its log's incarnation, and a writer lists a new
one only after a confirm round.

Checkpoints have no lineage. A standby learns from a majority of voters that its incarnation is forgotten, and copies no checkpoint
until they confirm it. If no journal server votes or holds the forgotten log, a forgotten state looks like the survivor of lost
disks, and only a current namespace server can claim. The first version let `force-claim` rank that state as "applied more", which
lost B's edits on real processes. It now names both groups and refuses until the operator has removed one.

A third wrong guess: that waiting for pending deletions before a rollback suffices. In seed 102228, the deposed active asked for a
purge during that wait. Its deletions ran after the rollback and removed a synced segment of the new log, which had the same name.
The invariant reported it as a missing copy. A server now purges nothing between promising a later incarnation and entering it. A
rollback also deletes purged segments whose deletion had failed, before it lowers the purge point below them. The scripted test
failed only once the new log started at a purge point: otherwise the deletions stay ahead of the writes.

In 2 of 60,000 later seeds, the invariant missed a copy because a fault had flipped a bit in it. It now excuses that.

In seed 637432, a returning server kept a purge point that only a rolled-back checkpoint covered, and the writer spread it to emptied
servers. The first remedy emptied a server that dropped commits and had purged more than the writer. It missed one that had restarted and
knew none of the dropped edits to be committed, and one that held none of them. **That could lose data.** In a scripted test, the other two
disks were then replaced one at a time, which is within the fault model. Both skipped to the purge point, and no namespace server could restart.

| Option | Result |
|---|---|
| Empty every server that has purged more than the writer | An incarnation also starts without a loss, and the server may then hold one of two copies of a commit. |
| The writer ignores that purge point | Its successor adopts it, and the server still counts as a copy of edits that it lacks. |
| Write a checkpoint at once | Only shortens the exposure. |
| The server lowers its purge point to the writer's, and repairs the gap like a lost segment (chosen) | Deletes nothing. `OpenStream` carries the writer's purge point. |

Three of 12,000 seeds then emptied two disks while the third was still repairing, because the simulation took it for intact. It no longer
does. They also showed that a forced claim never ended if the only log had a damaged segment, although the claimant's checkpoint covered
it. With a damaged member, a forced claim now continues from that checkpoint. Damage beyond the checkpoint still needs a restore.

A rolled-back standby needs a checkpoint at or above the purge point. Seed 1238 had none: a returning server had purged up to a
checkpoint that the rollback dropped, and its answer named that purge point. The standby now takes the lowest one of the current servers.
A forced claim also waits until the claimant has passed the adopted log's purge point, because its checkpoint may be the only usable one.

## Purging

The purger asked the servers one after another and blocked, on the thread that also starts checkpoints. A timeout cannot tell a
frozen standby from a large transfer. The journal already knows which servers are silent, so a round now asks responsive servers
first, and asks a further one when a server falls silent.

## Rebuilding two servers from one log

Seed 706916 (commit 431ca2b) had no commit within 60 s of its forced claim. Nothing was stuck: two empty servers were copying 10,965 edits
from the third, and each stream fetched every range for itself. Those reads queued on one disk with a standby's. The second read of a
range also missed the reader's cursor, which the first had consumed, and scanned its segment from the start: up to 32 MiB for 448 KiB.

A stream now waits for another stream's pending fetch of the same txid, and a cursor outlives its use. With only that change to
that commit, the seed commits after 54 s; before, it had copied 82% after 60 s. The scripted test then showed that streams which open a few
reads apart never meet, so each also keeps one window of its replies for the others. Four times larger fetches changed nothing in that seed and
were not kept. Catching up still has one fetch in flight.
