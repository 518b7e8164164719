# Access times

## Problem

Reads changed no access time, so unused data could not be found. HDFS takes its write lock in the read.

The site's 33,000 `getBlockLocations` per second are the difficulty. Half are uniform over 368 million files, and the tail of the other
half is nearly so. In a benchmark, and in the first hours after an upgrade, almost each of these is a first access. That nearly doubles
the 26,000 edits per second. Later the rate cannot exceed one update per file and day, which is 4,300 per second.

## Options

The costs of the rejected ones are estimates.

| Option | Against |
|---|---|
| One `setTimes` call for each read | An edit, a retry record and an audit entry each; txids advance twice as fast, and with them checkpoints. |
| Update in place, without the journal | The digest, snapshots and checkpoints need equal state on every server. |
| A fixed rate of about 5,000 per second, and drop the rest | Drops three of four first reads at the peak. A file that was read once would look unused, and might be deleted. |
| A bit per file, and a sweep that visits each leaf once a day | The cheapest for the sequencer. But inode IDs are sparse, and a kill would lose hours of reads. |
| A bounded queue, and edits of 64 files at two rates | Chosen |

- **The read** compares one volatile cutoff. For an outdated file it appends about 48 bytes to a ring buffer, without a lock. A table of
  16,384 keys absorbs the repeated reads of a hot file. The buffer is off the heap, because the heap's shares had 4 MiB left.
- **The edit** uses the existing primitive, so no format changes. An entry has the directory number and the name, not
  the path, and a hash of the inode ID and the old access time. That makes it a compare-and-set. It can be late or repeated, and cannot
  overwrite a later `setTimes`, such as that of `distcp -pt`.
- **A standby** posts its entries to the active's admin port. After a role change the same queue simply empties the other way.
- **The low rate** protects the takeover. 90 s of them would add seconds to a lagging standby's
  replay. While no standby is ready, they wait in the queue, which holds two minutes of the worst case. A first design paused entirely. Then a
  cluster with one server down would have shown no update for minutes, so 1,280 files per second continue.

The price: a kill loses the queue, and a rename before the update skips it. The next read of such a file repeats the update.

## Cost per file

`AccessTimeBenchmark` updates every file of an aged namespace once, in random order. It ran on 3 cores of a busy machine, once per variant,
so the times are upper bounds.

| 16 million inodes | Per file | At 25,000 files per second, calculated |
|---|---|---|
| The read | 0.2 µs | 0.5% of a core |
| Planning and applying | 3.5 µs | 9% of the sequencer, and about as much on each standby |
| Journal | 51 bytes | 1.3 MB/s |
| Serial replay | 3.8 µs | 0.1 s for each second of lag; 0.005 s at the low rate |
| Old leaves that a pinned snapshot retains | 810 bytes | 0.8 GB during a checkpoint of 40 s |

In the replay's profile no method exceeds 8%; it is cache misses on a cold leaf, its attributes and its copy.

**Replay.** A lagging server now sets these times on four threads before the rest of a group, if no earlier primitive names the file. With 4
million inodes, one run took 2.9 µs per file, against 3.6 for applying. Three busy cores cannot show the real gain.

**Memory: a wrong guess.** The estimate was 2 bytes per inode, for longer time deltas. The bytes in use rose by 1.9, but resident memory by 9.
Loaded leaves all have about 900 bytes. When all of them grow, none fits the extent of another, and the small nodes between the extents are reused
in place, so the extents never meet.

| Allocator | Resident bytes per inode, from 48.4 | Resident to used, in `NodeHeapTest`'s pattern |
|---|---|---|
| Before | 57.3 | 1.39 |
| Skip the extents that would leave a sliver | 57.4 | |
| Coalesce every large node above 4% of free space | 54.7 | 1.21 |
| Coalesce every node above 2% | 50.9 | Rejected: it would slow every edit after a large delete |
| When a fragmented heap grows, coalesce the next 64 frees | | 1.18 |
| The next 1,024 | 51.8 | 1.07 |
| The next 16,384 | | 1.05 |

The heap uses 4,096. That costs nothing while it does not grow.

## At site load

`steady --scale 1` on 32 cores, one run each, of different commits and on different hosts:

| | Read p99, ms | Change p99, ms | The active's CPU time per operation, µs |
|---|---|---|---|
| Before access times | 4.7; 4.4 | 6.6; 6.3 | 114 |
| With them | 4.8 | 7.7 | 114 |

They cause it. These runs are at `--scale 0.25 --storage-nodes 4000` on 32 cores, where nearly every uniform read is a first access too:

| | Read p99, ms | Change p50 / p99, ms | The active, µs per operation | Standby, cores |
|---|---|---|---|---|
| Two clusters: default | 6.3 | 3.9 / 10.6 | 119 | 2.5 |
| `access-time-precision: 0s` | 4.9 | 2.8 / 6.8 | 114 | 2.2 |
| One cluster with paced reports: default | 4.8 | 2.8 / 7.7 | 106 | 1.3 |
| The queue is discarded | 4.8; 4.3 | 2.6 / 6.4; 2.5 / 5.9 | 106; 104 | 1.3; 1.2 |
| One edit per millisecond instead of four every 5 ms | 4.9 | 2.7 / 7.2 | 106 | 1.4 |

So while nearly every read is a first access, they cost 2 to 5 µs per operation and 1.3 to 3.8 ms of change p99. They are a quarter of the sequencer's time. Shorter bursts gain
little, and would cause five times as many journal messages at a low load. Saturation was 206,000 against 235,000 operations/s in the two clusters.
