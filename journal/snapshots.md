# Snapshots

## Problem

HDFS sites use snapshots against mistaken deletes and for `distcp -diff`. The store has versions, but they are local and not durable, and a
delete frees blocks at once. HDFS's own design is weak in two places: deleting a snapshot walks its tree under the lock (70 s in HDFS-11225),
and a diff walks the whole tree.

## Options

Only the last one was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Keep the copy-on-write trees of a version | Creation is constant and a read is as fast as a current one. But a checkpoint is logical, so it would store each snapshot whole, or need a second, physical format. A changed file keeps a 1 KiB leaf. |
| Old entries by (snapshot, directory, name), and retain a removed block if its ID is at most the snapshot's last block ID | A read probes every later snapshot, changed or not. The ID rule retains the blocks of every old file that is moved in and deleted, and does not say which snapshot frees them. |
| Old entries by (directory, name, snapshot) | One probe per read. But the deletion of a snapshot needs a second record per change, and a diff reads the changes of all snapshots. |
| Old entries in hidden directories | About 50 bytes per change instead of 156, through the leaf encodings. But the loader, the summaries and the block index would each need to know hidden directories. |
| **Versions per directory, in generic records, with reference counts per file** | Chosen. Checkpoints, images, retained memory, backups, rollback and the digest needed no change, except 15 lines that load retained blocks. |

[The design](../docs/internals/snapshots.md) has three ideas beyond HDFS's lists of diffs:

- **Coverage is derived from the parent.** HDFS needs reference inodes for renames. Here a moved directory gets one record with the snapshots that
  contained it, and no result changes through a move, so the cache survives the site's 250 directory renames per second.
- **Ancestors get a version too.** That gives a snapshot's summary in constant time, and tells a diff where to descend.
- **A snapshot's label is an inode ID.** A file that is newer than every snapshot is recognized by one comparison, so `addBlock` and `complete`
  read no record.

## Decisions that were not obvious

- **Most snapshots have no access times.** See [below](#access-times).
- **A recursive delete adds memory.** An image is three times as large as the inode that it replaces, so a mistaken `rm -r /` could have
  exhausted the memory of every server, in exactly the case that snapshots are for. A detached subtree is readable in place, so its freeing now
  pauses below an eighth of free memory. Keeping unchanged subtrees detached for good would be better still, but then every `readOpenFile`
  walks its ancestors.
- **No compaction beside snapshots.** `FileStager` moves files without the editors. Teaching it would have been a second implementation of every rule.
- **A deleted open file's block is recovered.** HDFS leaves it under construction, so it is never replicated again, and a restart of its DataNodes
  makes it unreadable.
- **No highest replication.** A load reports a shared block with its file's replication, before it has seen the history.
- **A diff scans the entries of a directory that has a changed subdirectory.** Edits name directories by number, and only the parent's tree has
  the name. Storing it would move that scan to the sequencer, once for each changed subdirectory.

## Access times

The site reads each of its 400 million files about once a day. Even at 3 bytes each, the old times of 30 daily snapshots are 36 GB. So at that size one of
three things must go: that a snapshot never changes, that it has the access times of its moment, or that the current ones are right.

| Option | Result |
|---|---|
| Save an image on each read, as HDFS does by default | The first version. 60 GB per daily snapshot. |
| Save none, as HDFS does with `skip.capture.accesstime-only-change` | The second version. A snapshot showed later times, which broke its promise. |
| Skip the update of a file in a snapshot, always or beyond a budget | Not built. Files in use would look cold, and operators delete those. |
| Snapshots always show the modification time | Not built. Differs from HDFS even where the images cost nothing. |
| **Each snapshot decides at its creation** | Chosen. It keeps the times if images of all files fit in 1/16 of the memory limit, and otherwise shows the modification time. |

The rule counts the cluster's files and not the directory's, because thousands of small snapshottable directories cost as much as one large one.
A file gets at most one image for each snapshot that keeps times, so reads need no check of the memory.

## Retained blocks in recovery

The recovery of a deleted open file first reused the primitives of an open file, which name only the inode. That could not repair a lost append:
the block may be complete, a file may have several, and after a truncation the file itself may be open again. Opcodes 48 and 49 name the block.
Until then such a block stayed unreadable, and made the active scan the namespace again and again.

## Mistakes

- While a deleted snapshot is being merged, new changes must go to its version and not to the earlier one, which takes precedence in reads.
  A name whose absence has already been merged then looks unchanged, and a new file got an image that no later edit looked for.
- A DataNode's result of a copy names the source block. The first version mapped that ID for the attempt, but not for the holder, so no copy finished.
- The index receives a recovery before the version is published, so the first evaluation could miss the copy's source and order a truncation
  in place. `CopySources.knowsBlock` makes it wait.

## Measurements

[The figures](figures-before-0.4.0.md#snapshots) have the tables. All ran beside other work, at a load average of 45 to 110 on 32 cores.

**A site without snapshots.** `StoreBenchmark 0.01 0.7` ran on the commits before and after the feature at the same time, on neighboring cores.

| | Before | After |
|---|---|---|
| Nanoseconds per edit | 1,833; 1,864; 2,935 | 1,892; 1,903; 2,975 |
| Nanoseconds per path lookup, whose code is unchanged | 4,101; 4,555; 6,154 | 4,458; 4,462; 7,038 |
| Bytes per inode | 38.09 | 38.09 |

That is 1.4 to 3.2% of applying an edit, or about 1% of the sequencer's 4.4 µs. The second row shows that this machine cannot resolve such a difference.

**What stands in the way of a faster edit beside snapshots.** With 30 snapshots and 30% of the edits in random directories, an edit takes 11.8 µs.
The profile has no single cause: 29% creates directory versions, 18% adds usage to the ancestors, and the rest saves entries and histories. Nearly all of it is
searches and updates of the record tree. The versions are paid once per directory and snapshot, so daily snapshots are near the 4 to 6 µs of one snapshot.
The next steps would be to add usage once per version instead of per edit, and to fold a new file's edits in a replay without staging it.

**A first diff** took 250 to 350 ms in the benchmark. An empty diff before it showed that this is the loading of the protocol's classes.

Twelve mutations (`testing/mutations/snapshot-*`) are caught by the model test, the recovery scenarios or the first 60 seeds of the simulation.

## A site without either feature

The target is under 2%. Timing cannot show it here: three pairs of `MethodBenchmark`, each pair on one core at the same time, gave ratios of 1.03, 0.95 and 0.86.
The machine has no instruction counters, so [the benchmarks counted bytecodes](../experiments/bytecode-counter/README.md) of the project's classes instead.
Three rounds of the block benchmark agree within 0.2% on the rows below.

| Bytecodes | Before | After | |
|---|---|---|---|
| `MethodBenchmark`, around the two commits of snapshots and of striped files: all 32 stages | 548,158 | 551,331 | +0.6% |
| The sequencer's stages, as they run in a server | 86,243 | 86,872 | +0.7% |
| The worst stage: a listing of 16 files | 75,912 | 77,142 | +1.6% |
| `BlockManagerBenchmark 1000000 400 1 AGED`, around the commit of block groups: choosing targets | 8,440 | 8,470 | +0.4% |
| Locating a block | 3,657 | 3,819 | +4.4% |
| An incremental report | 8,124 | 8,540 | +5.1% |
| A replica of a full report (one round) | 1,357 | 1,411 | +3.9% |

The allocated bytes of the 32 stages and the index's bytes per block are equal. So the namespace meets the target, and the block index by itself misses it: every
path tests for an internal ID or a group's record. Its share is small, though. A `getBlockLocations` of three blocks gains about 650 of 37,000 bytecodes (calculated), and system calls
alone take 49 of an operation's 115 µs. A report storm is the case that could show the 4%.

## The return of a server

With 30 snapshots, a restarted server took 18 s instead of 11, and the slowest call 4.9 s instead of 0.7 ([one run](where-the-time-goes.md)). In its table the replay took
9.4 s instead of 3.4, for about 700,000 edits (calculated), while the server had more threads waiting for a CPU than running. The slowest calls were those of
stock clients, whose threads run one operation at a time, so their delay adds up for as long as the machine is saturated. That is a reading of the table, not an experiment.

| Option | Assessment |
|---|---|
| Prefetch in the uncompacted replay | Not built. It was [neutral](replay-speed.md) in the compacted one. |
| Add usage once per batch | Not built. A usage record outlives its directory only if it is flushed in time, so an error would split the digests. |
| Fold new files, as compaction does | Not built. Name tables get their IDs in the order of the edits, so each creation must still act at its position. |

A profile of `ReplayBenchmark` on the journal of `bench snapshots add-snapshots steady` at scale 0.0005 was flat: 28% saves images, 21% creates directory versions and 15% frees
snapshots, in overlapping stacks. The cluster's timing at that scale was noise, with a p99 of 1.2 s before the first snapshot.

## The benchmark

`bench snapshots` first waited under load until everything was freed. A slice beside clients is 400 units every 5 ms, and a file of a snapshot costs about 19, so 10 million
files would have taken 40 minutes (calculated). It now measures each freeing for a fixed time, and lets the rest run without load.
