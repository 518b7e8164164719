# Parallel replay and the lagging standby

> **Superseded in part** by [replay-fallback.md](replay-fallback.md). Only large groups are now compacted.

## Problem

`lagging-standby` must stall for at most 2 s and replay 2 million edits/s. [replay-speed.md](replay-speed.md) ended
at about 1 µs per edit on one thread. **Both targets are still missed.** Replay alone is now twice as fast, but
the scenario gains much less. Nothing here was measured at scale 1.

## Method

`ReplayBenchmark` replayed a journal of 2.5 million edits from a `lagging-standby` run, on an 8-core AMD EPYC VM with
the servers' compiler options. Figures are nanoseconds per edit, without the first round. The host's speed drifted by
15% within 20 minutes. At the site load that VM is saturated, so cluster runs on it used a driver patched to
3,000 reads/s, with `--scale 0.002 --storage-nodes 4000` and all 9,000 changes/s.

## Design

The earlier estimates assumed that a rename passes its value between threads *in edit order*. It need not. The
compactor can follow a file through a group by its names alone, so only its first and its last location matter. All
removals then run before the group and all insertions after it, and directories are independent in both steps. The
digest and the summaries are sums, so their order is free. The rules stay in `EditApplier`, with two exceptions:

- Any other primitive that names a staged file inserts it first.
- Freeing a directory first inserts the files that have arrived there, because the work limit is part of the edit format.

| Change | ns per edit | Kept |
|---|---|---|
| Before | 738 to 807 | |
| Groups of 3 MiB instead of one message, block events on a pool thread, staged files on one thread | 713 to 779 | Yes |
| Four threads stage the files | 492 to 505 | Yes |
| Groups of 8 MiB, with 64 MiB received ahead | 377 to 449 | Yes |
| Also: workers prefetch names and values | 393 to 437; 289 to 381 | No, within the noise |
| Also: workers prefetch tree nodes | 357 to 431 | No |
| Instead of tree nodes: removals sorted by name | 317 to 414 | No, within the noise |
| Instead of tree nodes: groups of 16 MB | 306 to 400 | No, for its memory |

In three alternating runs, the medians were 678, 690 and 841 before, and 324, 367 and 314 afterwards. Files that stay open
longer than a group remain serial: a journal from an overloaded cluster went from 819 to 413 (third round, one run).

Of the sequencer's remaining time, the busiest directory's task is 38%, removing directories 12%, files that span groups
about 15%, moving directories 5% and decoding removed files 3%. Pool threads use three times as much CPU, half of it to compact.

## The scenario

On the 8-core VM, with 2.6 million edits, in seconds of CPU time until the promotion (one profile each; 5,500
connections before and 1,000 afterwards):

| Threads | Before | Afterwards |
|---|---|---|
| Sequencer | 3.8 | 1.2 |
| Pool | 1.8 | 3.4 |
| Block maintenance: removals and deferred reports | 2.8 | 1.5 |
| Report workers | 2.1 | 1.3 |
| Block changes | 0.6 | 0.4 |
| Journal client | 0.6 | 0.4 |

The collector and the compiler each took about 2 s more afterwards, and the VM had no idle CPU. With 1,000 connections the
edits were applied after 3.7 s before, and after 3.4, 3.7 and 3.1 s afterwards, so **8 cores gain little**.

On 32 cores, alternating runs of `lagging-standby --scale 0.01 --storage-nodes 2000 --seconds 25 --warmup-seconds 6` had
680,000 edits. Each commit ran its own simulator, the runs ended before the verification, and the host took 1 to 7 cores.

| | 8f9afa4 | 52ab7b4 |
|---|---|---|
| Signal until the edits are applied, ms | 1,780; 1,190; 1,100 | 1,020; 870; 1,070 |
| Stall, ms | 3,401; 3,500; 3,085 | 2,199; 1,990; 2,243 |

Part of the stall's gain may be the simulator's (below). Two costs remain, and neither was profiled on 32 cores:

- **The start is slow.** 680,000 edits would take 0.25 s at the benchmark's rate. The benchmark's first round also takes
  about 1 s longer. A standby that keeps up rarely folds a file, so that code is probably not compiled, and the heap grows
  into untouched memory. A scratch standby that lags in the warm-up is the next thing to try.
- **The slowest call ends 0.9 to 1.6 s after the replay.** The server's backlog took 0.3 to 0.4 s on 32 cores. On 8 cores the
  slowest call was a stock client's, whose 32 threads work through their queue one call at a time during the report storm.

The `replay` phase of a takeover ends when the last edit is received. With 64 MiB received ahead, it was about 0.3 to 0.5 s short.

## A `complete` that waited 39 s

On 8 cores the slowest call was at first a `complete`: 39 s in one run, and 34 s with 69 failed closes in another. It
waited for a replica that only a full report of the storm could still announce.

1. In 90 s the nodes queue about 7 million entries, and the server deferred only 4 million. That is arithmetic; the
   overflow itself was not observed. Entries now take half the memory, and the limit is 8 million.
2. A node that registers again discards its pending reports if it takes the server for a standby. Nodes that a call
   waits for now get a lease first. With both changes a `complete` still took 16 s.
3. The simulator registered again without a heartbeat, which a stock DataNode never does, so it did not know of the
   takeover. It now sends one first. The slowest call then took 5.2 and 4.0 s. **This part changed the workload, not the server.**

Deferring also took quadratic time within a batch, and one contended increment per entry. The queue of removals now
holds 2 million, so that replay does not wait for them. These three were not measured separately.

## The active

Staging does not apply to the active, which plans each change on the result of the previous one. In `saturation --mix changes`
on 8 cores, applying was 30% of the sequencer's time, planning 25%, prefetching 19%, the retry table 11% and commits 4%.

- Every change looked up the safe mode record, in a tree that node addresses had made deep. Caching its absence reduced
  that from 3.1% of the batch time to 0.2%.
- A call that is planned after a later one of its client walks a hash chain of the retry table: 5%. Even a first attempt
  can follow its own retry, so the walk stays.

## The aged site

`ReplayBenchmark` on 3 busy cores replayed 1.1 million edits at 1.1 to 1.5 µs each, and at 2.4 in its first round. By its samples, the sequencer had
45% of the CPU time. Of that, primitives that were not folded took 37%, staging 20% and prefetching 10%; no single method stands out. Nothing was changed.
The target needs a replay of about 1 s, because calls end up to 1 s after it. At full size it [took 2.4 s](where-the-time-goes.md#other-scenarios-of-main-at-full-size).
Two later runs of `lagging-standby`, at scales 1 and 0.25, reached the time limits that we had set, and gave no figure.
