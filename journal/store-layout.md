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

## Misses and wrong guesses

- Memory is not flat under random replacement: 38.3 resident bytes per inode when built, then 41.9, 43.0, 43.4,
  43.6, 43.7 and 43.9 after one to six rounds. That extrapolates to 16.4 GiB, above the 15 GiB budget. It is not
  fragmentation: neighbors in a leaf stop having nearby IDs and times.
- The granule first grew with the memory limit, so that 32-bit references covered any size. The default limit of
  a 128 GiB machine selected 64 bytes. The granule is now fixed at 16 bytes and nodes are limited to 64 GiB.
- A checkpoint takes 48 bytes per inode, more than memory does, because it only shares prefixes and suffixes
  between neighboring names. Templates per chunk would save an estimated 10 bytes; not tried.
