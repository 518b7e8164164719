# Cold start and rebuild

> **Superseded in part** by [state-copy.md](state-copy.md). A server now loads a checkpoint only if it cannot copy a peer.

## Problem

At scale 1 a cold start took 77 s and a rebuild 130 s; the targets are 60 and 90 s. A restart has four phases: JVM
start, checkpoint load (which includes download, checksums and digest), first block reports, and the warm-up, which
runs beside the reports. Replay is negligible in the scenarios.

## Limits

- **Disk.** The virtual disk moves 1.4 to 1.9 GB/s, at any queue depth from 1 to 16, with 1 or 4 MiB transfers, with
  or without preallocation. Both scenarios move the checkpoint twice: 23 s for 19.3 GB, and 16 s for today's 13.9 GB.
- **CPU.** Loading took 1.5 µs per inode, or 600 core-seconds per server. In a profile, 15% was misses on block
  rows, 15% dictionary lookups and 12% page zeroing.

## Changes

CPU time of the loading threads per inode, on 8 shared cores with 32 to 40 million inodes. These are single runs,
and page zeroing alone varied from 0 to 0.2 µs, so smaller differences are not established.

| Change, cumulative | µs per inode | Load of 40 million inodes, s |
|---|---|---|
| Before, on half of the cores | 1.50 | 17.1 |
| All cores at low priority, I/O on its own threads, attribute lookups prefetched in groups | Not recorded | 10.5 |
| Names copied and compared by words, blocks passed in batches (on a less busy host) | 1.12 | 7.1 |
| Chunk format 2: name templates and 4 MiB chunks, 34.8 instead of 48.4 bytes per inode | 1.11, with more page zeroing | 7.8 |
| Block rows prefetched in a loop of loads, and written without a `BlockRecord` | 0.86 | 5.9 |
| New decoder objects for each chunk (another machine: 0.73 and 0.86 before) | 0.58; 0.61 | |

The last row was a surprise. Trivial field loads were hot, and different ones in each run: the collector had moved
the small objects of different threads into the same cache lines. `-XX:ObjectAlignmentInBytes=64` gave 0.65 µs.

Starting the warm-up during the load was not kept. On 8 cores it slowed the load by as much as it saved, and raised
the heap's peak by up to 240 MiB.

## On 32 cores

`bin/qjfs bench rebuild-standby --scale 0.4 --storage-nodes 4000`, four runs. Two more, in which the host withheld
a quarter to half of the CPU time, loaded in 18 and 34 s and did not finish in time.

| Phase | Seconds |
|---|---|
| Load from disk, both servers at once | 8.2; 8.5; 8.6; 8.9 |
| Generation, load and all reports, without client load | 34.3; 35.7; 35.7; 35.8 |
| Rebuild: download and load | 9.9; 11.2; 11.9; 11.9 |
| Rebuild: the same, with the start of the process | 14.8; 16.8; 17.6; 17.9 |
| Rebuild: first reports | 26.0; 30.9; 33.2; 33.5 |
| Rebuild: warm-up, beside the reports | 14.2; 15.4; 16.1; 16.5 |
| Rebuild: total | 40.8; 48.5; 50.0; 51.5 |

A server loads 19 million inodes/s, and two together use three quarters of the disk's rate. First reports now
dominate a rebuild. The site's traffic, driver and simulator take about 21 cores, the standby averages 7, and the
clients' p99 is 25 to 54 ms meanwhile. That phase was not profiled under load.

## Profile of a restart

`cold-start --scale 0.25 --load 0.05` on 8 cores, with the core-seconds extrapolated to one server at scale 1:

| Work | Cost | Core-seconds | Largest items |
|---|---|---|---|
| Load | 0.60 µs per inode | 240 | Building leaves 22%, block rows 21%, decoding values 19% and names 12% |
| Applying first reports | 36 ns per replica | 120 | Cache misses 22%, locking and storing 21%, decoding 19%, comparing 18% |
| Simulator's reports | 16 ns per replica | 53 | Generating 41%, encoding 18%, the rest copies and the kernel |
| Storage loops | 9 ns per replica | 30 | `recv` 48%, of which window updates are more than half |
| Compilers | | 23, at any size | |

No item dominates, so a cold start of two servers needs about 30 s on 32 cores, plus the start of the JVMs. Under
load, [the storage loops](report-checksums.md#the-storage-loops-were-the-limit) limited the reports.

Two guesses did not hold. The JVM options that suppress uncommon traps do not slow first reports: 43 ns per replica
with them and 54 without, in single runs of `BlockManagerBenchmark 60000000 4000 6`. That noise is as large as the
apparent gain of a branch-free loop for the node counters (55 to 43 ns), whose share of the profile was only 10%.

A starting server showed progress only while it loaded. It now also estimates the time until all replicas are
reported. At 8.3 billion replicas, the estimates after 5 s were 71, 68 and 51 s, when about 62, 60 and 47 s remained.
