# Merging the store

**Open files of a snapshot.** 0.3.0 encodes them off-heap at once, as checkpoint chunks, so that a slow disk keeps no closed file on
the heap. The memory image kept them in a list for the whole copy. Decoding checkpoint chunks in an image would have needed a second
consumer for `ChunkDecoder`, and an encoding that depends on the feature level. They are now encoded once in the image's format, and a
checkpoint decodes them again.

**Heap state that the image lacked.**

| State added by 0.3.0 | In an image |
|---|---|
| `DirectoryHeights` | Recomputed. The source has only its latest version's bounds, and a reused directory number resets one. Raising each directory's ancestors is quadratic in the depth, so the load counts pending children, like a checkpoint load. |
| Capacity of the open-file map | Reserved. The files arrive in the source's hash order, which forms one probe sequence in a smaller table. |
| `ReplayCost`, undo bytes | Nothing: they are differences within one process. |

**Import and rollback.** An import starts an incarnation, whose first edit revoked the imported tokens. It now keeps them if the block
ID counter still equals the import's. Imported blocks remain blocks that predate a rollback: going back to HDFS and importing again
loses appends just as a restore does.

**Stamp codes.** They predict consecutive stamps, but 0.3.0 advances its counter by 2^20. Only a block that was appended to or
recovered has such a stamp; the initial stamp keeps the code 0 whatever is predicted. With 20 pseudorandom bits appended to the aged
site's raised stamps, `MemoryBenchmark 0.1 0` gave 48.95 bytes per inode instead of 48.68 (one run each), or 0.1 GiB at full size.
Deriving the tag from the sequence number would save at most that, and would tie the store to `GenerationStamps`. The site keeps its
short stamps: the storage simulator encodes 56 bits, and six years need 57.
