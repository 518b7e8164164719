# Checkpoint I/O beside journal syncs

A checkpoint of the site has about 20 GB and often shares a disk with a journal server.
`experiments/checkpoint-io/CheckpointBenchmark.java` times each operation while another thread
repeats a 4 KiB write and `fdatasync`. All runs used shared 8-core virtual machines with ext4.

## Writing and reading

The first version used the page cache and synced every 8 MiB. Two runs with 1.5 GiB; sync p99 was
3.3 and 3.4 ms with no other I/O of ours:

| Method | GB/s | Sync p99, ms |
|---|---|---|
| Page cache, one sync at the end | 0.21, 0.60 | 58, 70 |
| Page cache, sync every 8 MiB | 0.66, 0.55 | 5.0, 8.1 |
| Page cache, sync every 2 MiB | 0.51, 0.31 | 4.0, 5.3 |
| `O_DIRECT`, 4 MiB writes | 2.85, 1.85 | 5.5, 8.1 |
| `O_DIRECT`, 1 MiB writes | 1.39, 1.18 | 4.4, 5.7 |
| `O_DIRECT`, 256 KiB writes | 0.62, 0.74 | 4.4, 3.5 |
| Uncached read through the page cache | 0.38, 0.50 | 19, 22 |

Pacing fixed the latency, but not the rate. We chose `O_DIRECT` with 2 MiB transfers for both
directions, which is why chunks are aligned to 4 KiB. The cost: a restart never finds its checkpoint
in the page cache, and two servers on one machine each read a hard-linked file from the disk.

Four concurrent reads were a wrong guess: 0.9–1.0 GB/s with a sync *median* of 12–13 ms, against
1.2 GB/s and 2.5 ms with two (the machine was less busy in that run). A process now has two
transfers in flight for a [restart](restart-time.md), and smaller ones for
[the checkpoints of a running cluster](heavy-operations.md).

## Deleting

We had not expected deletion to matter. Unlinking 1.5 GiB stalled syncs for 20–49 ms on a file system
mounted with `discard`. Old checkpoints are now truncated 32 MiB at a time. Truncation would destroy
a hard link or a copy in progress, so it happens only if the link count is zero and the kernel
grants a write lease, which proves that no process has the file open.

## Result

Three runs with 6 GiB on an otherwise idle machine:

| Operation | GB/s | Sync p99, ms |
|---|---|---|
| None | | 0.9, 2.0, 2.2 |
| Write | 1.66, 1.91, 1.86 | 3.3, 3.3, 3.4 |
| Read and verify | 1.79, 2.27, 2.19 | 8.1, 4.0, 4.9 |
| Download over TLS, both ends in one process on one disk | 0.65, 0.81, 0.73 | 6.4, 5.5, 6.2 |
| Paced deletion | | 3.7, 5.1, 4.1 |
| Plain unlink | | 17.4, 20.2, 16.5 |

Syncs are still slower than on an idle disk. The download reads and writes the same disk, which
limits it to about 1 GB/s; it was not measured between machines. A rebuilding standby loads each
chunk as it arrives, so download and load overlap.
