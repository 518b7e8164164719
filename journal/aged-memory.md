# Memory of an aged namespace

**Problem.** The [aged site](aged-site.md) took 68 bytes per inode instead of 38, and a server 46 GiB against a target of 40.

| Change | Bytes per inode saved (calculated) |
|---|---|
| A dictionary of extensions. A quarter of the inodes had its own copy of an inherited ACL. | Most of the gain |
| Stamp codes. One appended block made every block of its file store a stamp and a length. | Up to 5 |
| A 6-bit marker for runs of digits and upper-case letters. Each sample ID had been its own template, so these names were literal. | About 4 |

Together they give 49.2 bytes in use and 49.8 resident (`MemoryBenchmark 0.1 0`). We had expected 43; the estimate left out
the longer deltas of aged inode and block IDs.

## Options that were not built

| Option | Why not |
|---|---|
| 5 bits for letters, apart from digits | Saves 0.3 bytes on this site, but upper-case hexadecimal digits and ULIDs would have 2^n templates. |
| "Same extension as the previous entry" in chunks | Directories and files alternate, and have different ACLs. |
| Sharing a Spark job's UUID within a leaf | About 3 bytes, but entries would no longer decode alone. |
| Separate deltas for a block ID's wrap count and slot | Gains only because the model gives a directory's files neighboring slots. |

## Reloading must not expand the namespace

Dictionaries are bounded and first come, first served. A load saw the inodes in directory order, so templates that had been too
late for the running server could fill the dictionary and displace those of millions of inodes. Sharing ACLs made that worse: a
restart could have needed several times the memory limit. A checkpoint now defines exactly what its writer shares, and a load
learns nothing else. Unused entries disappear at each load.

## Decoding on demand

`getFileInfo` and listings need a file's length, but decoded all its blocks. Lists of more than 24 bytes are now decoded when a
block is first read.

The first version did not reset the pending decoder when an `Inode` was reused for an open file, which then got the previous file's
blocks. The store's model test missed it, because it reads the blocks of every file that it loads. The benchmark's reply checks found it.

## Delta bases for six years of IDs

Aged inode IDs need 40 bits. A leaf's base held 39, and the table of range bases wrapped 12 times, so that most lookups missed the
cache for a useless base: 13% of a load. One run each of `MemoryBenchmark 0.4 0`, which includes the generation:

| IDs per range; table; rounding of the leaf's base | Bytes per inode | CPU seconds |
|---|---|---|
| 2^14; 64 MiB; 5 bits | 49.95 | 390 |
| 2^20; 16 MiB; 8 bits | 49.16 | 366 |
| 2^22; 4 MiB; 7 bits (chosen) | 49.17 | 329 |

## The heap of a load

At full size a server still had 40.7 GiB, of which 6.7 were outside the tables, against 2.4 at scale 0.02. The loader kept every
chunk's builder until the end, and with it that chunk's per-owner accounts and their undo log. ZGC never returns the heap. Keeping
only each chunk's result lowered the heap from 2.7 to 1.7 GiB at scale 0.3 with 32 threads on 8 cores. The load took 35 s instead
of 52, in single runs under different profilers.
