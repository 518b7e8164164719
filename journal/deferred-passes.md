# Passes after readiness

**Problem.** A server that [took over its memory](retained-memory.md) was warm after 14 to 15 s at scale 1. It first made one pass over the block index and one
over the store, which cost 56 to 90 core-seconds and grew with the size. More threads had only delayed the clients.

## Options

| Design | Assessment |
|---|---|
| Retain the counts, checksums and free lists | Not built. A kill between a row and its counter leaves both plausible and wrong, so about ten writers would need undo records. The entries of invalidated nodes would still need a pass. |
| Adopt a page before its first lock | Not built. A page takes 46 µs plus 4,600 scattered counter updates, and the replay touches about 100,000 pages on one thread (calculated). Lock-free readers would see unfiltered rows. |
| Let the consumers of the counts wait | Not built. There are about 15, and readiness is one of them. |
| **Adopt three rows before their first access, and estimate the counts** | Chosen. Every address of a row comes from one method, so no code sees a row that the eager pass would have changed. |

The restart point has the counters' values. They start there, changes adjust them as usual, and the pass finally adds its sums minus those estimates. Only four uses need more than
an estimate: the test that a node has no entry of the other parity, the checksum shortcut of a full report, the reuse of a node index, and the deletion of orphans.

The first of these also makes restarts compose. A node that was invalidated at one restart has stale entries in unadopted rows. Its report flips its parity, so it counts as having
both, and the next restart point omits it again.

The store needed no hook. Its pass had reset birth versions and undo positions, which now simply continue. A snapshot of the first version keeps the retained nodes in place while they are marked.

## Traps

- Lazy removal of new blocks does not compose: the next point's last ID is higher, and a compacted replay never adds a block that was deleted again. Their IDs are now logged.
- The adoption now runs while a restart point is valid. Removing a code from a record in place could leave the next code twice after a kill, so it writes a new record.
- Without the pages' occupancy, the sequencer would adopt every full page in its search for a free slot. The occupancy is retained as a hint, and corrected at the end.
- Each restart allocates above the old top before it knows the gaps, so many restarts could grow the heap without a bound. With over a quarter free, the passes run first.
- Decoding and storing every erasure-coded group would have doubled their records until the end of the pass.

## A restart during a decommissioning

It took 66 s, and we first suspected an overflowing undo log. A decommissioning asks every node that shares a block with the leaving ones for a full report, as a proof for the current epoch.
A required report made the node's locations count as doubtful, so the point lacked nearly all nodes, and the server preferred a copy. Deletions and the verification of a copy made the
same request. All three now keep the locations. The reports themselves still invalidate their nodes, so during a wave of them the point is renewed every second.

That cause was found by reading, not from the log of that run, and is reproduced in `IndexCopyModelTest`. The scenario was not repeated at full size.

## The warm-up

At scale 1 it took 8.9 to 9.5 s in six restarts, and ended each time at its minimum of 40,000 calls: its one thread was the limit, and not the compilers. The
[probe](../experiments/warm-up/README.md#probe) on 9 busy cores, two runs each, in seconds until 40,000 calls:

| Scratch clusters | Class data archive | Ahead-of-time cache with profiles |
|---|---|---|
| 1 | 9.5; 6.4 | 9.1; 7.3 |
| 2 | 6.0; 5.0 | 5.9; 5.5 |

The cache gains nothing again. Samples of the warm-up's thread show 3% in linking and a flat rest. With two clusters the compilers stayed busy until 7.8 to 8.5 s and did 38 to 41 s of work
instead of 24 to 31, so one cluster had ended with more code left to compile. Several clusters were [rejected before](retained-memory.md#more-threads-do-not-reach-8-s), when the passes occupied the cores.

A warm spare JVM was not built: it needs a proxy for signals, output and the process ID, and a second heap.

## Results

**Before** (fab90c4c): `failover-kill` at scale 1, four kills on one cluster, on 32 cores of a moderately busy host. The limit is about 3 s.

| Figure | Runs |
|---|---|
| Warm, s | 14.8; 14.3; 14.9; 14.3 |
| Slowest call of the return, ms | 528; 500; 389; 326 |
| Index pass; store pass; retry table, s | 7.6 to 8.4; 3.1 to 3.7; 1.6 to 2.1 |
| `double-failure`, one run: stall at the second kill, ms | 188 |

The phases of the first kill. Half, 90% and the last of the storage nodes were known after 13, 13 and 14 s, so there is no tail. Cores are user, kernel, and threads that wait for a CPU.

| Phase | s | Latency p50/p99/max, ms | Restarting server | Active | Idle cores |
|---|---|---|---|---|---|
| Start command and process | 3.6 | 4/34/120 | 3.7/0.9/2.7 | 6.6/3.3/4.3 | 7.9 |
| Tables | 9.3 | 7.6/45/396 | 9.8/0.4/2.4 | 5/3.2/7 | 5.8 |
| Replay | 2 | 9.9/136/528 | 9/1.6/10 | 4.1/3/6.8 | 5.8 |

**After,** the server was ready in 12.1, 11.4 and 10.1 s; [where the time goes](where-the-time-goes.md#with-deferred-passes) has that table. The passes, the earlier start and the
parallel warm-up were only measured together. Other sizes:

| Size | Taking over the tables, s | Deferred passes: store; index, s | Note |
|---|---|---|---|
| Scale 1, before | 9.2 to 10.0 | | Six restarts |
| Scale 2.5, one server, `restart-all` (91300e29) | 5.6 | | One run on a busy host. It was the active about 11 s after the start command. |
| Scale 0.02, 9 overloaded cores | 3.3; 3.5 | 1.4; 1.5 and 0.4; 2.8 | Warm after 24 s, all of it the warm-up |

At scale 2.5, the namespace took 3.7 of the 5.6 s. That is the remaining pass over the directory rows, which rebuilds their heights and the set of used numbers. It still grows with the size. Retaining both, with
an undo record for each change of a height, would remove it.

Reboot, cold start and the copy pacer's last fix were not measured at full size either.

## A checksum before the first answer

One changed byte in the memory of a stopped server gave wrong answers until the digest was recomputed, minutes later at scale 1.

| Design | Assessment |
|---|---|
| Recompute the digest first | Not built. It decodes every inode, and covers neither summaries nor the interior nodes of trees. |
| A checksum in each node, verified at its first use | Not built. The header has no free bit, and each lookup would test a flag. |
| Let the keeper hash the memory after the kill | Not built. The next process starts within a second, and earlier damage would pass. |
| **One sum of row and node hashes in each version** | Chosen. Sealing a version hashes its new and retired nodes and its changed rows. The restart's scan runs beside the pass for the heights. |

At scale 1, taking over the namespace took 2.6 to 4.2 s (mean 3.3, six restarts) instead of 1.8 to 3.7 (mean 2.8, five restarts on another host). The cost per change was not
measured alone: `steady` needed 115 µs per operation, and 106 in the earlier run. A load or copy makes the same scan once. The block index has no such sum, because a kill can tear a row and its sum apart.

That run also discarded both servers' memory at their fourth restart, and the return took 66 s. The limit of three unverified restarts waited for the digest, which had not been recomputed
even after 210 s. The limit now only guards against memory that makes a process hang, so a ready server that has finished its passes resets the count.

## The warm-up is not what delays the clients

**Wrong guess:** that the three scratch clusters had raised the slowest call of the return from 326 to 528 ms to 664 to 807 ms. Six kills in one run at scale 1, with the checksum, each with another variant.
Cores are user, kernel, and threads that wait for a CPU, during the replay, which had the slowest call every time.

| Warm-up | Warm, s | Slowest call, ms | Restarting server | Active | Load generator |
|---|---|---|---|---|---|
| Three clusters | 15.7 | 781 | 7.5/1.1/12 | 7.3/2.5/11 | 3.8/2/9 |
| One cluster | 12.9 | 674 | 8/1.1/12 | 7.5/2.6/11 | 3.6/2.2/8.9 |
| Two of three stop at 40,000 calls | 12.1 | 1,465 | 8.6/1.2/15 | 7.4/2.3/12 | 3.6/2/9.4 |
| The same, with 6 compiler threads instead of 12 | 15.9 | 1,303 | 8.8/1.2/12 | 7.4/2.4/13 | 3.6/1.9/9.6 |
| The same, with 12, and the optimizing ones at a low priority | 16.6 | 1,090 | 7.9/1.3/14 | 7.7/2.4/12 | 3.7/2/9 |
| The last variant, at the run's first kill | 9.9 | 251 | 9.2/1.4/8.8 | 4.7/2.9/5.4 | 2.1/2.3/5.1 |

No variant was kept. The slowest call follows the load of the *other* processes: in the last row, the active and the load generator used 4 cores less. With about 27 of 32 virtual cores busy, the active's threads
wait for a CPU whatever the restarting server's threads do. In the other rows, the active had itself restarted less than 2 minutes earlier, and probably still ran its passes and its verification. The machine's saturation
stands in the way of the target of 100 ms, and a standby on its own machine does not share it. Two of these restarts waited 0.8 and 2.1 s for [omitted nodes](bugs/omitted-holders.md).

## Kills

A round of `restart-soak` took 58 s on 3 busy cores even with 80,000 inodes, because a server's start dominates. At its load, a kill also rarely interrupts a change. So `KilledStoreTest` and
`KilledIndexTest` run a child that changes the tables without a pause, and a kill costs 0.7 to 1.3 s. About half of the kills precede the end of the deferred pass; a later child then verifies their effects.
They passed 890 kills, 650 of them on the final code. They include no journal, checkpoint or image. `restart-soak` added 12 kills of whole servers without a wrong answer,
after which 2 starts took over the memory and 1 loaded an image.
