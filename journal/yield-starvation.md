# Reports on a saturated machine

**Problem.** On a contended machine, `LongFailureTest` got 1,650 of 4,000 small full reports in 120 s. With 9,793 reports in all and 6,350 unreported sessions, it looked like a feedback loop.

**It was none.** 8,000 of those reports were the initial ones, and 4,000 of the sessions belonged to the killed server. At most 143 reports were repeated. The rate was 14 per second,
and 32 leases give that when a report takes 2.3 s from its lease to its end.

## Causes

**Yielding took nine tenths of a background thread's share.** Report and scan threads, also the simulator's, [yielded every 100 µs](report-storm.md). Linux 7.3 evidently charges each yield like a whole time slice.
A C loop at nice 5 with `SCHED_BATCH`, beside a busy loop on one CPU, for 2 s each:

| Next yield after | Share of the CPU |
|---|---|
| Never | 16% |
| 100 µs | 1.5% |
| **A quarter of the last yield's duration, and at least 100 µs** | 13% |
| Half of it | 9% |

The last two rows may differ only by noise. On a CPU with short queues, the interval stays at 100 µs.

**The simulator tried to reach the killed server 4,000 times per second,** on the threads that serve the survivor's sessions. All nodes together now try 100 times. That gain was not measured alone.

## Measurements

4,000 nodes at scale 0.0005, without the optimizing compiler. All processes were confined to two cores of a busy host, one server was killed, and all nodes registered again. One run each, without the simulator's change.

| Busy loops on those cores | Fixed interval | Adaptive interval |
|---|---|---|
| 4 | 75 s | 42 s |
| 12 | 24 reports in 100 s | The same |

With 4, the nodes sent 4,005 and 4,004 reports. With 12, the simulator has about a tenth of a core, which its heartbeats alone need, and the servers lose their journal leases.

The test now waits while the number of reported nodes rises, and fails if the nodes send more than two reports each.

**Not built:** leases that weigh a report by its size. They would help only clusters of thousands of nearly empty nodes.
