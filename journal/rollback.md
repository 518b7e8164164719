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
A standby of that epoch now rebuilds when it is sent an edit of an older one. If it stands exactly at the end of the adopted log, or
the suffix is of a later epoch than its own, only the digest reveals the difference. Sending it the epoch history would close that.

## Purging

The purger asked the servers one after another and blocked, on the thread that also starts checkpoints. A timeout cannot tell a
frozen standby from a large transfer. The journal already knows which servers are silent, so a round now asks responsive servers
first, and asks a further one when a server falls silent.
