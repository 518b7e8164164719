# Deleting replicas safely

> **Superseded in part** by [replica-exclusions.md](replica-exclusions.md). Deletions are now journaled too.

## Problem

Two actives of different epochs may each delete a different copy of a block. Our first rules were
the epoch in heartbeat replies, the confirm round, and counting a replica only after a full report
under a lease of the current epoch. `ReplicaSafetyTest` runs three real block managers against
nodes that follow the rules of Apache's `BPOfferService`.

## What reading the DataNode changed

- It accepts `ACTIVE` in a `versionRequest` reply without comparing txids. We always answer `STANDBY`.
- The first plan was to resend unfinished recovery commands after a takeover. In a second run with
  the same recovery ID, replicas that already have that stamp throw. If one listed node has no
  replica, the coordinator sees no candidate and commits `deleteBlock`. So each ID is sent once, and
  the namespace journals a new one for each retry. This comes from the source; it was not reproduced.

## What the seeded test found

1. **The first rules lost the last replica** (seed 173; the first 150 seeds had passed). Server A
   sends "delete on X" in epoch 1, and X queues it. X hears from B in epoch 2 and reports the replica,
   so B deletes the copy on Y. A becomes active again in epoch 3. X now executes the old command,
   because it checks only whether the *sender* is active at execution time. B cannot prevent this.
   So A does: while it has an unacknowledged deletion from an earlier epoch, it answers X as a
   standby and sends register commands through the same queue until they come back
   (`CommandBarrier`). The last section replaces it.
2. **A constant txid per epoch was a wrong guess** (seed 114). After one `STANDBY` reply a node needs
   a strictly higher txid, and ignored the active for the rest of the epoch. The low bits now count.
3. **Lost commands blocked repair** (seeds 33 and 239). The first version counted commands per replica
   and resent them. A replica with a lost command never counted as surviving, so excess replicas
   stayed for a day. Letting it count toward the replication fixed only one seed. Now an overdue
   command raises the barrier of its node, which needs neither counts nor resending.
4. **Sending 16 register commands per reply** to pass the barrier sooner did not converge (seed 648),
   probably because lost batches inflate the count of queued commands. One command per three
   heartbeats, with the count capped at 16, does.
5. **A reported deletion was taken as the acknowledgement of the command** (1 of 491,400 seeds of the
   whole-system simulation). X had queued A's deletion, then deleted the same replica for B. A saw the
   report and dropped its barrier. The block was copied back to X, the other copy was deleted, A became
   active, and X executed the old command. Now only a registration proves a drained queue. The cost is one
   full report from each node that deleted a live block's replica for a server that becomes active again.
6. **The cap of item 4 was reached too easily.** With the fix of item 5, 13 of about 50,000 seeds lost the last
   replica: a stalled queue held more than 16 register commands, and the uncounted ones passed for a drain.
   The resend interval now doubles up to 64 heartbeats. The cap remains an assumption.

That version passed 54,600 seeds (`-Dqjfs.seedCount=N`); CI runs 150.

## The test can fail

Run on the version before item 1, with 150 seeds:

| Mutation | Last replica lost at seed |
|---|---|
| Any full report verifies a node | 39 |
| Commands are sent although the confirm round failed | 46 |
| A replica whose edit has not arrived is an orphan | 0 |
| A replica whose deletion is presumed lost may be the only survivor | Not caught; `NodeCommandTest` has a directed case |

## Replicas are stored as reported

HDFS decides on arrival whether a replica is corrupt, and a standby must queue what it cannot judge
yet (HDFS-2742, HDFS-14941). We store the reported stamp, length and state and derive validity when
it is needed, so only replicas of unknown future blocks are queued.

The pipeline targets in an edit count as locations, but never as survivors. A standby that replays
a backlog has complete locations before any incremental report. At first a full report dropped such
a target at once if it omitted it. That is wrong for a block written while the report is in flight,
so the omission now takes effect two heartbeats later.

## The barrier was the wrong design

Items 1 to 6 tried to prove that a node has no deletion pending. The remaining assumption was a limit of
16 queued register commands. The plan was to remove it with a nonce in the registration reply, which the
DataNode echoes. Reading further, into `FsDatasetImpl`, showed that no such proof exists:

- In Hadoop 3.5, executing a deletion command only queues a task for the disk. The replica stays in full
  reports until the task runs, and the task does not check the sender's role again. Our documented
  assumption that a report omits such a replica was false.
- One failover and one slow disk suffice: A deletes on X, B receives a report from X that still lists the
  replica, and B deletes on Y. Deletions of orphans share that disk queue, 32,768 per heartbeat.

With this behavior in `ReplicaSafetyTest`, and commands that outlast a restart of their sender, release 0.1.0
fails within CI's 150 seeds (for example seed 61).

| Option | Assessment |
|---|---|
| A nonce in place of counted register commands | Not built: it drains the command queue, not the disk queue. |
| Journal each deletion before sending it | Not built. An entry can be dropped only when its command can no longer run, which is unknown after a lost reply. It also changes the edit format. |
| Keep exactly the highest-ranked replicas | Not built: the choice would ignore racks and free space. |
| Delete an intact replica only in favor of one with a higher rank | Chosen |

The proof needs no state. Take the highest-ranked node that ever reported an intact replica of the block
with its current stamp. A deletion for it would need a report from a higher-ranked node, so none is ever
sent, by any server in any epoch. Commands that name another stamp do not affect it.

`CommandBarrier` and the counter in the heartbeat txid (item 2) are gone, and so is the full report after
each drain. The cost: with r + 1 replicas, the fullest node keeps its replica in one of r + 1 cases.

Seeds 0 to 20,149 pass, with and without checksum comparison of reports. The test also checks that a seed
determines every heartbeat reply.

The rank cannot apply to damaged replicas: on three nodes, a third of them could never be replaced. Their
deletion, like a failed disk, can remove the replica on which pending deletions relied. Reports of the
current epoch and the one-hour command history limit that case; they do not exclude it.

## One protected replica was too few

The rank rule protected one replica, and free space chose among the rest. With four replicas, replication 3 and
stalled disks, each new active could choose another one, so three actives could leave deletions pending for
all but the top replica. One failed disk then lost the block.

The option that was rejected above, keeping exactly the highest-ranked replicas, can respect racks after all.
Take holders by descending rank, up to r in all and r - 1 per rack. These limits form a matroid, so a holder
that the greedy choice rejects among *some* holders is also rejected among *all* holders that ever reported
the block. A server that sees only one rack deletes a holder with r higher ones in that rack, which is
rejected as well. The r replicas chosen among all holders thus never receive a deletion, from any view. If
servers disagree about racks, each deletion still needs r - 1 higher-ranked survivors, and at least one.

The cost: free space no longer affects which excess replica goes. It cannot, because it differs between views.
Placement still avoids full nodes.

`ReplicaSafetyTest` now requires as many replicas without an accepted deletion as the block's lowest
replication so far, and also runs with replication 2 to 4 and 3 to 5 on one to three racks.

What remains follows from the protocol. A deletion that was right for replication 1 cannot be cancelled when the
replication rises, and reports do not show it.

## Commands that are never acknowledged

A DataNode only logs a deletion of a replica that it does not have, and a transfer to a node that has an unreported replica.
The server repeated both forever, and the wrong entry blocked re-replication to that node.

| Option | Verdict |
|---|---|
| Drop the entry after some attempts | A slow disk looks the same, and would later delete the new copy. |
| **Ask the nodes involved for a full report** | The node itself corrects the index, and the rank rule still covers delayed commands. |

The interval between such reports doubles from 40 to 1,200 heartbeats, because a deletion backlog has the same symptom. No deletion is
repeated between the registration and its report. Five of the six cases of `OverdueCommandTest` failed before.
