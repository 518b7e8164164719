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
- **The edit** uses the existing primitive, so replay and checkpoints are unchanged. An entry has the directory number and the name, not
  the path, and a hash of the inode ID and the old access time. That makes it a compare-and-set. It can be late or repeated, and cannot
  overwrite a later `setTimes`, such as that of `distcp -pt`.
- **A standby** posts its entries to the active's admin port. After a role change the same queue simply empties the other way.
- **The low rate** protects the takeover. These primitives are not staged in parallel, so 90 s of them would add seconds to a lagging standby's
  replay. While no standby is ready, they wait in the queue, which holds two minutes of the worst case. A first design paused entirely. Then a
  cluster with one server down would have shown no update for minutes, so 1,280 files per second continue.

The price: a kill loses the queue, and a rename before the update skips it. The next read of such a file repeats the update.
