# The figures of release 0.2.0

This entry describes release 0.2.0 (commit fa2af8a) and its targets. It holds the whole site in 27 to 29 GiB per namespace server and serves its peak traffic through a
failover. No run of qjfs on this page had a wrong answer, a failed call or a false failover. The stalls after a kill and
a freeze meet their targets. **Throughput and most latency targets are missed.** [benchmarks.md](../docs/testing/benchmarks.md) defines the scenarios.

Unless a section says otherwise, a virtual machine with 32 AMD EPYC cores and 128 GiB on a shared host
ran every server, the simulated storage nodes and the driver, with default settings and the workload `--site fresh`.

## The whole site

400 million inodes, 1.1 billion blocks, 4,000 storage nodes, 10,000 connections and 69,000
operations/s. The command is `testing/qjfs-bench/run-suite`, or `bin/qjfs bench SCENARIO --scale 1` for one scenario.
Each ran three times for its full duration, at commit aac27ec; the last three at ccedc0c, which adds one fix of the
journal purge. A target counts as met only if every run meets it.

| Scenario | Figure | Target | Runs | Worst | Result |
|---|---|---|---|---|---|
| `failover-kill` | Stall, ms | 500 | 320; 305; 214 | 320 | Met (1) |
| `failover-freeze` | Stall, ms | 1,300 | 1,249; 1,156; 1,082 | 1,249 | Met |
| | With the failover provider | 700 | 460; 436; 415 | 460 | Met |
| `handover` | Stall, ms | 50 | 76; 64; 59 | 76 | Missed (2) |
| `slow-journal` | Change p99 ratio | 1.2 | 1.53; 0.29; 1.25 | 1.53 | Missed (3) |
| | Slowest call, ms | 200 | 92; 39; 16 | 92 | Met |
| `lagging-standby` | Stall after 2.47 million edits, ms | 2,000 | 2,617; 2,704; 2,575 | 2,704 | Missed (4) |
| | Million replayed edits/s | 2 | 1.53; 1.62; 1.66 | 1.53 | Missed (4) |
| `report-storm` | Duration, s | 30 | 29.7; 31.3; 33.1 | 33.1 | Missed (5) |
| | Read / change p99, ms | 10 | 34 / 48; 40 / 57; 28 / 43 | 40 / 57 | Missed (5) |
| | Nodes declared dead | 0 | 0; 0; 0 | 0 | Met |
| `heavy-operations` | Failovers | 0 | 0; 0; 0 | 0 | Met |
| | Slowest other call, ms | 100 | 732; 583; 331 | 732 | Missed (6) |
| | Read / change p99, ms | 5 | 7.6 / 16; 6.8 / 13; 5.2 / 9.0 | 7.6 / 16 | Missed (6) |
| `steady` | Read p99, ms | 1 | 0.89; 0.66; 0.72 | 0.89 | Met |
| | Change p99, ms | 2 | 9.8; 10.2; 2.4 | 10.2 | Missed (3) |
| | Read / change p50, ms | | 0.28 / 1.2; 0.21 / 0.91; 0.26 / 0.95 | 0.28 / 1.2 | |
| | Read / change p99.9, ms | | 2.1 / 42; 1.4 / 54; 1.7 / 32 | 2.1 / 54 | |
| | Slowest read / change, ms | | 12 / 128; 20 / 209; 10 / 97 | 20 / 209 | |
| | Resident memory, GiB | 28 | 27.2; 27.2; 27.2 | 27.2 | Met |
| `flood` | Others' read / change p99, ms | 10 | 6.3 / 28; 5.5 / 16; 6.2 / 15 | 6.3 / 28 | Missed for changes (3) |
| `cold-start` | Duration, s | 60 | 61.5; 53.6; 55.9 | 61.5 | Missed in one run (5) |
| `rebuild-standby` | Duration, s | 90 | 82; 69; 73 | 82 | Met |
| `throughput` | Thousands of operations/s, held for 60 s | 690 | 56; 164; 132 | 56 | Missed (7) |
| | At saturation | | 351; 357; 351 | 351 | |
| All | Peak resident memory, GiB | 40, then 28 | 29.3; 29.3; 29.2 | 29.3 | 40 met, 28 missed (8) |

1. The takeover itself took 5 to 7 ms and stalled calls for 153, 96 and 79 ms. The slowest calls came later, while the
   killed server reloaded on the same machine.
2. The role change takes 6 to 8 ms. The rest is probably the redirection of 10,000 connections; it was not isolated.
3. The probable cause is [bursts of incremental reports](placement-pauses.md), for which `complete` waits. It is not
   confirmed. The healthy period of `slow-journal` varies in the same way; with the slow server, change p99 was 2.9 to 4.5 ms.
4. Replay takes 1.5 to 1.6 s, and the slowest call ends about 1 s later ([journal/parallel-replay.md](parallel-replay.md)).
   Stock clients alone stalled for 1.7 to 1.8 s.
5. **Block reports are bound by CPU.** One machine encodes 3.3 billion replicas twice and processes them twice.
   A cold start loads the checkpoint in 20 to 26 s, and the first reports take the rest.
6. The checkpoint takes 37 to 41 s, on the disk and cores of every other server. The cause was not isolated at this size.
7. **Change p99 limits the held rate, and the sequencer limits saturation**, at about 4.3 µs per edit in a profile of an earlier commit. In the
   first run, 117,000 failed after 55 s, and the search ended with its fallback rate.
8. The peak reaches 28.1 to 28.2 GiB in `failover-kill` and 29.1 to 29.2 in `lagging-standby`. See also [churn](#memory-under-churn).

[The audit](audit-0.2.0.md#the-main-job-on-separate-machines) has the kill and the freeze on separate machines.

### By scale, and against the baseline

![Stall against scale](stall-by-scale-0.2.0.svg)

Scale 0.01 ran alternately with the baseline, commit 9518543, as `bin/qjfs bench SCENARIO --scale 0.01 --seconds 5`. Each commit ran its
own driver. Scale 0.1 used the full durations.

| In run order, ms | 9518543, scale 0.01 | Scale 0.01 | Scale 0.1 |
|---|---|---|---|
| Stall after a kill (target at scale 0.01: 150, met) | 599; 1,059; 1,157 | 76; 63; 62 | 97; 83; 112 |
| Stall after a freeze | 1,819; 1,694; 1,634 | 1,443; 1,086; 1,145 | 1,086; 1,089; 1,075 |
| Stall in a handover | 793; 511; 529 | 46; 42; 46 | 56; 59; 36 |
| `steady` read p99 | 10; 2.4; 2.5 | 8.2; 0.69; 0.72 | |
| `steady` change p99 | 20; 11; 10 | 12; 2.4; 2.2 | |

In the first runs at scale 0.01, the host took 0.6 to 3.4 cores; in all others, at most 0.11.

### False failovers

`bin/qjfs bench soak --scale 0.02 --storage-nodes 4000` at cba3b27 ran the site load for 30 minutes, with 131
checkpoints and report storms and a CPU-starved journal server. It had no failover; its slowest call took 605 ms.

## Against tuned Apache HDFS 3.5

Three alternating runs at ccedc0c, with the same driver and the same namespace of **empty files**. This section and
the next used 32-core machines with 64 GiB, **whose hosts took up to 12 of the cores** (`stealCores`).
[journal/load-driver.md](load-driver.md#hdfs-was-still-handicapped) describes how HDFS was tuned.
The processes of qjfs shared one Linux session, and so one CPU share; those of HDFS and of 9518543 did not.

### Failover, memory and recovery

10 million inodes, and 2,400 operations/s on 300 connections. Freezes lasted 10 s.

```sh
HDFS_HEAP=6g SCENARIOS="footprint failover-kill failover-freeze edit-replay" \
  testing/peer/compare results --scenario-seconds failover-freeze=10
```

![Latency through a kill of the active](failover-0.2.0.svg)

The plot shows the first run: the median of qjfs and the best of HDFS.

| Figure, in run order | qjfs | HDFS | Ratio of medians | Worst qjfs to best HDFS | Best HDFS run on any host | Median qjfs to that | Target |
|---|---|---|---|---|---|---|---|
| Stall after a kill, ms | 79; 57; 469 | 1,729; 3,800; 2,594 | 33 | 3.7 | 649 | 8.2 | 10, met by the medians only |
| Stall after a freeze, ms | 1,016; 1,011; 1,021 | 2,714; 5,824; 3,839 | 3.8 | 2.7 | 1,162 | 1.1 | 2, met in these runs only |
| With the failover provider | 445; 474; 478 | | 8.1 | 5.7 | | 2.5 | 4, met in these runs only |
| Bytes per inode | 35; 35; 35 | 140; 140; 140 | 4.0 | 4.0 | 140 | 4.0 | 6, missed at this size |
| Checkpoint load, million inodes/s | 5.0; 5.9; 4.2 | 0.73; 0.57; 0.64 | 7.9 | 5.8 | 1.39 | 3.6 | 10, missed |
| Replay of 810,000 edits, thousands/s | 885; 629; 568 | 71; 69; timed out | 9.0 | 8.0 | 192 | 3.3 | 10, missed |
| Stolen cores in the kill | 0.3; 0.4; 7.0 | 1.6; 9.0; 5.4 | | | | | |

**The host took more from HDFS than from qjfs in two runs of three, so these ratios favor qjfs.** The best HDFS runs
are from an [earlier comparison](earlier-figures.md) with the same command on another host.
Both systems' clients wait 1 s for a frozen server, which is nearly all of qjfs's stall.

Memory is the live heap plus the off-heap namespace, without HDFS's preallocated hash tables. The target
is for the site's size, where HDFS also holds blocks and cannot compress pointers; that was not measured.

### Throughput

4 million inodes. Both systems had to hold each rate for 15 s. The first run used another machine than the others.

```sh
SCALE=0.01 LOAD=0.1 HDFS_HEAP=4g SCENARIOS=throughput testing/peer/compare results --seconds 15
```

| Thousands/s, in run order | qjfs | HDFS | Ratio of medians | Worst qjfs to best HDFS | Target |
|---|---|---|---|---|---|
| Site mix, held | none; none; 6.6 | 9.3; none; 7.3 | 0 | 0 | 10, missed |
| At saturation | 595; 549; 535 | 13.5; 14.6; 19.4 | 38 | 28 | |
| Reads, held | none; none; 115 | 11.9; 21.3; 104 | 0 | 0 | 5, missed |
| At saturation | 1,062; 498; 1,130 | 132; 89; 169 | 8.1 | 2.9 | |
| Changes, held | none; none; 59 | none; none; 3.8 | | 0 | 10, missed |
| At saturation | 93; 74; 161 | 8.3; 11.4; 22.0 | 8.1 | 3.3 | |
| Stolen cores in the site mix | 6.9; 9.5; 4.2 | 1.2; 6.3; 1.0 | | | |

**On these busy hosts, qjfs held no rate in six searches of nine**: its p99 exceeded 10 ms even at low rates. The probable
cause is stolen CPU time, which its polling may increase; that was not isolated. On a quiet host it held the
[full-size rates](#the-whole-site) above. A saturation rate is the best of several probes of about 1 s. Whether the driver
limits that of reads was not determined.

## Cores, journal servers and delays

The site mix with blocks at scale 0.01: the first table at commit ccedc0c, the others at 2b94bf3. Each figure is **one run of a
few seconds**. The commands are arguments of `bin/qjfs bench`.

`saturation --active-cores N --load 0.2 --seconds 5 --warmup-seconds 4`:

| Active's cores | Thousands of operations/s | Cores used | CPU, µs per operation | Stolen cores |
|---|---|---|---|---|
| 2 | 49 | 1.4 | 30 | 1.0 |
| 4 | 141 | 3.2 | 23 | 1.3 |
| 8 | 232 | 5.1 | 22 | 1.7 |
| 16 | 342 | 10.7 | 32 | 2.3 |
| 32, shared with the other processes | 263 | 11.8 | 45 | 3.1 |

`steady saturation --journal-servers N --seconds 5`:

| Journal servers | Read p50 / p99, ms | Change p50 / p99, ms | Stolen cores in `steady` | Saturation, thousands/s |
|---|---|---|---|---|
| 3 | 0.17 / 0.64 | 0.84 / 12.5 | 0.8 | 443 |
| 5 | 38 / 140 | 49 / 159 | 12 | 263 |
| 5, repeated | 0.31 / 1.1 | 1.2 / 17 | 0.6 | 288 |

All journal servers shared one disk and the same cores.

`journal-delays --seconds 3`, with 3.4 stolen cores on average:

| Added to every journal server | Read p50 / p99, ms | Change p50 / p99, ms | Saturation, thousands/s |
|---|---|---|---|
| Nothing but the proxies | 1.8 / 6.4 | 3.4 / 23 | 483 |
| 1 ms round trip | 2.6 / 6.6 | 3.6 / 31 | 536 |
| 5 ms round trip | 6.0 / 9.4 | 6.5 / 18 | 551 |
| 1 ms sync | 0.48 / 3.5 | 2.9 / 6.5 | 493 |
| 5 ms sync | 0.67 / 3.7 | 11 / 16 | 297 |

Reads and changes each pay about one round trip, and changes about two syncs. The first rows are slower
than the fourth without a known reason, so differences below 1.5 ms mean nothing here.

## CPU and allocation of the active

Event loops poll before they sleep on machines with 16 cores or more, so CPU time per operation at a
low rate is mostly polling. For comparison, one unbatched request and reply on loopback costs 8 to
10 µs, and a cache miss about 0.4 µs.

| Site mix at scale 1 | Operations/s | CPU, µs per operation | Allocated bytes per operation |
|---|---|---|---|
| `steady`, median run | 69,000 | 150 | 4,300 |
| `throughput`, median run | 132,000 | 94 | 3,700 |
| `throughput`, best run | 164,000 | 55 | 3,300 |

Without pipelining, on 10,000 connections, release 0.1.0 held 104,000 operations/s and saturated at 244,000
(`throughput-unpipelined --scale 0.1 --seconds 5`, one run).

## Growth

[One namespace server](../docs/testing/benchmarks.md#large-namespaces) at commit 70fbec8, with the change of a543b27, held 1 billion inodes, 2.76 billion blocks and
8.27 billion replicas on 10,000 storage nodes, under site load on 8,000 connections.

| In run order | Runs |
|---|---|
| Peak resident memory, GiB | 65.1; 65.1; 65.3 |
| Checkpoint load, s | 59; 35; 34 |
| `steady` for 15 s, read / change p99, ms | 55 / 67; 48 / 56; 0.60 / 1.6 |
| Stolen cores in `steady` | 10; 12; 0 |
| `report-storm`, s | Timed out; timed out; 45 |

On 8 cores, clusters with a standby and 10,000 storage nodes (scales 0.02 and 0.05, load 0.1) passed `failover-kill` with
stalls of 633 and 775 ms, on an earlier commit.

The namespace store alone (`MemoryBenchmark 1 2`) took 14.25 GiB for 400 million inodes, and 14.62 and 14.66 after one and
two rounds of file replacement.

## Not measured

- A cluster with 50,000 connections, or a failover with more than 2^31 blocks.
- `soak`, `churn`, `overload` and `--write-namespace` at full size.
- Against HDFS: files with blocks, or more than 10 million inodes.

## Memory under churn

One run of a cluster with 6.4 million inodes and 17.6 million blocks, on 8 cores (40 minutes):

| Namespace | Bytes in use per inode | Bytes per block | Resident memory, GiB |
|---|---|---|---|
| Generated, with a nearly empty retry table (`steady`) | 37.9 | 10.7 | 1.73 |
| Built through client calls | 31.2 | 10.7 | 2.52 |
| Every file replaced once | 35.0 | 13.2 | 2.62 |
| Twice | 34.7 | 13.2 | 2.63 |
| Three times | 34.7 | 13.2 | 2.63 |

```sh
QJFS_STORAGE_SIM_OPTS="-Xmx14g -XX:SoftMaxHeapSize=10g" bin/qjfs bench churn --write-namespace --scale 0.016 \
  --load 0.02 --set checkpoint.interval-edits=5000000 --set checkpoint.retained-edits=2000000 --set audit.max-files=2
```

The three keys only save disk space. The written files have one owner and close times, unlike the generated ones, so
plan with the higher figure. The block table grew once, by 4 million free slots; above 134 million blocks, that
reserve is 3%.

Extrapolated to 400 million inodes, a server needs 28.2 GiB under churn. It needs 29.2 GiB once block IDs take
one more byte, after at least 2 billion new blocks. This run did not reach that state.
