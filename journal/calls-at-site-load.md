# What a call costs at the site's load

This continues [request-path](request-path.md) on 32 cores, at `--scale 0.25 --storage-nodes 4000`, where an operation costs as much as at scale 1.
Variants alternated in one cluster, for 6 s each, with frame pointers ([method](../experiments/request-path/README.md)).

## Counts

One profile of `steady`, with reports paced at 40,000 per second and the priority below.

| Per operation | Active | Standby | Each journal server | Driver | Simulator |
|---|---|---|---|---|---|
| CPU time, µs | 120 | 23 | 8 | 57 | 34 |
| Sends | 2.1 | 0.25 | 0.06 | 1.4 | 1.0 |
| Receives | 2.1 | 0.26 | 0.08 | 1.4 | 1.1 |
| `epoll_wait` | 1.5 | 0.2 | 0.08 | 1.1 | 0.7 |
| `futex` | 0.2 | 0.13 | 0.03 | 0.2 | 0.14 |
| Packets that it causes | 3.3 | 0.3 | 0.09 | 1.6 | 1.4 |

**The active's sends take 40 µs per operation, and its receives and polls 9.** That is the target of 50 µs before any Java code runs. On loopback a send includes the
receiver's TCP work, its acknowledgement and its wake-up; a driver that sleeps outside epoll lowers the active's figure by 7 to 11 µs. That is no gain of the server,
so the driver stays as it is. The Java part is flat: executing reads and preparing changes 22 µs, reports 8, the sequencer 7, and no method above 2.5.

## The journal and the sequencer go first

A read waits in the pool's queue four times, and a change six times, each for up to 0.1 ms per running worker. Most of these waits are for two loops.
On 8 cores their priority had shown no gain.

| Two runs each | µs per operation | Journal servers, cores | p50 of reads / changes, ms | p99, ms |
|---|---|---|---|---|
| One queue | 118; 106 | 1.47; 1.42 | 2.0 / 3.4; 1.7 / 2.7 | 5.8 / 9.1; 4.9 / 7.2 |
| **Priority** | 116; 115 | 1.87; 1.87 | 1.3 / 2.3; 1.3 / 2.3 | 4.8 / 6.5; 4.2 / 6.0 |
| Also a queue delay of 30 µs per worker | 126; 124 | 1.84; 1.94 | 1.3 / 2.4; 1.2 / 2.1 | 5.1 / 8.3; 4.0 / 5.6 |
| The same, and idle workers poll for 50 µs | 132; 130 | 1.89; 1.97 | 1.0 / 2.0; 1.0 / 2.0 | 3.8 / 5.7; 3.7 / 9.3 |
| A fixed delay of 100 µs | 128; 127 | 1.87; 1.86 | 1.4 / 2.6; 1.2 / 2.2 | 4.9 / 6.7; 3.9 / 5.7 |
| 250 µs per worker | 115; 110 | 1.97; 1.86 | 1.7 / 2.8; 1.6 / 2.5 | 5.0 / 8.3; 4.6 / 7.3 |
| Rounds to a majority only | 115; 118 | 1.70; 1.71 | 1.4 / 2.3; 1.4 / 2.4 | 4.8 / 6.7; 4.9 / 7.7 |
| Half as many partial batches | 114; 114 | 1.72; 1.76 | 1.2 / 2.4; 1.3 / 2.6 | 4.4 / 6.6; 4.5 / 7.1 |
| A driver that sleeps for 200 µs outside epoll | 105; 108 | 1.93; 1.94 | 1.5 / 2.5; 1.6 / 2.6 | 4.6 / 6.6; 4.7 / 6.7 |

All rows have access times in steps of 1 ms. The host took 0.26 cores in the first run, and at most 0.15 in the others. The priority lowers the median read by a quarter. It costs up to a core in all,
for more rounds and smaller batches. At 136,000 pipelined operations/s it cost nothing, and lowered the medians from 3.1 / 5.8 to 2.3 / 4.0 ms.

**We had expected the queue delay to be the p99. It is not:** without it, and with polling, the read p99 stays near 4 ms. About 19 cores are busy, and the
active's threads wait for a CPU on 0.8 cores. What else makes up the tail was not isolated.

## Saturation

| One run each, with pacing | Thousands of operations/s | µs per operation | Collector, cores |
|---|---|---|---|
| Default heap | 267 | 57 | 3.8 |
| Priority, and `-XX:SoftMaxHeapSize=3g` | 325 | 38 | 0.14 |

At 1.3 GB/s of allocation, a soft limit of 1 GiB keeps the collector running. At 136,000 operations/s it takes only 0.3 cores. The default stays: 3 GiB would add
2 GiB to every server, and growing the heap under load is the likely cause of a stall of 2 s in one of these runs.

**The sequencer then limits the rate.** It runs for 0.88 of a core at about 110,000 edits per second, or 8 µs each, and 690,000 operations/s allow 3.8. Its profile is flat too: applying is
three eighths, and planning a fifth. All processes together need 72 µs per operation there, or 50 cores at the target.

## The rate that holds, and a kill at that rate

One run of `steady throughput-kill --report-interval-ms 1` with pacing and priority, on another host, after snapshots and erasure coding had been added. It had no wrong answer, failed call or dropped audit entry.
`steady` took 117 µs, at a p99 of 5.7 / 9.3 ms, while the host took 0.4 cores. Whether the host or the new features explain the difference from 107 µs is open.

The search held 116,000 operations/s for 60 s, at a p99 of 9.3 ms and a lag of 32 ms. That is 54% of the closed loop's 212,000. A probe of 130,000 failed.
**Latency limits this rate, not CPU time:** 17 cores were idle, and the change p99 is 9 to 13 ms at every rate from 90,000 to 130,000, as it nearly is at the site's load. The driver's delay is 1.6 ms of that.

| Phase of the kill, on 256 connections | s | Read p50 / p99, slowest call, ms | Idle cores |
|---|---|---|---|
| Before | 1.1 | 2.2 / 5.5, 15 | 17 |
| Takeover | 0.6 | 2.7 / 44, 62 | 12 |
| One server | 60 | 2.0 / 5.4, 93 | 17 |
| Process start | 2.8 | 2.8 / 12, 155 | 8.5 |
| Taking over the retained tables | 4.1 | 4.8 / 33, 349 | 6.4 |
| Replay of the 60 s | 9.4 | 6.9 / 77, 577 | 5.5 |

The standby was warm after 17.2 s. Its replay takes 12 cores, and the slowest calls coincide with it.

## Low load

`steady --scale 0.002 --site fresh --empty-files --load 0.035`, 2,770 operations/s on 10 cores of a shared machine, two alternating runs, before the priority.

| | qjfs | Tuned HDFS |
|---|---|---|
| The active, µs per operation | 335; 326 | 280; 325 |
| Median read; change, ms | 0.57; 1.2 | 0.30 to 0.35; 1.4 to 1.7 |

The target is half of HDFS. The active sends 4.1 messages per operation, of which 3.1 go to journal servers, and each wakes a thread. Rounds to a majority only saved 2 to 15 µs in three pairs,
and would expose reads to one slow server. HDFS confirms no read.
