# Importing an HDFS image

**Problem.** A site could move to qjfs only by copying every block.

## Joining inodes and directories

An image lists inodes in hash order, and the children of each directory in a later section. A checkpoint needs them by directory and
name. At 400 million inodes the image has about 55 GB (calculated).

| Option | Result |
|---|---|
| Replay the image as edits | Needs a running cluster and the parents first, and DataNodes must not report meanwhile. Not built. |
| Map the image, and keep each inode's offset | Needs the image in the page cache, and fails for a compressed one. Not built. |
| One table from inode ID to parent, and a temporary file partitioned by directory (chosen) | 20 bytes of memory per inode, two sequential passes and a parallel one |

Directory numbers follow the order of the image, so that each server's own import has the same digest. Hadoop's classes decode the
string table, the codecs and the edit log; the importer is a tool, and no server loads it.

## Safety

- **Edits after the image.** Their absence must be proved, because a standby NameNode's directory has no edit log. The segment that
  follows the image must exist, and may hold only segment markers and key updates.
- **Going back and importing again** would reuse the first attempt's block IDs. An import therefore starts a random
  [incarnation](rollback.md). The namespace server does that, so journal servers need only `format`.
- **Open blocks have no targets in an image.** A recovery would have found no holder and removed the block. It now counts each replica
  that nobody has reported as an absent holder. The price: a block whose pipeline had fewer nodes than the replication needs `force-recovery`.
- **Refusing appends until finalization** would make going back lossless, but open files need a recovery anyway. Not built.

## Snapshots stay refused

No conversion was built. These are its costs, from reading both formats:

| Option | What it needs |
|---|---|
| Write the [snapshot records](../docs/internals/snapshots.md#records) directly | A second implementation of the preservation rules: twelve record types, with usage counts along every path and references for every block. An error frees a block that a snapshot needs. |
| Load the oldest state, and replay each snapshot's changes as edits | The whole store in the importer's memory, and random access to the image's inodes, which it only streams. HDFS stores differences backwards and renames as chains of reference inodes, so each move must be rebuilt and ordered; a copy instead of a move would give one block two histories. A snapshot's label must also fit between the imported inode IDs, which have no gaps. |
| Import only the permission to have snapshots | Usage records for all ancestors, to save the operator one command per directory |

The second is the way to go. It needs its own oracle, because HDFS [misreads some of its own snapshots](differential-features.md).
Until then a site loses its snapshots in the move, but never silently: the dry run names each directory.

## What went wrong

- Replicas with IDs below 2^34 that the index does not know were ignored as foreign, so those of deleted imported files would never
  have been freed. The import's record now outlives its finalization, and names the IDs that the file system owns.
- HDFS's tokens name their owner by the Kerberos principal, and a renewal re-encoded the identifier without its master key ID. Both
  were found by reading, after the first test had passed with a short name.
- We expected HDFS to refuse reading a block that qjfs had appended to. It lists the file as corrupt, but serves the old bytes.

## Speed

A dry run of 100 million inodes without blocks (`peer/ImageGenerator.java`, 9.1 GB), on 8 cores that also ran other work. One run each.

| Seconds | Checksum and both sequential passes | Conversion |
|---|---|---|
| First version | 150 | 39 |
| Table rows prefetched in groups | 110 | 61 (busier machine) |

The first run peaked at 5.5 GiB.

The whole imported site (`peer/time-import`, 56 GiB) took about 370 s on 32 cores, in one run with the temporary file on tmpfs.

| Phase | Seconds | Bound by |
|---|---|---|
| Directories | 50 | One thread, with a cache miss for each inode |
| Sorting | 225 | Not profiled. The image and the temporary file exceed the page cache, and one thread splits the messages. |
| Conversion | 90 | All cores |

The checksum used to be a first pass of its own, which at MD5's 600 MB/s would add 100 s (calculated). It now runs beside the others, and its error
replaces any that the damage has caused. The least time is that of this checksum. We stopped at 3.7 times that, because the target is 900 s.
