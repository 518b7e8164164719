# Irregular and imported blocks in the index

## Problem

A block that did not fit its [85-bit row](block-index.md) was an entry of a heap map, of about 120 bytes, outside the memory
limit. `setrep -R 4` stalled a server for seconds while the map doubled, and then ended both servers with `OutOfMemoryError`.
No test had noticed, because every large one used replication 3 and the initial stamp, and none measured the heap.

Imported HDFS blocks would all have been such entries, and their IDs have no usable slot: 1.1 billion of 2^41, each with its own stamp.

## Options

Calculated; only the chosen ones were built.

| Blocks with a slot | Bytes beyond the row | Verdict |
|---|---|---|
| Off-heap hash table by slot | Payload, 5 for the key, and free positions | Above 32 in all at replication 10; must resize |
| Columns for stamps and further replicas | 2 per column, for every block | One file makes all blocks pay |
| One arena per page of slots | Payload, less 2 | Every growth copies an arena under 512 row locks |
| **A handle in the row, records in size classes** | Payload | No header, no resize, one dependent cache miss |

**No layout keeps every block within 32 bytes.** A set of `r` holders among `n` nodes needs log2 C(n, r) bits, besides the stamp, the length
and the wrap count (formerly "lap") of the ID. The lower bounds in bytes are:

| Replication | 7 | 10 | 20 | 512, the limit |
|---|---|---|---|---|
| What the formats allow: 16,383 nodes, and 63 + 48 + 29 bits | 28.2 | 32.3 | 44.9 | 428 |
| The aged site: 4,000 nodes, and 36 + 28 + 17 bits | 19.1 | 22.4 | 32.4 | 285 |

Ours passes 32 when a block has both its own stamp and a replication of about 7 or more, and reaches 41 at worst up to replication 10.
The gap to the bound buys aligned 16-bit codes, which a report replaces with one store while readers take no lock. On the aged site, fewer than
3 blocks in 10,000 have both properties, so closing it would save less than 3 MB of 14.7 GB (calculated). It was not built.

| Blocks without a slot | Bytes per block | Verdict |
|---|---|---|
| Map from ID to a slot, and a stamp column | Above 20 | Two dependent misses; a scan also needs the reverse map |
| B-tree with delta-coded leaves | 18 at 69% occupancy | Several dependent misses per report entry |
| Cuckoo hashing, 16-byte rows | 17 | Rehashing at 95% load would cost about 1 µs per loaded block |
| Doubling linear probing | 18 to 36 | Too large |
| 14-byte rows with exact quotients | 15 | The key fits only at the full size |
| **Sorted bidirectional linear probing, 16-byte rows** | 17 | Sequential rehashing allows small growth steps and 95% load |

An invertible hash selects one of 65,536 segments, so a row stores only 26 bits of the ID. The stamp is a 22-bit difference from
a base per ID range. The segments are interleaved in memory, so each grows or shrinks in place and alone, with huge pages and no
page table. IDs from 2^42 use 24-byte rows.

**Which table?** A persisted boundary between imported and allocated IDs would need a format change, and chunks load in any
order. `SlotPolicy` decides from the stamp and the density of slots instead, and lookups try both tables. Blocks that were
loaded before the evidence, about 0.4%, move to their slots at the end of the load.

Two columns also went. Lengths of whole MiB have codes in the row, so one large block no longer costs every block a byte. High lap
bits are numbered in a dictionary, so a jump of the lap costs one byte instead of three.

## Measurements

`BlockManagerBenchmark 30000000 1000 3 POPULATION` on a shared 4-core AMD EPYC virtual machine, three alternating runs against
release 0.2.0. The machine is noisy: `chooseTargets`, which does not use the index, took 196 to 536 ns in these runs.

| | Fresh, before | Fresh, after | Aged, before | Aged, after |
|---|---|---|---|---|
| Bytes per block | 10.67 | 10.67 | 12.67, and 4.5 of heap | 13.37 |
| First report, ns per replica | 62; 42; 53 | 59; 49; 53 | 209; 179; 228 | 81; 114; 113 |
| Repeated report, ns per replica | 14; 13; 11 | 13; 13; 13 | 23; 19; 24 | 15; 19; 21 |
| Located block, ns | 646; 557; 592 | 632; 576; 475 | 623; 695; 916 | 548; 558; 638 |
| Load, s | 1.6; 1.3; 1.3 | 2.6; 2.2; 2.0 | 4.5; 4.0; 4.6 | 4.0; 5.3; 5.3 |
| Longest insertion, ms | 21; 0.3; 5.6 | 0.4; 0.4; 17 | 15; 14; 17 | 5.8; 12; 18 |
| Change to replication 4, ns | 476; 646; 371 | 336; 364; 405 | 748; 1,184; 1,199 | 320; 363; 516 |
| Longest such change, ms | 700; 868; 429 | 6.9; 8.8; 8.4 | 896; 1,083; 863 | 0.5; 0.5; 0.7 |

In single earlier runs at 50 million blocks, a scan took 5.3 ns per fresh block instead of 3.9, and 11 per aged block instead of 50.
With replication 4 throughout: 18.67 bytes per block, 182 and 13 ns per reported replica, and 63 ns per scanned block.

| Imported blocks, one run each | 30 million | 50 million | 400 million (4,000 nodes, 4 threads) |
|---|---|---|---|
| Bytes per block; at the end of the load | 20.3; 23.1 | 19.5; 21.8 | 17.7; 18.6 |
| Load, s | 25 (profiled) | 16 | 148 |
| First; repeated report, ns per replica | 194; 25 | 221; 23 | 293; not measured |
| Located block, ns | 1,015 | 976 | Not measured |
| Insertion after the load; the longest | 3.1 µs; 9 ms | Not measured | Not measured |

The fullest segment sets the size of all, so small tables are less dense. Extrapolated to 1.1 billion, it is 17.3 bytes, or 17.7 GiB,
which misses the aim of 16. About half of the index's time in a first report is prefetching, and a tenth is the segment's lock.

`setReplication` to 4 on all 16.9 million files of a generated namespace with 50.7 million blocks, from 192 client threads, with
`-Xmx1g` and every process on those 4 cores: 800 s, no failed call, no failover, equal digests, and 0.4 GiB more in the status.
After the first minute the slowest call took 77 ms. Within it, calls took up to 1.8 s. We suspected the new pages of records, but
two shorter runs had the same start with replication 2, which allocates nothing (3.8 s), as with 4 (4.1 s). The cause was not found.

## Wrong guesses and open points

- Address space looked free, but 900 GiB per block manager would limit a simulation to about a hundred of them. It is now reserved on first use.
- The sequencer applies changes itself once their queue is full, so changing the replication of one file of a million blocks
  occupies it for about 0.3 s (calculated).
- Records are never moved, so a page with one record serves only its own size class.
- A replica of an unknown block below the last ID is deleted. An import through edits must therefore end before nodes report.
- **Loading fresh blocks is slower**: 200 million took 8.6, 9.1 and 8.0 s on three threads, against 4.1, 5.4 and 5.2 s. We blamed the
  serial move of early blocks to their slots. In parallel the load still takes 7.5, 7.7 and 8.8 s, against 5.6, 5.0 and 4.6.
  A profile then attributed about 40% of the samples to the loop that prefetches sparse rows: a block that is about to be loaded is never in its slot,
  so each was taken for a sparse one. The load now selects them by slot and stamp. Seconds for 134 million blocks through `onBlocksLoaded` and
  `finishLoad`, on three threads, in three alternating runs:

  | Order of IDs | 0.2.0 | Before | After |
  |---|---|---|---|
  | Ascending | 3.4; 2.0; 2.0 | 4.9; 4.6; 4.5 | 2.4; 3.7; 2.9 |
  | Scattered runs of four | 2.2; 2.6; 2.3 | 5.7; 5.9; 5.1 | 3.7; 3.6; 3.3 |

  The remaining factor of about 1.5 was not profiled.

Rehashing a sparse segment waited for one cache miss per layer. With a loop of loads before it, 40 million imported blocks load in 10.7, 9.3 and
10.2 s instead of 15.7, 13.9 and 15.3 (four threads, alternating runs).
