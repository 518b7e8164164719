# The site as a pure function

**Problem.** The namespace generator, the storage simulator and the load generator must agree on 400 million
inodes and 3.3 billion replicas, in separate processes, on the machine that also runs two namespace servers.
The load generator needs a random inode in about 1 µs. The simulator needs the inverse mapping: one node's
825,000 replicas in ID order, with their lengths.

| Option | Assessment |
|---|---|
| Arrays per directory and per block | Not built: an estimated 0.8 GB and 4.4 GB in every process. |
| Recursive splitting by hashes, with no tables | Not built: about 35 dependent hashes per path, no cheap inverse from a block to its length, and no direct control of the statistics. |
| Sample one period and repeat it with offsets | Chosen: about 6 MB at any scale, and prefix sums give any summary in constant time. |

Repetition would flatter a store that deduplicates subtree shapes or keeps a dictionary of 131,000 file
lengths. Ours does neither. What it does compress stays irregular: names have 32 random bits, and block and
file IDs are ranks in a simulated 30 s of concurrent writing. Directory IDs are consecutive, which is kinder
than a real site for 8% of the inodes.

Replica placement is a bijection per row of `nodeCount` blocks: three fixed permutations, rotated by a hash of
the row. Racks are ranges of node indexes, so a ring distance of one rack size between the first two replicas
survives every rotation.

## Measurements

Single runs on a shared 8-core AMD EPYC virtual machine; repetitions varied by up to a factor of two.

| Operation | Cost |
|---|---|
| Build the model | 45-220 ms |
| Path, ID, length and time of a random inode at scale 1 | 0.5-0.8 µs |
| One node's replica list | 5-8 ns per replica |
| The same, encoded as a full report of 10.6 MB | 11-15 ns per replica |
| Checkpoint chunks of 200 million inodes on 8 cores, without disk writes | 16 s, 9.7 GB |

## Wrong guesses

- A constant leaf depth was expected to give a mean inode depth of 8. It gave 8.2 to 9.0, depending on scale and
  seed, because a few large directories dominate the mean. The model now resamples the tree until the mean is
  within 0.05.
- The rack was to be sent in the registration's location field. That message has none, so the host name carries it.
- The control port opened before the nodes had started, and a stopped node ignores written replicas. A client that
  was retrying during a simulator restart could have lost some. Found by reading; the order is now reversed.
