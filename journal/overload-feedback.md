# Feedback loops of an overload

## Problem

In release 0.3.0, with one CPU per server, a freeze at twice the saturation rate left a few percent of the throughput, even after the
load had gone. 300 readers of a large file held a `renewLease` for 19.6 s. The [scheduler](overload.md) was written before those
findings, so the cases were run again with it.

All runs: the aged site at scale 0.001, clients with a timeout of 400 ms, one client loop, and each namespace server pinned to one
CPU. The driver, the journal servers and the storage simulator shared two more. **Other jobs ran on the same CPUs.**

## Causes and changes

| Loop | Change |
|---|---|
| A full forwarding channel answered `RetriableException`, so its clients resent their calls to the standby at once. | It answers `StandbyException`, and ends the client's forwarding period. |
| The standby read the next batch of replies only after its loop had handled the last: one small batch per iteration. | It reads up to 1 MiB ahead. |
| A renewal had its user's share of the time, and waited for its connection's unread replies. | Renewals have a queue of their own, and do not wait for the connection. |

## Measurements

### Before and after

5,000 connections keep 80,000 operations outstanding. The active is frozen for 2 s, and then the load falls to 1,000 operations/s. Last,
300 users locate a file of about 3,000 blocks. "Before" already has the scheduler. **One run each.**

| | Before | After |
|---|---|---|
| Overload, operations/s | 11,479 | 9,441 |
| Renewals answered in those 8 s; their median, ms | 15; 11,534 | 268; 13 |
| The 20 s from the freeze, operations/s | 6,478 | 6,355 |
| Slowest renewal of the run, s | 52.2 | 13.9, after the freeze |
| The first 16 s of low load, operations/s | 6,682 | 6,763 |
| Retries in the next 8 s | 79 | 90 |
| Beside the 300 readers: read p99; slowest renewal, ms | 40; 67 | 56; 55 |

The scheduler alone had ended both the livelock and the starvation by expensive reads. **The two changes of forwarding gained nothing
measurable**; unit tests show only that their loops are gone. The renewal queue did: one service user's renewals exceeded its share.

### Options

One cluster under the same overload, switched every 11 s; two samples of 7 s each. With one call per connection and no pinning, it served 10,500 operations/s.

| Variant | Operations/s | Renewals answered |
|---|---|---|
| As committed | 15,646; 13,588 | 228; 428, with the previous variant's backlog |
| Renewals in their user's share | 13,075; 12,624 | 14; 9 |
| `RetriableException` from a full channel | 14,904; 12,685 | 256; 270 |
| At most 64 socket events per poll | 18,803; 13,370 | 232; 223 |
| Tasks get as much time as the preceding poll | 12,475; 12,498 | 203; 241 |
| An overloaded active refuses every forwarded call | 15,400; 13,261 | 248; 239 |

None of the last three differs from the first by more than the spread, so they were not kept.

## Wrong guesses

- **A renewal first among its user's calls is enough.** Not measured: it would still limit the holders' user to its share, in which
  2 of its 35 renewals per second were answered.
- **Long polls starve the loop's tasks.** See the variants above.

## Not solved

- **Code that is not compiled yet collapses.** A fresh server under the same 5,000 connections served 2,500 operations/s for 20 s, while
  the compilers shared its CPUs. After the freeze, the successor served 2,800 to 4,300 for 8 s, and 55 to 67% of the earlier rate over 20 s. The target is 80%.
- **Clients time out continually** at this load: 80,000 retries/s, and a p99 of 11 to 30 s. Hadoop's protocol has no reply that only resets the timeout.
- **Recovery takes longer than 2 s.** The retries ended about 12 s after the load. Some operations had waited throughout, and their backlog
  took 45 s; they probably belong to one user whose rate exceeds its share.
- A renewal on a connection that has timed out waits for the next accepted connection like any other call.
- 10,000 connections and the light users' p99 were not measured again.
