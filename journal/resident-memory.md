# Where the resident memory goes

**Problem.** The aged site peaked at 36 to 39 GiB per server, against a target of 32. Nobody had divided that figure.

## The account

`testing/qjfs-bench/memory-breakdown` sums `/proc/PID/smaps` by table. One server at scale 2.5, after its load and before any traffic,
with the first two changes below. The last column is calculated.

| MiB | Scale 2.5 | Scale 1 |
|---|---|---|
| Tree nodes | 39,376 | 15,750 |
| Directory rows | 4,896 | 1,958 |
| Boundary bitmap of the nodes; heights of the directories | 322; 303 | 250 |
| Block rows | 28,944 | 11,578 |
| Wrap numbers | 3,632 | 1,453 |
| Overflow records of blocks | 1,311 | 524 |
| Java heap, of which about 400 are live | 1,629 | 1,300 to 1,600 |
| Code, stacks, `malloc` | 919 | 400 to 900 |
| Audit buffer | 408 | 408 |
| Jars, restart point, empty sparse tables | 102 | 100 |

Traffic adds the retry table, up to 1,250 MiB, and the logs of the restart point.

## Changes

Bytes in use from `MemoryBenchmark 0.05 0`, one run each. Each row adds one change. The gains at scale 1 are calculated from them.

| | Aged | Imported | Fresh | GiB at scale 1 |
|---|---|---|---|---|
| Per inode, before | 48.00 | 52.76 | 38.09 | |
| A table of UUIDs in each leaf | 45.60 | | | 0.89 |
| Numbers packed into bits; no marker before an extension's index | 43.84 | 48.62 | 36.86 | 0.66 |
| Per slot: the wrap numbers' high digit takes a third of a byte | 2 to 1.33 | | | 0.70 |

**UUIDs.** [An earlier entry](raised-ids.md) rejected this, because a comparison must join pieces and removals leave unused slots. But a UUID's digits are exactly
16 bytes of the packed name, so only the load of a word changes. A removal scans the leaf until it has seen every slot in use, which for one job's files
takes a few entries. A name with a UUID of its own costs one byte more than before.

**Bits.** A number is a 5-bit length class and its bits without the highest. That has no parameter, so no site can be much worse off: values from 8 to 127
take up to 5 bits more than as LEB128. The first version read beyond the buffer for an overflow entry that nearly filled it. The model test found that in only one of
three runs, because the order of its threads decides a buffer's size. `LeafReaderTest` tries every size.

**Wrap numbers.** The review proposed 10 bits, but the site has 1,121 distinct values. Bit fields would have needed an atomic write, because neighbors have other
locks. Three digits of base 6 fit the one byte that belongs to a lock. A single array of 32 bits per lock, with base 1,625, has the same size and saves a cache miss,
but costs a young or restored site a third of a byte per block more.

**`malloc`.** The JVM accounted for only 210 of the 919 MiB. A server now calls `malloc_trim` once after a checkpoint load, when no call can wait for its locks.

## Speed

Both versions ran in one JVM, in alternating rounds of a few milliseconds, on 200,000 aged inodes and a busy machine. Separate processes differed by 50% from run to run.
The figures are ns, the mean of three runs' medians. With so few inodes they show the CPU time, and no gain from fewer cache lines.

| | Lookup with 10 blocks: name with a UUID; without | Entry of a listing | `setTimes`: with; without |
|---|---|---|---|
| With the table of UUIDs | 1,278; 1,405 | 244 | 3,661; 3,516 |
| Packed | 1,351; 1,446 | 263 | 3,858; 3,727 |
| And a method for short block lists without interface calls (chosen) | 1,337; 1,422 | 252 | 3,838; 3,717 |

The table of UUIDs made no measurable difference in two such runs. **Packing costs 1 to 5% of a lookup and 5% of an edit in the store**, at most 0.2 µs of a call's 100.
We kept it, because a billion inodes would otherwise pass 80 GiB under load. A lookup table and unchecked loads in the bit reader gained nothing.

## What stands in the way of 32 GiB

At scale 2.5 the tables now take 77,100 MiB, so they are 30.1 GiB at scale 1. The other 2.7 GiB and the retry table make 33 to 34 (calculated).

| Option that was not built | GiB at scale 1 (calculated) | Why not |
|---|---|---|
| Six rows per cache line, with three lengths for all of them, and the whole wrap count in the row | 1.25 | Two thirds of this site's blocks are full. Where 90% are not, 40% of the rows would need an overflow record. Lengths would move under readers without a lock. |
| Separate deltas for a block ID's wrap count and slot | 0.9 | Only the site model gives a directory's files neighboring slots in different wraps. |
| Widths per leaf instead of length classes; Rice codes for a file's further blocks | 0.3; 0.2 | The builder would need two passes. |
| A smaller heap or audit buffer | 0.3 each | The first means more collections, and the second covers a disk stall. |
