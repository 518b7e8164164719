# Heavy operations beside client calls

## Problem

`heavy-operations` delayed another call by 199 ms at scale 1, and change p99 was 19 ms.

## Freeing a deleted subtree

The active freed 2,000 inodes and blocks every 5 ms. That is 900,000 replica deletions per second, over 20 times
the site's normal rate, and every one is reported back to each server. A node sends one report at a time, so the
reports of new replicas queued behind them, and the slowest call was `complete`.

A slice is now twice the number of edits since the previous one, from 400 to 2,000. Freeing therefore still outpaces
creation. The cost: under load, the scenario's 10 million inodes take about 8 minutes to free instead of 1.5 (calculated).

On 8 cores the slowest call took 5.8 s before (scale 0.1, 400 nodes, load 0.15) and 242 ms after (scale 0.05, 1,000
nodes, load 0.1). The runs differ in size, so they show the direction only. In the second, first touches of memory
were the largest item in the simulator's profile.

## Checkpoints

These changes follow from reading the code and from [checkpoint-io.md](checkpoint-io.md). Their gains were not
measured; a comparison on 32 cores ended before the scenario did.

- The scan runs at low priority.
- Writing, copying and verifying kept one 256 KiB transfer in flight instead of two of 1 MiB, because a journal
  sync on the same disk waits for them. **This was reverted.** With it, the scenario had not ended after 150 to 185 s
  in any of six runs at scale 1. The disk writes 0.3 GB/s in such transfers and 1.0 GB/s in those of 1 MiB, so we
  blamed them. [That was wrong](#why-the-scenario-did-not-end).
- A snapshot's row images use small pages. The sequencer touches them at random, and the first touch of a huge
  page takes up to 9 ms on the test machines. A background thread unmaps them.
- The retry table is released once it is written. Before, it grew until the whole checkpoint ended.

The scan costs 0.6 µs per inode, or 240 core-seconds at scale 1. Its profile is flat: attribute indexes 13%, name
templates 21%, decoding 31%, the digest 8%. It now has a quarter of the cores instead of an eighth.

## Why the scenario did not end

The verification waited until no incremental report was pending, and so until the subtree was freed: 8 minutes at
scale 1. After 500 ms without a client change there is no `complete` to delay, so a slice is then 8,000. Twice that
would overflow the simulated nodes' 4,194 pending changes per heartbeat (calculated).

`bin/qjfs bench heavy-operations --scale 0.25 --load 0.05 --seconds 3` on 8 cores, one run each, the first with a profiler:

| Slice while idle | Checkpoint, s | Verification, s | Slowest call, ms | Read / change p99, ms |
|---|---|---|---|---|
| 400 | 39 | 83 | 107 | 12 / 19 |
| 8,000 | 42 | 12 | 135 | 12 / 19 |

The delete call took 3 and 7 ms, and the listing 0.7 and 1.3 s. Without any heavy operation, that machine's p99 is
already 8 to 10 ms.

The verification now also waits only for the reports of written replicas, and took 1 s in a later run. It can therefore
compare the digests before the subtree is freed.

The slowest call was again `complete`. 11% of the samples in the simulator's loops were the collector committing heap
memory: each node allocated a dense bitmap of removed replicas, up to 100 KB. The bitmaps are now sparse.
A gain was not shown: the later run had 4,000 nodes and a slower host, and its slowest call took 293 ms.

## The aged site

`heavy-operations --scale 0.1 --load 0.1 --storage-nodes 400` on 8 cores, three runs, the last with a profiler. With the
[summary shortcut](subtree-permissions.md#group-readable-trees), a non-superuser's summary of 40 million inodes took 31, 40 and 37 ms.
The slowest other call took 94, 125 and 99 ms, and read p99 was 25, 18 and 28 ms, against 8, 5 and 6 ms in `steady`. One run without the
checkpoint had 17 against 11 ms. The rest of the increase was not isolated.

## On 32 cores

At scale 1 the scenario needs 120 GB of disk, which the machine lacked. These are single runs at scale 0.25 under site load, of different commits.

| | `steady`: read / change p99, ms | With the heavy operations | Slowest call, ms |
|---|---|---|---|
| 60703b3 | 4.7 / 6.6 | 16 / 23 | 79 |
| The scan yields its CPU periodically | 5.2 / 9.0 | 18 / 33 | 111 |

**The p99 of 5 ms is missed even without a heavy operation.** Latency is high for exactly the checkpoint's 13 s, in which idle cores fall from 11 to 6. The
standby that writes it shares the active's cores and the journal's disk here. Yielding gained nothing and was removed; fewer scan threads were not tried.
The slowest call matches one safepoint of 107 ms.
