# Pacing a report storm, and the lagging standby

> **Superseded in part** by [report-storm.md](report-storm.md). At full size, clients also waited for safepoints.

**Problem.** With a [fixed pace](sorted-reports.md), the full-size storm on 32 cores took 50 s with a read p99 of 130 ms and a call of 872 ms (0964663, one run).
The targets are 30 s and 10 ms.

Unless noted, figures are from 8-core AMD EPYC virtual machines that ran everything. Variants alternated within one cluster. The host's speed varied
between the series, so compare within a table only.

## Where the CPU time goes

A profile of `report-storm --scale 0.1 --load 0.1`, in ns per reported replica:

| Simulator: generating, encoding, sending | Server: receiving | Decoding | Grouping and hashing | Applying and the rest |
|---|---|---|---|---|
| 16 | About 5 | 8 | 10 | 4 |

So **the simulator is more than a third**. At full size, 6.6 billion replicas need 280 core-seconds, or 9.5 cores for 30 s. The run above used 160 core-seconds in the
simulator's report threads, 190 in the servers', and 60 in old-generation collections. Site load leaves 13 to 16 cores idle there, of which the kernel
(`sched_vcpu_pack`) kept 5 unused while threads waited in run queues for more than 30 cores' worth of time.

Grouping only the ranges that differ might save 3 ns of the 43 (calculated), and was not built.

## What delays reads

During a storm, the active's request threads ran on 1.4 cores and waited in run queues for 3 to 4, against 0.4 to 1.1 without one. Only two safepoints of the
namespace servers exceeded 10 ms in the storm that we examined, and there was no allocation stall.

| Scale 0.1, load 0.1, fixed pace | Storm, s | Read p99, ms |
|---|---|---|
| No storm | | 2.9 |
| No storm, but 12 unrelated processes at nice 5 that leave as few cores idle | | 29; 19 |
| Report threads of all processes at nice 5, the default on 8 cores | 14.9; 15.0 | 243; 279 |
| At nice 10 | 15.2; 14.2 | 264; 228 |
| At nice 19 | 17.4; 14.2 | 367; 220 |
| With `SCHED_IDLE` | 15.0; 15.2 | 130; 15 |
| On two CPUs | 29.8; 24.1 | 22; 20 |

We had blamed the change from nice 10 to 5, but **priority has no effect**. Any work that fills this machine misses the target, and a storm misses it ten times further.
Giving the report threads three CPUs of their own did not help at load 0.03 (610, 52 and 22 ms, against 38, 19 and 14 on shared CPUs): it fills the other five.

## Pacing by idle cores

A fixed pace is too fast for a busy machine and needlessly slow for an idle one. The server now samples the machine's CPU load every 200 ms.

| Million replicas/s per server | Storm, s | Read p99, ms | Slowest call, ms |
|---|---|---|---|
| *Scale 0.1, load 0.1; no storm* | | 19 | 71 |
| 31, fixed (before) | 16.6; 16.1; 17.7 | 758; 432; 297 | 2,231; 1,361; 1,250 |
| 20 per idle core | 20.6; 21.6; 19.8 | 161; 158; 160 | 739; 552; 692 |
| **10 per idle core** | 29.0; 27.0; 27.9 | 90; 105; 162 | 364; 295; 581 |
| *Scale 0.25, which is the site's size per core, and load 0.005; no storm* | | 6.6 | 35 |
| Unlimited | 27.9; 27.5; 26.1 | 35; 50; 31 | 246; 391; 193 |
| **10 per idle core** | 48.2; 50.7 | 12; 21 | 223; 320 |

**The two targets conflict while one machine runs everything:** 30 s needs nearly every core even without clients. We chose latency, because the known locations
stay readable during a storm.
