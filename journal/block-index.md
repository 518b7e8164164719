# Block index and full reports

> **Superseded in part** by [block-index-overflow.md](block-index-overflow.md). The side table on the heap was replaced.

## Problem

1.1 billion blocks with 3.3 billion locations must fit in about 11 GiB, and all reports should be
absorbed in 30 s: 64 ns per replica on seven cores. [Block IDs](block-ids.md) make the table dense.
A node's replicas are 14 KB apart in it, so each costs a cache miss and a TLB miss.

## Layout

These options were calculated, not built.

| Option | Bytes per block | Verdict |
|---|---|---|
| Per-node lists of blocks, as in HDFS | At least 12 more | Replaced by marks and one shared scan |
| Five rows per cache line, 16-bit lap | 12.8 | Too large, and the lap still overflows |
| Six rows and a 32-bit lock per cache line | 10.7 | Leaves one bit for the lap |
| A hash instead of the length or lap | 10.7 | Inexact; transfer commands need both values |
| **Three 85-bit rows and a lock bit in 32 bytes** | **10.7** | Chosen; measured 11.77 GB for 1.1 billion |

A row holds 6 bits of the lap and 28 of the length. No short tag is exact for ever, and a dictionary
of laps fills up because almost every lap leaves survivors. So higher bits go to byte arrays that are
created on first need. A busy site passes lap 63 within days to weeks and then approaches 11.7 bytes
per block, with a second miss per lookup. The benchmarks run in the first lap and do not show this.

We looked for the missing eight bits again, by calculation only, and kept the column. Ordering the three
nodes frees 2.6 bits, and a second format for rows under construction 3: that delays the column to about
lap 2,000 but does not remove it. Omitting the length of full blocks frees enough only where at least one
row in three is full, which fails for small files.

## Finding omitted replicas

Comparing one count or checksum per node fails under load, because blocks are deleted during a report.
Instead each entry has a mark bit, and each node counts its entries per mark. A report flips the
mark, so a nonzero count for the old mark means exactly that replicas were omitted. Readers filter
them at once, and one scan removes them for all nodes. That scan also finds all repair work, so
there are no replication queues to build at a takeover. The price is up to two passes of delay.

## Speed without sockets

`BlockManagerBenchmark BLOCKS 4000 8` on an otherwise idle 8-core AMD EPYC VM, one run each, in ns
per replica and thread for the initial and the repeated report:

| Version | Blocks | ns |
|---|---|---|
| First version: prefetch loop over 64 entries | 1.1 billion | 115, 109 |
| The same, under a profiler | 200 million | 118, 115 |
| Constant segment instead of checked `VarHandle` access | 100 million | 111, 109 |
| Addresses computed first, then a loop of loads only | 100 million | 77, 76 |
| Batches of 256 | 100 million | 79, 71 |

Bounds checks looked prominent in the profile but cost almost nothing. What mattered is how many
loads fit into the processor's instruction window. Dedicated loops for finalized replicas with the
initial stamp followed: 50-100 ns against 66-84 ns in three alternating single-thread runs on an
overloaded machine, which is inconclusive.

The first version, with 1.1 billion blocks: load 15.6 s on fresh VM memory (a later run loaded 200
million in 2.2 s); 230-257 ns per added block, 128-143 ns per completed block, 16-18 ns per removed
block (it is only queued), 0.9 µs per incremental report call and 1.2 µs per random located block.

## The storm on real processes

Everything on one 32-core machine, under site load, one run each. At scale 1 the first version took
73 s. A garbage collector log at a small scale showed two 11 MB arrays per report, which grew the
heap to 4 GiB; reports are now decoded in pooled frame arrays. With that, the faster loops and
unrelated changes, the storm took 58 s with a read p99 of 100 ms. Both miss their targets.

`bin/qjfs bench report-storm --scale 0.25`:

| Report threads | Leases | `Thread.yield` per 64 KiB | Seconds | Read p99, ms |
|---|---|---|---|---|
| 8 | 32 | No | 15.3 | 112 |
| 4 | 32 | No | 14.8 | 38 |
| 8 | 32 | Yes | 18.3 | 184 |
| 4 | 32 | Yes | 17.6 | 71 |
| 8 | 96 | Yes | 15.6 | 130 |

The host withheld CPU time unevenly (7 s in the second run, 36-187 s in the others), so the p99
values are only indicative. The machine is about 85% busy: 8 cores for the report workers of both
servers, 3 for their storage loops, 5 for the simulator and 7 for clients. More workers did not
shorten the storm, so a warm server uses half of them. Yielding was not kept. Lowering the workers'
priority was not tried: a descheduled thread delays safepoints, which already reached 30-60 ms.

[Report checksums](report-checksums.md) describes what replaced this.

## Edits leave the sequencer

Adding and completing a block cost the sequencer 560-680 ns, against a budget of 500 ns per replayed edit.
The listener now appends the frequent changes to a ring: 12-15 ns for a completion and 42-93 ns for a new
block, including the ring's first page faults, which a server takes at its start. A timer applies them every
10 ms, and so does a thread that needs them: a report of an unknown block, a read that finds no healthy row,
a heartbeat before it decides commands. Applying takes 0.23-0.26 µs per replayed block, and its removal
0.37-0.46 µs on a third thread. Recoveries stay synchronous: a queued one could reach the scheduler of a later
epoch, and a recovery ID must be issued only once.

Removing the listener's prefetch call was a wrong guess: the checkpoint load needs it.

Reading a healthy block's nodes from dense arrays gained little in the benchmark, whose phases evict each
other's data: 1.1-1.6 µs against 1.25-1.5 µs, while the unchanged `chooseTargets` went from 1.2-1.4 to
1.6-2.5 µs in the same runs. It was not measured on a server.

## Blocks without locations after a start

A fault test once saw 14 such blocks. Reading found two causes. A server stopped waiting when no node had
registered for 9 s, even with no node at all; `BlockReportTest.awaitsNodesThatStartAfterServer` covers that.
And a read that had waited 10 s was answered with whatever was known, although first reports take longer at
full size. Such a read now gets `RetriableException`, as in HDFS's safe mode.

## A recovered block without locations

`LongFailureTest.standby800000EditsBehindTakesOverWhile4000NodesReport` read a block of a closed file without a location in two of
about ten runs. We first searched for a race in the index, and found none. That was the wrong place: all three replicas were
missing, so the cause had to belong to the block.

The audit log of a failed run had the answer. A lease recovery had ended while the standby was frozen, and the final read of
that directory came 0.75 s after the takeover. The recovery's edit raised the generation stamp, which invalidated every known
replica, but it did not name the recovered ones. Their incremental reports were still queued on the nodes, which discarded
them when they registered again. The workload completes only about two block recoveries per run.

| Defect of that kind | Fix | Test |
|---|---|---|
| `commitBlockSynchronization` ignored its targets | The edit names them. The format is unchanged: it updates the last block twice. | `DelayedReportTest` |
| A delayed incremental report with the old stamp replaced such a target, because the block was already complete | Only a full report replaces it | The orders of edits and reports in `BlockReportTest` |
| A journaled target expired after 30 s, although a report storm at full size takes 40 s | It does not expire while its node is stale or due to send a full report. Two early scans follow; without them, a false location outlasted seed 51 of `ReplicaSafetyTest`. | `BlockReportTest.keepsTargetsThatAwaitReportLeaseOrAreStale` |
| Only reports name the target of a re-replication, and a new active answered without them at once | It holds a read that has no location until the nodes have had time to report | `holdsReadsWithoutLocationAfterTakeoverUntilNodesHaveReported` |
