# Memory after a rollback or an import

**Problem.** A new incarnation raises inode IDs to about 2^45 and block IDs to about 2^55. A directory's row held 42 bits of its ID, so
every later directory needed a metadata entry, which also costs each path lookup a tree search. A leaf's bases held 41 and 52 bits, so
every later file had deltas of 7 bytes or used the range bases.

Bytes per inode in use, from `MemoryBenchmark 0.02 0`, one run each. For "raised", the generator added the floors of incarnation
2,100,000 to every ID. Each row adds one change.

| | Aged | Aged, raised | Fresh | Fresh, raised |
|---|---|---|---|---|
| Before | 47.68 | 53.15 | 37.99 | 45.90 |
| 12 more ID bits in the row's time word | 47.67 | 51.19 | 37.99 | 43.20 |
| Leaf bases with a 3-bit index of their high bits | 47.74 | 47.75 | 38.08 | 38.07 |
| Runs of initial stamps in leaves | 46.97 | | | |

The index took its bits from the rounding of the bases, now 1,024 instead of 128, which costs the 0.1 bytes. A store has seven
prefixes per kind of ID. Files of further incarnations get long deltas, as before; a checkpoint load frees unused prefixes.

At scale 0.1, all three changes lower the aged site from 48.70 to 48.00 bytes. `StoreBenchmark 0.01 0.5`, three alternating runs on
4 cores of a busy machine, showed no difference beyond the noise: 4,330 to 5,040 ns per lookup before and 4,290 to 4,610 after, and
1,880 to 2,180 ns per edit before and 1,760 to 2,050 after.

| Option that was not built | Why not |
|---|---|
| A prefix table for rows too | Can fill up, whereas times leave 12 bits unused. |
| High bits by a hash of the middle bits, without an index | Six years of IDs occupy 38% of the slots, so as many rollbacks would collide. |
| A third word in each leaf | 0.8 bytes per inode on every site. |

## What remains of the aged site

Bytes per inode as encoded at scale 0.02, before the stamp runs. Entries in overflow nodes are encoded twice and counted twice, which
overstates the blocks and stamps.

| Names | Block IDs | Directory rows | Access time | Inode ID | Modification time | Length | Leaf headers, padding | Stamps | Flags, attributes, ACLs |
|---|---|---|---|---|---|---|---|---|---|
| 10.7 | 10.6 | 5.1 | 3.8 | 3.6 | 3.4 | 3.3 | 3.1 | 2.1 | 2.2 |

Stamps were the only cheap part: one appended block gave every block of its file a code. The goal of 45 bytes was not reached.
Spark's names take 4.4 bytes, and a table of UUIDs at the end of each leaf would save about 2 (calculated). But every comparison of
such a name would join two pieces, and removed entries would leave slots that only a rewrite of the leaf frees. Bit packing would save
about 1.5 (estimated), and replaces the varint decoder on the read path. Together they are 4% of a server's memory.
