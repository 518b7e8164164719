# Heavy operations beside client calls

## Problem

`heavy-operations` delayed another call by 199 ms at scale 1, and change p99 was 19 ms.

## Freeing a deleted subtree

The active freed 2,000 inodes and blocks every 5 ms. That is 900,000 replica deletions per second, over 20 times
the site's normal rate, and every one is reported back to each server. A node sends one report at a time, so the
reports of new replicas queued behind them, and the slowest call was `complete`.

A slice is now twice the number of edits since the previous one, from 400 to 2,000. Freeing therefore still outpaces
creation. The cost: the scenario's 10 million inodes take about 8 minutes to free instead of 1.5 (calculated).

On 8 cores the slowest call took 5.8 s before (scale 0.1, 400 nodes, load 0.15) and 242 ms after (scale 0.05, 1,000
nodes, load 0.1). The runs differ in size, so they show the direction only. In the second, first touches of memory
were the largest item in the simulator's profile.

## Checkpoints

These changes follow from reading the code and from [checkpoint-io.md](checkpoint-io.md). Their gains were not
measured; a comparison on 32 cores ended before the scenario did.

- The scan runs at low priority.
- Writing, copying and verifying kept one 256 KiB transfer in flight instead of two of 1 MiB, because a journal
  sync on the same disk waits for them. **This was reverted.** With it, the scenario had not ended after 150 to 185 s
  in any of six runs at scale 1. The disk writes 0.3 GB/s in such transfers and 1.0 GB/s in those of 1 MiB, so they
  are the probable cause; the scenario was not run again.
- A snapshot's row images use small pages. The sequencer touches them at random, and the first touch of a huge
  page takes up to 9 ms on the test machines. A background thread unmaps them.
- The retry table is released once it is written. Before, it grew until the whole checkpoint ended.
