# Pacing the peer copy

**Problem.** The clients' read p99 was 30 ms during a copy at scale 1, and 0.2 to 1.5 s on a saturated link ([state-copy.md](state-copy.md)).
A ready standby is already preferred as the source, but a cluster of two has none.

**Design.** `CopyPacer` reads the p99 that the source measures every second anyway. It includes the round trip to the journal, and so the
queue of a shared link. Above twice the value before the copy, clamped to between 10 and 50 ms, the rate drops to two thirds of the highest one, and then rises by
3% per second. Frames are written in slices of 64 KiB, because a whole chunk occupies a link of 200 Mbit/s for 40 ms or more.

| Not built | Reason |
|---|---|
| Halving the rate without a floor | The latency can have another cause, such as the preceding takeover, and the cluster has no standby meanwhile. The floor bounds that cost. |
| Limiting the concurrent requests | [Tried before](state-copy.md#concurrent-requests): one request fills a slow link's queue. |

## Measurement

`qjfs bench rebuild-standby --scale 0.01 --load 0.02`, with everything on 4 cores of a busy machine, and the loopback device of a private
network namespace limited by `tc qdisc add dev lo root tbf rate 200mbit burst 128k latency 300ms` once the load had started.

| Variant | Copy, s | Calls during the copy: median / p99 / slowest, ms |
|---|---|---|
| Paced | 33; 22 | 1.7 / 36 / 119; 5.1 / 191 / 847 |
| Unpaced | 19; 19 | 170 / 5,734 / 7,296; 170 / 5,636 / 7,453 |

The variants ran alternately, twice each. Before the copy the p99 was 10 to 34 ms, so the second paced run missed the target of at most
twice that. We did not find out why the two paced runs differ.

## A slow first second

On starved processors, with a p99 above 50 ms throughout, a copy of 41 MB ran at 30 to 280 KB/s and took 71 s. The first second had set the
highest rate, and a paced transfer cannot measure a higher one. The rate now has a floor of 16 MB/s, two thirds of the link above.

The floor was not enough. At scale 1, after `machine-loss`, the active was still recomputing its digest, so its p99 stayed high. The index arrived at
72 MB/s over loopback, and the copy took **170 s** instead of 30. While the latency stays high at the lowered rate, the third interval now runs unpaced, then
the fifth, the ninth and so on; a higher measurement restarts that sequence. If pacing does lower the latency, no probe runs.

## Open

- The server-side latency misses the time before a call is read, so pacing may not react when only processors are short. 
- Without pacing, one run at scale 1 had a single stall of 2 s, 1 to 3 s before the end of the copy. Its cause is unknown. The release of the
  snapshot is incremental, and the source's code is nearly that of runs without the stall. Log ZGC's stalls and the kernel's compaction next.
- Checkpoint transfers are not paced. Right after the copy, the active sends its checkpoint to the empty disk while that server writes its
  own, and the p99 was 0.7 to 1.6 s for 6 s.
