# What clients wait for in a report storm

**Problem.** The storm of the aged site took 58 s, with a read p99 of 82 ms. The targets are 30 s and 10 ms. [Earlier work](report-pacing.md) had blamed run queues, on 8 cores.

## At full size

`qjfs bench steady report-storm ... --scale 1` on 32 cores that ran everything. The variants ran once each, in this order, in one cluster. Cores are
running / waiting in a run queue, from `schedstat`; safepoints are from the JVM's log.

| Report threads | Storm, s | Read p99; slowest call, ms | The active's request threads | Its safepoints; total, s | Idle cores |
|---|---|---|---|---|---|
| No storm, 20 s | | 4.4; 26 | 6.7 / 0.4 | 108; 0.08 | 12.6 |
| As before | 81 | 1,868; 7,046 | 6.1 / 6.1 | 1,351; 11.5 | 5.1 |
| Yield every 100 µs, with a slice of 100 µs; unpaced | 69 | 94; 700 | 6.5 / 6.3 | 2,737; 11.8 | 4.9 |
| The same at twice the pace | 69 | 96; 783 | 6.6 / 6.4 | 2,893; 12.2 | 4.6 |
| Yield, `SCHED_IDLE`, unpaced | 75 | 40; 289 | 6.9 / 4.3 | 2,547; 9.1 | 3.9 |
| Yield, confined to 10 CPUs, unpaced | 90 | 41; 375 | 6.8 / 4.9 | 5,363; 15.8 | 5.1 |

The first storm had two false failovers in its first 7 s, with a lease of 400 ms, so its figures include their backlog. The gain of yielding alone is therefore not established.

**Clients wait for two things.**

1. **Safepoints.** ZGC ran without a pause in both servers, on 1.4 cores each, and stopped them for up to a fifth of the time. We infer that the reports' arrays took the live heap above the soft limit of 1 GiB:
   up to 24 reports of 12 MB were in flight, and eight event loops kept up to 64 MiB of idle arrays each.
2. **CPUs.** The request threads waited as long as they ran, while five cores stayed idle. This kernel keeps 15% of the CPUs unused (`sched_vcpu_pack`). The pace took them for spare ones, so it limited nothing.

## Changes

| Change | Evidence of its own gain |
|---|---|
| One pool of arrays per port | Scale 0.08 on 11 shared cores, two storms each: 3 to 6 safepoints per server instead of 9 to 24. That size does not reach the soft limit, and the builds differ in other commits. |
| The soft limit is at least twice the old generation after a major collection | None alone. It covers any other backlog too. |
| The pace falls while over 3% of a timer's wake-ups are 2 ms late | None alone. Run-queue time was rejected as the signal: without a storm it is 6% of the active's CPU time and 37% of the standby's. |

`SCHED_IDLE` stays rejected, because a safepoint would wait for such a thread on a shared machine. Confinement needs to know the machine's other processes.

**All three together ran once at full size, and showed no gain:** 113 s, with a read p50 of 6.8 ms, a p99 of 512 ms, a slowest call of 4.8 s and 5.4 idle cores. The storm directly followed a restart, so the
standby was also verifying its digest, which takes several cores. Safepoints were not logged. There was no false failover, but the lease of a running machine had meanwhile become 1 s.

**Open.** Both storms with a call of several seconds were the first of their cluster; the later ones stayed below 0.8 s. In the one that we traced, that call was due 2.7 s after the start, and no safepoint exceeded 243 ms.
We suspect that ZGC commits memory for the reports' arrays then. Log its allocation stalls and commits next, and if they are the cause, receive reports off the heap.

## What stands in the way of 30 s

Each server's report threads used about 150 core-seconds, and the simulator's 170: 48 and 26 ns per replica, about twice their cost on a quiet machine. The site load takes 19.4 cores, and the
kernel's reserve 4.8. The remaining 7.8 need **60 s** for those 470 core-seconds, and then leave none for the clients' bursts. So the two targets conflict on one machine, and we chose latency.
A server with 12 cores to spare would need 13 s (calculated). The limit of 60 to 95 core-seconds excludes decoding and receiving, which are half of a server's cost.
Neither the decoder nor the simulator was made cheaper.

## Without a digest scan

With all of these changes, as the first scenario of a cluster at scale 1 on a quiet host, one storm took 80 s. The read p99 was 24 ms and the slowest call
547 ms, against 81 s, 1,868 ms and 7,046 ms before. So the clients gained, and the duration did not.

**The pace sets that duration** (calculated). 3.3 billion replicas in 80 s are 41 million per second, which the pace admits for 4.1 spare cores; the storms above left 4 to 5 idle. Twelve report threads
would allow 13 s. Without the pace, the first table has 69 s, so the machine's CPU time is the next limit, and 30 s needs less than half of the cost per replica.
The [adaptive yield](yield-starvation.md) was not measured at this size. It does not change that cost.
