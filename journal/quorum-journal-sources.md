# What we took from production quorum journals

**Problem.** The architecture is that of HDFS's Quorum Journal Manager (QJM), but takeover must last milliseconds and servers
must heal without an operator. Before designing we compared QJM's source with the design documents of Neon's safekeepers,
Kafka, BookKeeper and TigerBeetle. The statements about QJM come from reading its code; we did not reproduce them.

| Question | QJM | Our choice | From |
|---|---|---|---|
| Fencing | Strictly increasing promised epoch | The same | QJM |
| Unit of recovery | A Paxos round on the last segment, which a lagging server downloads whole | Epoch in every batch and an epoch history: truncate where histories differ, stream the suffix. Segments are only files. | Neon, Kafka |
| When recovered edits commit | When the segment is finalized | When the new epoch's start record is on a majority | Neon |
| A server that misses a batch | Excluded until the next segment roll, by default up to 120 s | Catches up at any txid while writes continue | Neon |
| Tailing | Counts edits on a majority without comparing epochs | Only up to an announced commit txid, from a log that matches the announcer's | Kafka |
| Damaged data | Looks like a shorter log | A final segment is never reported as absent, and is fetched again | BookKeeper, TigerBeetle |
| Lost disk | Reformatting resets the promise to 0 | The server does not vote until it is admitted; see [rejoin.md](rejoin.md) | TigerBeetle |
| Reads on a deposed active | Stale until a write fails | A confirm round per group of reads | Raft's read index |
| Failure detection | ZooKeeper and a controller process | Journal servers hold the lease and push its end | |

## Decisions made while implementing

**Catch-up passes through the writer.** Direct transfers between journal servers would spare the active's journal thread, but
need a second set of connections and a second proof that the source's log matches. The writer already has that proof for
every open stream. One fetch path now serves recovery, catch-up and repair.

**A candidate does not read the recovered edits itself.** It commits the epoch-start record first and then tails like any
standby. That costs one round trip, and a standby that is millions of edits behind needs no memory for uncommitted edits.

**Uncommitted batches stay in memory.** The first plan truncated only the last segment at a start. A damaged *uncommitted* batch
in the segment before it could then be the best log's only copy, and every claim would adopt a log that nobody can read. So a
start verifies every segment that is not final, and a server keeps those batches in memory. Whatever is unreadable later is
committed and has other copies.

**A failed sync means recovery, with a rewrite.** Linux marks pages clean after a write error, so reopening the file and syncing
succeeds without writing. Recovery therefore writes the unfinished segments again. `mutations/failed-sync.patch` removes the
rewrite, and 10 of the first 162 simulation seeds failed.

**The epoch history is not written when an epoch starts.** A start rebuilds its end from the batches that it verifies anyway,
which removes a sync from each takeover. The promise overwrites one of two fixed files instead of a rename and two syncs.

**One connection per server, not two.** A separate connection for confirm rounds would keep them from waiting behind a large
batch in the socket, but doubles the system calls, and several rules say "on the same connection". Servers read their sockets
even while the disk is stalled, and the writer keeps anything beyond its window, so a round waits only for bytes in transit.
