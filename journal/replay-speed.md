# Replay and the sequencer

> **Superseded in part** by [parallel-replay.md](parallel-replay.md). Replay now uses several threads.

## Problem

A lagging standby replayed 423,000 edits/s against a target of 2 million, and the active's sequencer took
about 5 µs per edit against a budget of 3.8. [store-speed.md](store-speed.md) had timed synthetic edits on
the store alone and found 1.0 µs, which hid most of the cost.

## Method

`io.qjfs.bench.store.ReplayBenchmark CHECKPOINT JOURNAL_DIRECTORY ROUNDS` replays a real journal into the
store and the retry table, and checks the digests. The journal below has 1.08 million edits in 202,000
batches, from `qjfs bench steady --scale 0.001 --load 0.4 --connections 10000 --dir DIR`.

The machine was an 8-core VM on a shared 2.6 GHz AMD EPYC host. The same code took 0.9 to 1.6 µs there within
ten minutes, so variants ran at the same time. Compare within a row only. Figures are nanoseconds per edit, as
the median of rounds 3 to 7.

| Change, by itself | Before | After | Kept |
|---|---|---|---|
| Retry table on a second thread, `Unsafe`, and a write-back buffer of entries (three changes, not run together) | 1,580 | 1,220 | The first two |
| Without the write-back buffer | 1,430 | 1,230 | Yes |
| Buffer of 512 or 131,072 entries instead of 2,048 | 1,510 | 1,510; 1,440 | No |
| An open file as one mutable object per version, instead of three immutable ones per primitive | 1,330; 1,500; 1,540 | 1,260; 1,370; 1,530 | Yes |
| Generational Shenandoah with huge pages instead of ZGC | 1,260; 1,370; 1,530 | 1,240; 1,390; 1,520 | No |
| Versions of 4,000 edits instead of 16,000 | 1,260; 1,370; 1,530 | 1,240; 1,440; 1,570 | No |
| All kept changes and compaction, against release 0.1.0 | 1,400; 1,440 | 970; 910 | Yes |

## Compaction

Four fifths of the edits create, extend or close a file, and a file is open for milliseconds. `EditCompactor`
turns such a sequence into one primitive. It reads no namespace state, so pool threads run it for every
received message while the sequencer applies earlier ones. A standby that keeps up runs the same code on
the sequencer, which keeps it compiled.

Block events must keep their order. The block index takes an unknown ID below the highest known one for a
deleted block, so emitting a file's events at its close would have made live replicas look like orphans. The
compactor therefore precomputes the events and leaves a marker at their original position.

It replaces `DeferredEntries`, which saved only the second tree update of a new file.

## Wrong guesses

- **Sorted tree updates would be much cheaper.** The buffer (`experiments/entry-buffer`) merged the changes of a name and
  applied six updates per leaf together. But its own hash table and copies missed the cache as often as the
  leaves had, and each value was encoded twice.
- **`MemorySegment` was as fast as `Unsafe`.** With default JVM options it nearly is. Servers run with trap limits
  of 0 ([standby-warm-up.md](standby-warm-up.md)), which disable intrinsics: each copy to an array made a JNI call.
  Release 0.1.0 took 3,060 ns with those options and 2,460 without, on a journal with thousands of open files.
  With `Unsafe` the options cost nothing measurable (950 and 900 against 970 and 910).
- **Prefetching down to the leaves costs more than it saves.** With names kept in one array it is neutral in
  replay (1,510 against 1,420 without, within the noise). It stays for the active, whose leaves are cold.

## Parallel replay was not built

The sequencer's remaining time is flat: renames 18%, deletes 13%, inserts 12%, prefetching 17%, files that span
messages 19%, block events 9%. Estimates from that profile:

| Design | Limit |
|---|---|
| One thread per group of directories | One directory takes 41% of the changes, and every rename hands a value to another thread. At most 2.4x, before the cost of about 0.3 µs per hand-over. |
| One thread per group of files, with buffered tree updates | Partitioning, freeing subtrees, block events and reclaiming stay serial: 0.4 µs, and 0.6 µs in all. Any append or directory change ends a parallel window, and directory numbers could not be reused at once. |
| Edits that carry old values, so that replay only writes | Needs a new edit format, and the digest would no longer check the standby's own data. |

None clearly reaches 0.5 µs on this hardware, and each needs a second implementation of the edit rules.
[parallel-replay.md](parallel-replay.md) has a fourth design, which was built later.

## The active

In a saturated server the profile was flat, too. These parts were removed without separate measurements; the
share is that of the sequencer's time before.

| Part | Share | Change |
|---|---|---|
| Block index | 5.5% | Another thread applies it ([block-index.md](block-index.md)) |
| Page faults in the retry table's log | 2.2%, in pauses | Pages are allocated in advance |
| Retry table's buckets and client rows | 3.2% | Linked and prefetched in groups of 32 |
| Grouping replies by event loop at commit | 3.3% | Grouped while the calls are planned |
| Walking an open file's list of blocks | 2.2% | Revisions share one array |

Afterwards, planning and applying took 4.0 to 4.5 µs per edit in batches of 128, at 123,000 edits/s on the 8-core
VM (`qjfs bench tenfold --mix changes --scale 0.001 --load 0.45`). Applying is 26% of the thread's time, planning
18%, prefetching 12% and the retry table 9%; no method has more than 2%. Nothing else that we tried changed it:

| Variant | µs per edit |
|---|---|
| Changes sorted by method, for the instruction cache (alternating with unsorted every 500 ms) | 4.3 against 4.3 |
| Objects aligned to 64 bytes, against false sharing | 4.5 to 4.7 |
| Generational Shenandoah with huge pages and compact headers | 5.0 to 5.4 |
| Default trap limits | 4.4 |
| `prefetchw` further ahead of allocation, compact headers | 3.8 to 4.2, against 4.0 to 4.3 |

One sequencer therefore ends near 220,000 edits/s on these cores, and ten times the site needs 260,000. Planning on the event
loops, with the sequencer only validating and filling in IDs, would save an estimated 22%.

## Partial batches

With four batches uncommitted, the sequencer waited for a commit or a full batch. After each commit it sent four small
batches at once, so with 5 ms syncs a change took three syncs: p50 16.4 ms. It now also sends a partial batch every
250 µs: 12.3 ms (`qjfs bench journal-delays --load 0.1`, one run each).
