# Block groups in the index

## Problem

An erasure-coded group has up to 16 internal blocks with negative IDs and different lengths, and its replicas are not interchangeable.
The index, the reports, the deletion rule, the repair scan, the recovery and three ways of copying the index all assumed equal replicas.

## Options

| Option | Bytes per RS-6-3 group | Assessment |
|---|---|---|
| A separate table and ID counter, as in HDFS | About 24, calculated | Not built. Floors after a rollback, deferred reports, orphans, the undo log, peer copies, stored images and retained memory would each need a second form. |
| Each internal block as a row with the replication 1 | 96, calculated | Not built. Nothing knows the group, and the scan cannot count it from one row. |
| **One ordinary row and a record; negative IDs only in messages** | 28.7 | Chosen |

The row's word has no free bit. A record with the "detailed" flag does not use the replication field, so a non-zero value there marks a compact group.
That had a useful side effect: every fast path that tests for a plain row declined groups from the start and fell back to decoding, which is correct.
The fast paths were then added one at a time.

The record narrows to one internal block, which is a block with the replication 1. The rank rule then protects one replica of every index without a new
proof, and `ReplicaUpdater`, the exclusions, copies and recovery commands needed a few lines each.

The price is the ID range: `1 << 63 | ID << 4 | index` leaves 59 bits, so incarnations from 2^25 on cannot allocate groups. A rollback adds up to 2^22.
A smaller stride weakens the separation of two restores of one backup, so the first version accepted 7 rollbacks at worst and 15 on average (2,000 simulated
clusters). The random part is now an eighth of what is left, and at least 2^18: 25 at worst and 47 on average, with an unchanged first rollback.
IDs modulo 2^59 would remove the limit, but every conversion of an internal ID would then need the index.

## What reading HDFS changed

- **The DataNode's recovery of a group is not used.** One coordinator waits for every silent holder and truncates before the server can refuse, as for
  [blocks](block-recovery.md). A DataNode accepts an ordinary recovery command for an internal ID, so each holder gets its own.
- **HDFS's safe length can exceed what was written.** With RS-3-2 and 1.5 MiB, the blocks have 1, 0.5, 0, 1 and 1 MiB. The third longest is a full cell, so the
  formula gives 3 MiB. This comes from the source and was not reproduced. We count the last stripe only if its last data cell, a later byte or the journaled
  length proves it full. That can drop one unsynced stripe that HDFS keeps.
- **A reconstruction names no index for its targets.** The DataNode takes the lowest ones without a source, and older ones ignore the list of excluded
  indexes. So a group has one reconstruction at a time, with one source per index.
- Any DataNode can run a reconstruction. A holder reads one block locally and writes one remotely, which costs the same as on the target, and
  lets the scan use the holders' existing queues.

## Rank against spread

The rank rule decides which of two replicas stays, whatever their racks. A first sketch kept the lower-ranked one too if the spread needed it. After a zone's
return, that would have kept half of the reconstructed blocks twice for ever: 17% more disk space with RS-6-3. `GroupRepairs.findMove` therefore judges the
placement of the *highest-ranked* replicas, and copies to a node that outranks both. Two replicas stay only where no such node exists: with one candidate and
XOR-2-1, for a third of the groups in theory.

## What the seeded test found

`GroupSafetyTest` reuses the servers, nodes and faults of `ReplicaSafetyTest`. It found no lost internal block, and two ways not to converge:

1. **A retained second replica blocked the only free node** (seeds 13 and 29). Targets had to be without any replica of the group, so two internal blocks stayed on one
   node, and a lost one could not have been reconstructed. A node with only an excess or invalid replica is now a target.
2. **A move refused nearly full nodes** (seeds 50 and 81), although a copy for the spread of a replicated block accepts them.

The eight `group-*` mutations are caught.

## Figures

`GroupBenchmark 12000000 3600`: RS-6-3, two thirds full, 8.1 internal blocks per group, 200 racks. CPU time of one thread on a shared machine, one run each.
The machine was busier in the second run, as the rows with unchanged code show.

| Per group | First version | With the last two changes |
|---|---|---|
| Index memory | 27.4 bytes | 27.4 bytes |
| Load from a checkpoint (unchanged) | 162 ns | 228 ns |
| First report; repeated report, per internal block (unchanged) | 131; 21 ns | 213; 40 ns |
| Locating (unchanged) | 1.0 µs | 2.4 µs |
| Choosing nine targets | 2.7 µs | 8.9 µs |
| Scan. Change: count racks in 16 buckets before the exact check | 171 to 201 ns | 170 ns |
| Export; import of a peer copy. Change: no decoding | 268; 372 ns | 120; 174 ns |

Extrapolated: if a third of 1.1 billion blocks become 61 million groups, those take 1.7 GB in place of 3.9 GB, a scan takes 10 s more of CPU time, and their first reports 65 s.

A site without groups has the same 13.51 bytes per block before and after (`BlockManagerBenchmark 20000000 400 1 AGED`). Its speed is not settled to 2%.
In seven pairs of runs, with 4 to 20 million blocks at load averages of 90 to 200, a first report took 134 to 186 ns per replica before and 136 to 179 after,
and a lookup 829 to 1,520 ns before and 808 to 1,569 after. Lookups were slower after the change in five of the seven pairs. [Counted in bytecodes](snapshots.md#a-site-without-either-feature), both take 4% more.

The first fallback of the placement built an exact pool for each of the nine targets and scanned it for every suitability and rack limit. With all of 3,600
nodes stale, 200,000 allocations did not finish in nine minutes. It now uses the cached pools until the last resort.

## Open

- A group with a second replica of an index has a detailed record, which the maintenance thread decodes in every pass. The scan's workers judge the same case for replicated blocks.
  This slows passes while many nodes are decommissioned, or after they return from the dead. A visit takes about 25 µs, so it counts as ten toward a step.
- Pending deletions of two actives can together misplace a group until the next scan. They cannot cost it an index.
