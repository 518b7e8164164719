# Pacing the peer copy

**Problem.** The clients' read p99 was 30 ms during a copy at scale 1, and 0.2 to 1.5 s on a saturated link ([state-copy.md](state-copy.md)).
A ready standby is already preferred as the source, but a cluster of two has none.

**Design.** `CopyPacer` reads the p99 that the source measures every second anyway. It includes the round trip to the journal, and so the
queue of a shared link. Above 10 ms and twice the value before the copy, the rate drops to two thirds of the highest one, and then rises by
3% per second. Frames are written in slices of 64 KiB, because a whole chunk occupies a link of 200 Mbit/s for 40 ms or more.

| Not built | Reason |
|---|---|
| Halving the rate without a floor | The latency can have another cause, such as the preceding takeover, and the cluster has no standby meanwhile. The floor bounds the cost at half as long again. |
| Limiting the concurrent requests | [Tried before](state-copy.md#concurrent-requests): one request fills a slow link's queue. |

## Measurement

`qjfs bench rebuild-standby --scale 0.01 --load 0.02`, with everything on 4 cores of a busy machine, and the loopback device of a private
network namespace limited by `tc qdisc add dev lo root tbf rate 200mbit burst 128k latency 300ms` once the load had started.

| Variant | Copy, s | Calls during the copy: median / p99 / slowest, ms |
|---|---|---|
| Paced | 33 | 1.7 / 36 / 119 |

## Open

- The server-side latency misses the time before a call is read, so pacing may not react when only processors are short. Scale 1 was not measured.
- Checkpoint transfers are not paced. Right after the copy, the active sends its checkpoint to the empty disk while that server writes its
  own, and the p99 was 0.7 to 1.6 s for 6 s.
