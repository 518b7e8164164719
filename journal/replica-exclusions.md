# Replicas that reports show but that must not count

## Problem

Release 0.2.0 documented two limits and inherited a third from HDFS. All three are defects.

1. After a replication was lowered and raised again, replicas with a pending deletion counted as protection.
2. Only the server that received a checksum failure knew of it.
3. Any user could mark any replica as corrupt, which gets it deleted or makes its block unreadable.

`ReplicaSafetyTest` had missed the first because it required only a block's *lowest* replication, and checked
convergence only after all disks had resumed. It had no corrupt replicas. It now also checks replication while
disks stay stalled, and runs failovers and restarts with corrupt replicas. The old code fails both checks.

## Pending deletions and checksum failures

| Option | Assessment |
|---|---|
| Each server remembers its own deletions | Not built: a failover loses them. |
| A record for each block whose replication was lowered | Not built: `setrep -R` makes it unbounded. |
| A record for each deletion, committed before the command | Chosen. A full table only delays further deletions. |

[replica-deletion.md](replica-deletion.md) had rejected the last option, because after a lost reply nobody knows
when the record can go. The answer is never to cancel: the replica is replaced, the command is repeated, and the
record goes when the replica has gone. Checksum failures use the same table with another record type. Both are
generic store records, so no format changed, and a standby of 0.2.0 replays them.

A standby does not follow the records; a takeover loads them. That needs no listener in the store.

The rank rule stays, because a repeated command can still delete a *later* copy on the same node. Copies
therefore avoid nodes for which this server has sent a deletion of the block in the last hour. With no other
node, or after a failover, such a copy can be lost and is then repaired like any other.

CI's 150 seeds passed at once, and 1,500 found two more things:

- Seed 886: a deletion went to a pipeline target that had not reported yet. Its entry then expired, which passed for
  the deletion, so the record went too early. Such a target now gets no deletion until it has reported.
- Seed 430: an excess replica stayed, because the higher-ranked one was a new copy on a node with a recent deletion.
  That is the one-hour rule, so the new test was wrong. In that case it now waits for the hour.

The cost, by calculation: a record lives for about two heartbeats, so 65,536 records allow about 11,000 deletions
of excess replicas per second. Replicas of deleted files need no record.

## Reports from clients

| Option | Assessment |
|---|---|
| Accept a report that carries the block's token | A wrong guess: `DFSInputStream` builds a new `LocatedBlock` without the token. A reader could also still destroy a world-readable file. |
| Find the file and check write access | Not built: no index leads from a block to its file, and readers could no longer report. |
| Copy from the suspected replica, since the target verifies checksums | Not built: it needs a node without the block, which three nodes with replication 3 lack. |
| The active reads the replica itself | Chosen |

The active thereby opens connections to DataNodes, which a NameNode does not. It reads one replica at a time, with
100 ms between two, and takes reporters round-robin. A suspicion has no effect until it is verified, so it is not
journaled: after a failover, the next reader reports the replica again.
