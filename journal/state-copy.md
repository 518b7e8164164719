# Copying a peer instead of loading a checkpoint

**Problem.** A killed server of the aged site was warm again after [234 to 290 s](aged-site-baseline.md). It decoded a checkpoint, replayed 10
million edits and applied 3.3 billion reported replicas, each with a cache miss. The target is 25 s.

**Roofline.** The tables are 36 GB. Zeroing new pages ran at 0.5 GB/s per core, and the JDK's TLS at 1.2 (sending) and 0.6 (receiving, in a cold JVM).
That is about 160 core-seconds, and 25 s need 12 Gbit/s.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| What is copied | Only the index: the store's load alone took 83 to 100 s, and replay groups would have to be split at the copy's txid. | The store too, from one pinned version. If the source dies, the load starts from the beginning. |
| An exact index while it changes in place | Fuzzy pages and an idempotent replay, which would disable the index's invariant checks. Copy-on-write pages: random deletions touch too many. | An undo log of changed and removed blocks. New blocks have higher IDs and are left out. |
| Counters, checksums and slabs | Copying them, which needs a consistent cut across all report threads | The receiver computes them from the rows. |
| Incremental reports | Registering again: a DataNode then drops its queue for a standby, so a full report would be needed. | The registration is copied. A node's queue starts before the pinned version and ends with the latest state of each block. |
| Omitted replicas | Copying the report marks, which flip during the copy | Such a node is not copied, and reports. |

The queue's older entries briefly set a replica back, like any delayed report. One gap remains: a change that the receiver's previous process
acknowledged, and that the source had not received when it read the row. The later full report closes it, and no deletion or recovery precedes that report.

The first report now comes later than before. Until then, a finalized replica of an open block counts as
[possibly shortened](block-recovery.md), so its recovery waits for absent holders more often.

## CPU time

Scale 0.15 (5.4 GB), no clients, all processes on 8 AMD EPYC cores. Core-seconds are from one profile each; the three changes were measured together.

| | First version | Now | Change |
|---|---|---|---|
| Source: pages | 4.8 | 2.2 | Fences per page instead of per row, and laps from a local table |
| Source: overflow records | 3.9 | 1.1 | Plain records are not decoded. |
| Source: TLS | 6.4 | 4.7 | Writes of one record: the JDK server sent a tiny one after each full one. |
| Source: store | 1.5 | 1.3 | |
| Receiver: zeroing pages; TLS | 12.2; 11.2 | 10.6; 8.8 | |
| Receiver: compilers, warm-up and the rest, mostly independent of the size | 66 | 51 | |
| Until ready, s | 21.6; 20.6; 22.0 | 15.6; 14.3; 15.2 | Up to 3 s of the gain: simulated nodes now call again after 1 s. |

A tiny namespace is ready after 3.1, 3.1 and 2.8 s. At scale 1 and full load, with everything on 32 cores, one run of commit 716de02 took **37 s**, of which
the transfer took 28.7. Its p99 was 99 ms and its slowest call 596 ms. All three miss their targets.

## Separate machines

8 cores each, scale 0.1, load 0.1. The network was a lossy tunnel: plain TCP moved 109 to 177 MB/s between the namespace servers in the one direction
measured, and about 70 MB/s of copies left a third machine. Calls took up to 30 to 90 ms without a fault.

| Build and site | Until ready, s | Receiver's core-seconds | Slowest call of the return, ms |
|---|---|---|---|
| 0.2.0, fresh | 42.6; 38.5 | 192; 165 | 190; 463 |
| Two concurrent requests, aged (3.6 GB) | 36.8 | 96 | 118 |
| The same, fresh (2.7 GB), in the other direction | 87.5 | 96 | Not recorded |
| Twelve requests and a timeout of 4 s, scale 0.25, from the third machine | One connection timed out, and the server loaded its checkpoint. | | |

**On this network the copy was no faster than 0.2.0**, whose reports move about as many bytes. Four times as fast would need 270 MB/s.

With three servers, the active was killed, and its successor 7 s later, while the first was returning. The servers measured takeovers of 23 and 36 ms.
The run ended before the driver reported its stalls.

## Concurrent requests

After that timeout, it became 15 s, and the number of requests follows the throughput. The first rule was too strict: a request's rate also
falls with the round trip and on a busy machine, and the limit then never grew. That probably explains the 87.5 s above.
`failover-kill` with everything on 8 cores:

| Requests | Scale 0.1, load 0.1: return, s; read p99, ms | Scale 0.02 on a shared 500 Mbit/s queue: the same |
|---|---|---|
| 2, and one per 150 MB/s | 34.1; 44 | |
| 2, and one per 40 MB/s | 23.9, 23.7; 49, 25 | 63, 59, 33; 363, 1,065, 191 |
| **4, and one per 40 MB/s** | 26.1; 99 | |
| Always 12 | 25.4, 28.6; 77, 55 | 42, 50, 42; 971, 1,507, 1,122 |

The two runs of the last column shared the machine and saturated it. The minimum of 4 is meant for long round trips, where it was not measured.
No variant protects the clients on a saturated link; that needs pacing by the measured delay.

## Defects that others found

- A server with an empty disk was ready before it had a checkpoint. Replacing both disks in turn left the namespace only in memory.
  Its status now waits for the checkpoint: in one run at scale 0.1, it had loaded after 18.5 s and was ready after 37.7.
- A server that copied its peer never learned of a rollback, and did not archive its rolled-back checkpoint. It now starts from that checkpoint.
