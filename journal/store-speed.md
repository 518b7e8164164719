# Speed of apply, replay and path lookup

> **Superseded in part** by [replay-speed.md](replay-speed.md). The replay figures are out of date.

## Problem

The budget was 1 µs per edit on the active and 0.5 µs in replay. Estimates from cycle counts said that the first
version would meet it. It took 1.4 to 2.5 µs for both, and 4.6 to 6.0 µs per uniformly random path (40 million
inodes). **The replay target of 2 million edits/s is missed:** the store alone now takes about 1.0 µs per edit.

## The hardware

A C loop on the 8-core test VM (AMD EPYC, 3 GHz, shared host), in nanoseconds per random load:

| Working set | Dependent | Independent |
|---|---|---|
| 512 KiB | 15 | 1.5 |
| 8 MiB | 163 | 8 |
| 4 GiB | 353 | 24 |

The wrong guess was that hot directories, dictionaries and open files would stay in the 32 MiB L3 cache. Here
anything outside the 1 MiB L2 costs as much as memory, so warming a path on another core gains nothing.

## Method

`io.qjfs.bench.store.StoreBenchmark SCALE HOT_SHARE` times the store alone. Its rounds vary by 40% on this host.
So variants were loaded into one JVM by separate class loaders and ran the same edits in alternating slices of
40,000; figures are medians of 80 slices with G1, at 4 million inodes with 90% of the edits in 16 directories,
unless noted. Identical code differs by up to 10% between loaders, so smaller gains are not established. Compare
within a row only.

| Change, by itself | Apply (ns) | Replay (ns) | Lookup (ns) | Kept |
|---|---|---|---|---|
| Primitive map instead of `ConcurrentHashMap` for open files | 2055 → 1908 | 1747 → 1660 | | Yes |
| Load all cache lines of a node before searching it | 1908 → 1669 | 1660 → 1467 | 5593 → 5138 | Yes |
| Prefetch a group of edits down to their leaves | | 1467 → 1569 | | No |
| Instead, prefetch only rows and root nodes | | 1128 → 1006 | | Yes |
| No group prefetch, compared with that | | 1006 → 970; with 50% cold directories 1129 → 1181 | | No |
| Insert a file's entry once, when it closes | | 1465 → 1346 | | Yes |
| Free a removed directory a leaf at a time | 1547 → 1533 | 1467 → 1465 | | Yes (1) |
| Prefetch open files and attributes | | 1373 → 1373 | | Yes (2) |
| 512-byte leaves | 1551 → 1520 | 1346 → 1349 | | No |
| 640-byte leaves and 20 children per interior node | 1264 → 1294 | 1006 → 1022 | 3829 → 3851 | No |
| `Unsafe` instead of a constant `MemorySegment` (3) | 1860 → 1726 | 1702 → 1644 | 5737 → 5754 | No |
| Fewer shared cache lines in readers (3, 4) | | | 4566 → 4310; beside a writer 5132 → 4691 | Yes |
| Resolve 20 paths together (3) | | | 3878 → 3527 and 3889 → 3127; 4 paths gain nothing | Yes |
| All name templates in one flat array (3) | | | 3889 → 3986 | No |

1. This workload has few recursive deletes. In the site workload they remove about half of the files.
2. This workload has 200 open files. In a profile of a real lagging standby, misses on open files and attributes
   were a third of the store's time. The gain there was not measured separately.
3. On an overloaded machine; the last three rows with 1.6 million inodes.
4. Three changes measured together: a row flag that spares loading the attributes of directories that everyone may
   traverse; reading rows in place when only their summary changed; and a copy per reader of the base addresses
   that sat next to the allocator's counters.

Checkpoints, without a disk or block index, on 8 cores: 7 to 10.5 million inodes/s loaded and 14 to 20 million
saved (40 million inodes).

## What is left

The profile is flat: no method has more than 8%. About 60% is tree updates, at 0.6 per edit. One thread will not
reach 0.5 µs on this hardware. The next step is to apply a replayed version's tree updates in parallel, partitioned
by directory, and to move the retry table and the block index off the replaying thread.
[replay-speed.md](replay-speed.md) continues from here.
