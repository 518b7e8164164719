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

A node object remembers that its address was found in a committed version, so later calls need no lookup. Records are not
removed; there is one per node UUID that was ever a target. The wait remains for outcomes of earlier releases.
The simulation now compares all replies byte for byte.
