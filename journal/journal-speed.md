# Speed of the journal

**Goals.** 50 MB/s of edits, a commit in about 0.4 ms, catch-up at 500 MB/s, and a takeover in a few milliseconds.

Unless noted, figures come from `JournalBenchmark`: a client and three journal servers in one JVM, with mutual TLS, on 8-core
virtual machines where the three servers share one virtual disk. Runs alternated on three machines, and they are noisy.

## Commit latency

A bare 1,000-byte write and `fdatasync` of a preallocated file took 224 to 251 µs at the median. `O_DIRECT` took 144 and 234 µs in
two runs. We kept buffered writes: direct ones must rewrite the last block, and catch-up would lose the page cache.

The median commit at 5,000 batches/s took 0.63 to 1.6 ms, so **the 0.4 ms goal is missed** there. With three servers on one disk a
sync takes 0.2 to 0.6 ms, and a batch waits for the sync in progress. We attribute the rest to five thread wake-ups. Syncing on the
event loop would save two of them, but a stalled disk would then block confirm rounds.

Commit txids travel with appends and confirm rounds, so they cost no message under load. A caught-up standby waits 2 ms between
requests, which bounds its pushes at 500 per second.

## Preallocation

Filling a 32 MiB spare segment with synced zeros takes 130 ms, and all servers start at the same txid.

| Zero fill | p99 at 0.5 MB/s | p99 at 50 MB/s |
|---|---|---|
| At full speed | 1.2 to 4.8 ms | 7, 9, 10 and 835 ms |
| Limited to 12 MiB/s; a faster log uses growing files | 1.0 to 4.4 ms | 12, 35, 61 and 512 ms |

We had blamed the 835 ms run on zeros doubling the disk traffic, and expected the limit to help most at 50 MB/s. It was worse there
in three runs of four. The fill now pauses between steps only while it is ahead of the open segment. That combination has not been
measured on a quiet machine. Recycling purged segments would avoid the zeros, but stale bytes that a client chose could then pass
for a batch.

## Catch-up

| Tail protocol | Rate |
|---|---|
| One 2 MiB message per request | 232, 281, 289, 438 MB/s |
| Up to 16 messages of 448 KiB per request | 503, 522, 575, 750 MB/s |

With one message in flight, reading, encrypting and decrypting ran one after another. An empty journal server, which catches up
through the writer one message at a time, reaches 155 to 289 MB/s. A restart with 600 MB of log took 66 to 131 ms.

## Takeover

From the end of the lease to the last recovered edit, a warm takeover took 3.8 to 7.3 ms, and once 12 ms. In real processes a
standby's first takeover took 25, 35 and 33 ms, spent loading classes and linking lambdas and pattern switches. `TakeoverWarmup`
runs the client against canned replies at startup, which gave 16, 18 and 20 ms.
