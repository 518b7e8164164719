# Review of the documented caveats

Several defects of 0.2.0 had been written down as limits instead of being fixed. A model therefore reread the limits in
the README and `docs/`, and the open items in this journal. An item is a defect if it describes a wrong result, a loss
or a leak under the default settings.

## Defects

| Caveat | Outcome |
|---|---|
| A lowered and raised replication protects only the lower count | Fixed: [replica-exclusions.md](replica-exclusions.md) |
| A checksum failure is forgotten at a failover | The same |
| `reportBadBlocks` needs no permission | The same |
| Servers that disagree about racks can delete one replica too many | Every active now knows the deletions of the earlier ones, except a repeated command that meets a later copy. This is argued; no test gives servers different racks. |
| Deleting a damaged replica can rely on a replica whose deletion is pending | The same, with the same exception; `ReplicaSafetyTest` now has corrupt replicas. |
| A block whose replicas share a rack is never spread | The index scan finds it (`ReplicaRepairTest`). With 20 million blocks on a busy 8-core machine, four alternating passes took 4.7 to 5.2 ns of CPU per block without the check and 7.8 to 12.3 with it. Only an active with several racks checks. |
| No storage types | Placement chose nodes without a DISK storage, so writes failed. It now follows the HOT policy that the server had always reported. |
| `listCorruptFileBlocks` is empty until the next scan | See below. |
| Users lose their groups while the name service fails | See below. |
| `getBlockLocations` reveals existence; the sticky bit does not apply to an overwrite | See below. |
| A connection outlives its delegation token | It is closed within 10 s (`SaslHandshakeTest`). |
| No block access tokens; storage nodes are authorized by address | [block-tokens.md](block-tokens.md) |
| Only the forced server skips block IDs; a restore depends on the clock | [block-ids.md](block-ids.md) |
| Audit entries are dropped when the disk stalls, and lost in a kill | Fixed: [audit-log.md](audit-log.md#a-buffer-that-survives-a-kill) |

## Not defects by this criterion

| Caveat | Reason |
|---|---|
| The retry table forgets outcomes, and a client after an hour | The call fails as "Outcome unknown"; a stock client retries for two minutes. |
| Clients that retry with a new call ID are not deduplicated | The protocol cannot identify such a retry. |
| After a majority has rebooted, every journal server must run | It costs availability, to lose nothing. |
| DataNodes delete the blocks that a restored backup lacks | The operator asks for that state. |
| Token passwords are in checkpoints; DIGEST-MD5 is weak | Backups need protection like keytabs; Hadoop's protocol has no other mechanism. |
| Simple authentication believes the client | By default only on loopback |
| No access times; placement hints are ignored; missing features | Documented differences that lose nothing, or explicit errors |
| A recursive delete can fail under concurrent changes | It has no effect and says so. |
| `dfsadmin -report` has no count of missing blocks of replication 1 | It printed 0, which could be false. It is now -1 unless no block is missing. |
| An active that no storage node reaches keeps its role; a read can wait for a report thread; a checkpoint copy fails if its source is replaced | Availability and speed, not correctness |
| The warm-up writes misleading lines to the server's log | No result is affected. |
| Duplicate hash functions and codecs, `PlacementPolicy`, and the open speed items | No result is affected. |

## Permissions

`DifferentialTest` could not find these, because HDFS has the same gaps. A review of every client method found three
more of the kind. `UserIsolationTest` covers them, and 13 of its first 17 cases failed before the fixes.

- A plain `rename` into one's own trash made the server delete a subtree that the user could not.
- A writer's calls name an inode or block ID and were authorized by the client name alone, which has about 32 random bits.
  The lease now stores the user. Checking the file's mode instead would break a writer whose file is given away while open.
- With a guessed inode ID, those calls also revealed whether a path exists.

## Groups

The plan was to tell "no such user" from "lookup failed" by `errno`. That is impossible: SSSD's module can be built to
answer "not found" with `errno` 0 while its daemon is down, and `getgrouplist` has no way to report a failed module.
Refusing users without groups would exclude every user who has no account on the server, which is common with simple
authentication. So a membership has three values, and an unknown one denies but never grants. This was tested with a
substitute for the name service, not with SSSD.

## Counts of unhealthy blocks

Exact counts at all times would need a list of each node's replicas, which the index omits to save memory. Calling every
count unknown after any change would hide it throughout a repair. So only a zero is withheld, and only after an event
that could raise that count. `getFsStats` also serves `df`, and `dfsadmin -report` is needed most during a failure, so
they wait 400 ms and then return -1, which the stock client also uses for a statistic that a server lacks.
