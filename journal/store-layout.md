# Memory layout of the namespace

## Problem

400 million inodes with 1.1 billion block IDs in 15 GiB, which is 40 bytes per inode. Readers take no lock,
uncommitted edits must be invisible and removable, and a checkpoint must not double memory.

The generated data has about 23 bytes of entropy per file (estimate): 5 in the name, 2 in the ID, 6 in the two
times, 3 in the length, 6 in the block IDs and 1 in the owner.

## Options

Only the last was built. The others are budgets on paper.

| Layout | Bytes per inode | Why not |
|---|---|---|
| Fixed inode rows, name heap, hash index | 77, before block IDs | Twice the budget; listings need a sorted index too |
| One B+tree keyed by (parent, name) | About 36 | Five or six cache misses per path component |
| Table of pointers to copy-on-write directory nodes, files inline | About 40 | A summary change copies the node of every ancestor in every batch |
| 64-byte directory rows with an undo log, copy-on-write leaves, files inline | 38 predicted, 38.0 measured | Chosen |

There is no index from inode ID to inode. HDFS clients use IDs only for open files, which have their own table.

## What each part gains

Bytes in use per inode, 8 million generated inodes, one change at a time (`MemoryBenchmark 0.02 0`).

| Variant | Bytes |
|---|---|
| As built | 37.9 |
| Literal names instead of templates | 57.7 |
| No delta base in the leaf | 46.4 |
| 512-byte leaves instead of 1 KiB | 39.4, and no faster |

**Templates instead of prefix compression.** With prefix compression a search must decode a leaf in order, and
the first name is stored in full, which matters when most directories have a handful of entries. A template index
with packed digits is self-contained, so leaves allow binary search, and `Long.expand` rebuilds eight bytes per
step. Templates are learned at their fourth sighting; nothing about the generator's words is built in. The price:
names with a long common prefix and random letters are not compressed at all.

**Directory numbers are replicated.** Naming directories by inode ID in edits would need a hash table of 32
million entries and one more miss per edit. The number must then be free on every server when it is reused, so
subtrees are freed by edits. That also makes block slots free in the same order everywhere.

**Rollback compensates forward.** Restoring a row's undo position would let a reader see the same position before
and after an uncommitted value. Rollback restores the fields only and publishes a new version at the same txid.

**A coalescing allocator behind per-size stacks.** Plain size classes strand memory when leaf sizes drift, as
they do after a bulk load. Here free space and the allocator's bitmap stay at 3% of the bytes in use.

## Level memory under churn

Resident bytes per inode first grew from 38.3 to 41.9, 43.0, 43.4, 43.6, 43.7 and 43.9 over six rounds of random
replacement (8 million inodes). It was mostly not fragmentation: neighbors in a leaf stop having nearby inode IDs,
times and block IDs. But those three fields all say the same thing, when the file was created. A table now keeps one
time and one block ID per 16,384 inode IDs, and two spare flag bits select it as the delta base. Only the inode ID's
delta still grows, and the time's shrinks.

That looked level for 17 rounds. Then the ID deltas needed a fifth byte, as they do from the start at full size,
every leaf grew by 3%, and resident memory rose to 44.1. This time it was fragmentation. The per-size stacks reuse
small nodes in place, so the extent that a grown leaf leaves between them never coalesces and stays too small for
the next one. Now, above 2% of free space, every 13th free bypasses the stacks. In `NodeHeapTest`'s pattern the heap
is 1.48 times the bytes in use without that, 1.07 with it, and 1.03 with every third free. Its cost on the sequencer
was not measured. The benchmark now uses full-size ID deltas at any scale.

| 8 million inodes (`MemoryBenchmark 0.02 6`) | Loaded | 1 round | 3 rounds | 6 rounds |
|---|---|---|---|---|
| In use | 37.9 | 38.2 | 38.4 | 38.4 |
| Resident | 38.4 | 39.2 | 39.3 | 39.3 |

A range's base costs a reader one more cache line, so it is used only where the leaf's needs four bytes or
more. That cost was not measured. The benchmark keeps the gaps between a file's block IDs. The real allocator reuses
scattered slots, about one in 16, which adds an estimated 1 byte per inode.

Bit-packed fields instead of varints would save an estimated 1 to 2 bytes, for a second codec; not built.

## Memory outside the tables

A server under `churn --scale 0.008` on 8 cores, from `/proc/PID/smaps` and native memory tracking:

| Part | MiB |
|---|---|
| Java heap (200 to 400 after a collection) | 1,040 |
| Full retry table and other direct buffers | 800 |
| Code, classes, collector tables, mapped files | 120 |
| The rest: stacks, queues, and memory that `malloc` retains | 260 |

`VmHWM`, which the benchmarks report, includes ZGC's heap once, as shared memory. About 180 MiB of the last row had
been freed by the JIT compiler. `-XX:TrimNativeHeapInterval` returns it, but one trim took 61 ms and holds `malloc`
locks, so a server trims once, after its warm-up.

## Misses and wrong guesses

- The granule first grew with the memory limit, so that 32-bit references covered any size. The default limit of
  a 128 GiB machine selected 64 bytes. The granule is now fixed at 16 bytes and nodes are limited to 64 GiB.
