# The lagging standby at full size

**Problem.** Two runs of `lagging-standby` had reached our time limits without a result, so a hang was not excluded. The target is a stall of 2 s.

**There is no hang.** The scenario takes 323 s at scale 1: 90 s of freeze, a report storm of 73 s, and 141 s until the killed server is warm. That server has
missed the storm's registrations, so it needs every node's report again.

## Runs

32 cores, scale 1, one run each, with 2.5 million edits to replay. No call failed. The second run had tokens and zones, and no storm after the replay.

| | Before | After |
|---|---|---|
| Signal until the edits are applied, s | 6.9 | 4.1 |
| Retried calls | 6.0 million | 0.46 million |
| The driver's delay during the replay, p99 in ms | 881 | 30 |
| Half, 90% and the last of the clients are served, s | 8.2; 9.3; 13.6 | 4.7; 5.2; 7.0 |
| Slowest call, s | 12.9 | **6.0** |

The storm starts after the replay, so its absence affects only the last two rows and some of the retries.

## The defect

A candidate holds calls for up to 10 s, and answers one per connection every 200 ms with `RetriableException`, so that the client does not time out. `DelayedCalls` limits the held bytes,
but released a call's bytes only when its timer ran, 10 s later. Each resent call thus counted again. By calculation the limit was reached after about 3 s. Then every call was refused at once, and
clients resent their whole backlog ten times a second, on the CPUs and the heap that the replay needed. The bytes are now released when the call leaves. Any takeover of several seconds had this feedback.

Wrong guesses: that the edits arrive too slowly, one round trip at a time (the sequencer was busy without a gap), and that timeouts explain the retries.

## What stands in the way of 2 s

The sequencer's 43 groups of about 61,000 edits in the second run, timed by temporary counters:

| Part | ms |
|---|---|
| The first two groups | 1,318 and 213 |
| The other 41, at 34 to 131 each | 2,209, or 0.9 µs per edit |
| Of the whole 3,740: the sequencer's CPU time | 2,044 |
| Waiting for the compactor | 415 |
| Slices of primitives, with their block events on another thread | 1,240 |
| The rest of the store's time, mostly staged files | 1,850 |
| The retry table, on another thread | 2,236 |

**The steady rate alone needs 2.2 s,** and the store and the retry table each take that long, so both would have to become twice as fast. The backlog then takes 0.6 s for the median client
and up to 3 s for the last. The first group's 1.3 s is mostly waiting. We suspect the growth of the heap, because the nodes deliver 7 million queued
report entries at that moment and ZGC used 2.2 cores; that was not isolated.
