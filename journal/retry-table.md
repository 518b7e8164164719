# The retry table

## Problem

P4 needs the last 2^24 outcomes in replicated state, at a cost well below a microsecond per edit,
in less than 1 GiB, with rollback and with checkpoints that do not stop the sequencer.

## Decisions

- **Recorded when planned, not at commit.** The first plan was to record at commit and keep a second
  map for calls in flight. Then the digest in a batch could not cover the retry table, and a
  duplicate would need its own wait list. With savepoints, a duplicate finds its original in the one
  table. At first every duplicate was given an empty edit, whose commit proved the original's. That
  [livelocked under slow disks](history-checking.md#what-it-found), so now only a duplicate whose
  original is still queued gets one.
- **Compact outcomes.** An `addBlock` reply is about 500 bytes, which would make the table 4 GB. The
  table keeps the block ID and three node keys, and one function renders first replies and retries.
- **A log with hash chains.** An open-addressing index costs a cache miss per insertion and another
  per eviction. A backward chain per client costs none, but an old retry from a busy client would
  walk millions of entries on the sequencer. Chosen: buckets that point into the append-only log,
  with 32 consecutive call IDs per bucket. Eviction only advances the log's start, and a call above
  the client's highest ID needs no lookup.
- **64-bit sequences.** Comparing call IDs modulo 2^31 is not enough. On a quiet cluster an outcome
  stays for weeks, and a client that has made 2^31 reads meanwhile would get it for a new call.
  For the same reason the highest evicted call ID expires even while the client has other outcomes:
  2^30 calls later it would make every new call look evicted.
- **Evictions are in the edit.** With the limit read from each server's configuration, a rolling
  change of that limit would make the digests differ.
- **Two more bounds.** Error messages contain paths, so 2^24 outcomes could take hundreds of GB; the
  table also evicts above 64 bytes per outcome on average. Short-lived clients are limited to 2^21.
- **The user is part of the key.** A stock JVM shares one client ID between users, and anybody can
  send any client ID.

## The targets of a repeated `addBlock`

The outcome holds 8-byte node keys. A server with which a target had not registered waited for up to 30 s after its start
and then omitted that target, so the retry's reply differed from the first.

| Option | Assessment |
|---|---|
| Wait without a limit | The target may be dead. |
| Addresses in each outcome | An address contains a UUID and a host name, so three would take several times the budget of 64 bytes. |
| One generic record per node, written by the first `addBlock` that chooses it at that address | Chosen. It needs no new format, and older code keeps the records without reading them. |

A node object remembers that its address was found in a committed version, so later calls need no lookup. Records were at first never
removed; now two hourly scans must find the node neither live nor a target of an open file. The wait remains for outcomes of earlier releases.
The simulation now compares all replies byte for byte.

## Many short-lived clients

A client's record stays for an hour after its last eviction, and half of the 2^21 records could have outcomes. So 290
new clients per second filled the table for good, and one user filled it in 39 s.

| Option | Assessment |
|---|---|
| Forget the oldest clients, and answer every retry of an unknown client with "Outcome unknown" | At each failover, the first change of every new client would fail. |
| Keep forgotten clients in a Bloom filter | One user can saturate it, and false positives fail the calls of others. |
| Move idle clients to a log of 26-byte fingerprints | A third of the memory, but new batch and checkpoint formats, and a client could be in both tables. |
| The same records in off-heap pages, 2^25 of them, with [a share per user](memory-admission.md) | Chosen. Nothing is forgotten earlier than before, and no format or digest changes. |

At that size no step may scan or copy the table: linear hashing, a bitmap of full pages, one list per second of
eviction times, and copy-on-write pages for checkpoints. The hash chains have a random seed per process, because the
digest's hash can be inverted.

One run of the table alone (4 cores, shared with a build) took 5,000 new clients per second for three hours of service
time: 54 million clients at 5.5 µs each, with eviction and expiry. It levelled off at 22.2 million records. Pinning them
for a checkpoint took 21 ms, and the slowest batch 127 ms. Loading is serial: a checkpoint with 2.2 million records
took 5 s.

Long errors let one user evict everybody's outcomes in 170,000 calls. They are now cut once they take a sixteenth of
the table beyond the mean size, which raises that to about 4 million calls (calculated).

## A counter that advances by more than 2^30

The next call then looks older than the evicted ones. Treating it as a jump forward would make retries of the earlier
calls look new, so sequences stay as they were, and so does the rule for retries. Only a declared first attempt is
executed when it is more than 2^24 below the highest evicted call. A second mark detects delayed first attempts among
those calls. It needs no replication, since a first attempt reaches only the process to which it was sent.
