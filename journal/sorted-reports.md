# Reports of the aged site

> **Superseded in part** by [report-pacing.md](report-pacing.md). The pace now follows the idle cores.

**Problem.** A DataNode reports in hash order, and from a million replicas with one call per storage. The [checksums](report-checksums.md)
were built for sorted reports: any differing range meant decoding everything again, and a split report never used them.

All figures are from 8-core AMD EPYC virtual machines on a busy host, whose speed varied by a factor of two within the hour.
Compare within a table only. **Nothing here was measured on 32 cores.**

## Roofline

A storm of 30 s on 14 spare cores allows 64 ns for each of 6.6 billion replicas, for the simulator, the sockets and the server together.
A repeated report needs 15 bytes of sequential input and one hash per replica. Decoding alone takes 7.5 to 10.5 ns here. A first
report also misses the cache three times, for the row and two bytes of the lap, at 16 to 25 ns each although the misses overlap.

## Grouping by range

A report is now decoded once, into 1,024 lists with their sums. `BlockManagerBenchmark 1100000000 4000 6 AGED 72`, alternately, in ns per replica:

| Report | Before | After |
|---|---|---|
| First | 193; 198; 189 | 153; 162; 170 |
| Repeated, with 30 deleted blocks | 56; 55; 55 | 30; 32; 33 |
| The same, one call per storage | 192; 207; 193 | 38; 42; 44 |

"After" includes a decoder without a branch on the size of the ID, and a lap lookup without a loop. They were not measured alone.
Variants that ran in one process:

| Variant | First | Repeated |
|---|---|---|
| Entries go directly to chunks of 2 KiB | 178 | 47 |
| Each range fills a cached chunk of 512 bytes, which is appended to a log (chosen) | 155 | 31 |
| The same with sorted input, as a bound for any finer grouping | 142 | 27 |

An earlier single run of the first variant had given 117 and 24, which was the host. Separate loops for hashing, reserving and writing
changed nothing: grouping takes 11 to 17 ns either way. One array of 16-bit laps would save a first report one miss of three, and was not built.

The simulator's encoding went from 18 to 20 ns to 12 to 13 ns, with runs between removed replicas and all loads before the stores. Prefetching
its lists alone had gained nothing.

`report-storm --scale 0.1 --load 0.1` took 23.9 and 20.6 s before, and 9.8 and 9.2 s with the grouping. The builds also differ in unrelated commits.

## What a storm does to clients

Their p99 was still 40 ms or more, against 2 to 6 ms without a storm. In 4 s of it, the client loops ran for 1.9 s and waited in run queues for
8.5 s. The kernel does not count a CPU that runs a low-priority thread as idle, so woken threads queue behind each other.

| Report threads, changed from outside within one cluster | Storm, s | Read p99, ms | Change p99, ms |
|---|---|---|---|
| Nice 10 | 6.6; 6.5 | 36; 24 | 32; 20 |
| The simulator's with `SCHED_IDLE` | 6.8; 7.0 | 20; 13 | 17; 14 |
| All with `SCHED_IDLE` | 9.2; 9.5 | 14; 12 | 13; 12 |
| All on two CPUs | 18.7; 15.8 | 24; 20 | 8.3; 7.9 |

`SCHED_IDLE` was rejected, because a safepoint waits for such a thread. One thread per server for repeated reports
(`experiments/report-workers`) gave 17 to 44 ms: the simulator still encoded 48 reports at the start.

Leases for repeated reports are now paced by the replicas that the server already knows, which slows every stage. In turns, within one cluster:

| Million replicas/s per server | Storm, s | Read p99, ms | Slowest call, ms |
|---|---|---|---|
| Unlimited | 9.3; 9.6; 12.5; 10.9 | 76; 62; 79; 120 | 223; 265; 292; 634 |
| 52, which still saturates the machine | 9.0; 10.0; 12.3; 12.1 | 57; 37; 135; 124 | 183; 478; 858; 582 |
| 20 | 21.2; 21.0; 21.2; 20.7 | 18; 10; 38; 26 | 127; 53; 267; 175 |

The default is 31 million on 8 cores and 155 million on 32, where a full storm should then take 26 s (calculated).
**The p99 target is missed.** With that default, six storms on a later commit took 14.7 to 17.7 s, with a read p99 of 95 to 320 ms and at most one idle core.
Storage loops on their own threads, outside the request pool, gave 110 to 169 ms. Whether the host or the later commits made these runs
worse than the table is not isolated.

## Incremental reports

At a tenth of the site load, the storage loops of a server use 0.22 cores. Block management is 28% of that: a fifth for incremental reports and 7% for
heartbeats. The rest is system calls, wake-ups and RPC framing. A fast path for RECEIVING entries would save 2%, and was not built.

During `heavy-operations`, block maintenance and report threads took less than 0.06 cores of either server. The slowest call took 198, 113 and 49 ms
in three runs of successive commits, and the p99 was 13 to 34 ms.

## Lagging standby and cold start

**The target of 2 s is missed.** One run of `lagging-standby` per figure, on successive commits, with 400 storage nodes:

| Scale, load | Edits | Until active, s | Stall, s |
|---|---|---|---|
| 0.1, 0.1 | 276,000 | 0.9 | 1.5 |
| 0.02, 0.25 | 641,000 | 1.6; 1.6 | 3.5; 5.1 |
| 0.1, 0.5 | 1,107,000 | 4.6 | 56 |

At load 0.5 the machine is overloaded before the fault: calls already took 20 to 55 s. At load 0.25, in the two seconds around the takeover, the server spent
1.2 s of CPU time on replay, 2.6 s on compilation, 1.5 s on clients, 0.8 s on collection and 0.8 s on blocks. The rest of the stall is the backlog on a machine
without idle CPUs. Replay was not changed. The simulator now keeps one pending change per block for an unreachable server, as a DataNode does, instead of up to
three. **That changed the workload, not the server.**

`cold-start --scale 0.1 --load 0.1` took 70 s, of which 23 s followed the load. That run had a false failover: both servers lost their lease as the first reports
began, and one safepoint then took 497 ms to reach. Low priority was the guess, but the longest safepoints of four further starts were 242 and 129 ms
at nice 10, and 87 and 299 ms at nice 4. The cause is not isolated. The heap grows at that moment.
