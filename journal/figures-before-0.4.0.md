# Figures from the development of 0.4.0

These runs are of commits between releases 0.3.0 and 0.4.0. [performance.md](../docs/performance.md) has the current ones.

## The aged site

`qjfs bench SCENARIO --scale 1`, with default settings, on one virtual machine with 32 AMD EPYC cores and 128 GiB that ran everything.
The kills, the freeze and `steady` ran in turn on one cluster, before the leaves were packed into bits. Rows with * are single runs of earlier commits.
No run had a failed call or a false failover, and only `double-failure` had wrong answers.

| Scenario | Figure | Runs | Target |
|---|---|---|---|
| `failover-kill` | Slowest call at the takeover, ms | 210; 122; 199 | 100 |
| | From the start command until the standby is ready, s | 12.1; 11.4; 10.1 | 8 |
| | Until it also has the last node's report, s | 18.5; 29.2; 11.1 | |
| | Slowest call meanwhile, ms | 675; 664; 807 | 100 |
| `double-failure` | Slowest call at a takeover; during the returns, ms | 216; 1,955 | 200 |
| | **Replies with wrong locations**, since fixed | **255** | 0 |
| `failover-freeze` | Slowest call, ms | 236 | 200 |
| `handover`* | Slowest call, ms | 134; 62 | 50 |
| `machine-loss`* | Until warm by a peer copy, s (before copies were paced) | 36.5 | 25 |
| `cold-start`* | Until reads name real holders; until every node has reported, s | 48.8; 93 | 45; none |
| `steady` | Read p99; change p99, ms | 4.5; 7.5 | 1; 2 |
| | The active's CPU time per operation, µs | 106 | 50 |
| All | Peak resident memory: in `steady`; after five restarts, GiB | 34.1; 36.1 | 32 |

No target is met. The restarting server takes CPU time from the active, because they share the machine
(`journal/retained-memory.md`). In a cold start, two servers read their images from one disk.

The figures of a restart precede the [deferred passes](../docs/internals/retained-memory.md#the-deferred-passes). With them, one run of `restart-all --scale 2.5` on a busy host took over
the tables in 5.6 s; without them, that took 9.2 to 10 s at scale 1.

## The cost of calls

`qjfs bench SCENARIO --scale 0.25 --storage-nodes 4000` on 32 cores, where an operation costs about as much as at scale 1.

| Scenario | Figure | Runs | Target |
|---|---|---|---|
| `steady` | The active's CPU time per operation, µs | 107; 107; 117 | 50 |
| | Read p50 / p99, ms | 1.3 / 4.4; 1.3 / 4.3; 1.6 / 5.7 | p99 1 |
| | Change p50 / p99, ms | 2.3 / 6.8; 2.3 / 6.5; 3.1 / 9.3 | p99 2 |
| `throughput-kill --report-interval-ms 1` | Operations/s held for 60 s within a p99 of 10 ms; at saturation | 116,000; 212,000 | 690,000, and 60% of saturation |
| | At that rate: slowest call at the takeover; during the return, ms | 93; 576 | 100 |
| | Until the standby is warm after 60 s of absence, s | 17.2 | 8 |
| `saturation`, with `-XX:SoftMaxHeapSize=3g` | Operations/s | 291,000 to 325,000 | |
| `steady` at 2,770 operations/s, on 10 shared cores | µs per operation: qjfs; tuned HDFS | 326 to 335; 280 to 325 | Half of HDFS |

System calls alone take 49 µs per operation, and the sequencer limits saturation (`journal/calls-at-site-load.md`). Near saturation, the garbage collector takes
2 to 4 cores with the default soft heap limit of 1 GiB. Add that option to `QJFS_NAMESPACE_SERVER_OPTS` if you expect such rates.

With 30 snapshots of the root and a third of the data erasure-coded (`add-snapshots steady failover-kill failover-freeze double-failure --site striped`), these figures do not hold.
One run without a wrong answer: p99 6.2 and 12.4 ms, 119 µs per operation and 34.8 GiB. The slowest call took 201 ms at a kill, 331 ms at a freeze and **4.9 s** during the return, which took 18 s.

## Other faults

The same machine and method, one run for each figure, in ms. † marks `--site zoned --authentication token`. `journal/site-faults.md`, `gray-failures.md` and `lagging-standby.md` say what stands in the way.

| Scenario | Figure | Runs | Target |
|---|---|---|---|
| `handover`† | Slowest call | 259; 124 | 150 |
| `failover-freeze`† | Slowest call | 1,171 | 300 |
| `container-kill`, with a machine timeout of 180 ms | Slowest call; with the provider | 464; 230 | 500; 250 |
| `zone-loss`† | Slowest call: at the takeover; while the zone returns | 663; 2,632 | 600 |
| | Until no pipeline has a lost node; unreadable blocks | 7,000; 0 | 10,000; 0 |
| `lagging-standby`†, without its storm | Slowest call; replay | 5,965; 4,110 | 2,000 |
| `gray-failure-storage` | Until normal service | 2,853; 2,577 | 3,000 |
| `gray-failure-delay`, with that timeout | The same, for established clients | 1,866 | 3,000 |
| `gray-failure-clients`† | The same | 4,083 | 3,000 |

## A billion inodes

**One run** of [a single server](../docs/testing/benchmarks.md#large-namespaces) on 32 cores of a busy host, with 1 billion aged inodes, 2.76 billion blocks and 10,000 storage nodes.

| Figure | Run | Target |
|---|---|---|
| Peak resident memory, GiB | 78.3 | 80 |
| Checkpoint load; then all block reports, s | About 175; 285 | |
| `steady` on 6,000 connections: read and change p99, ms | 118; 93 | |
| From the start command after a kill until it is active, by the server's log, s | 11 | 15 |

## Overload

**One run each** on 32 cores, with clients that time out after 0.4 s. The targets are 80% of saturation, a p99 of 10 ms and a recovery in 2 s.

| `qjfs bench` | Served | Light or other users' p99, ms | Recovery, s | Slowest renewal, ms |
|---|---|---|---|---|
| `overload-unpipelined --scale 1` | 68% of 274,000 operations/s | 174 | 1.2 | 72 |
| The same at scale 0.002, with `--load 0.1 --connections 10000 --active-cores 1` | 46% of 9,300 | 4,850 | Not comparable (journal) | 369 |
| `flood --scale 1` | The whole site load | 15 to 66 | | 46 |

An overload through a kill or a freeze has no complete run at full size. `journal/overload-timeouts.md` says what stands in the way.

## Storage nodes

Single runs of `qjfs bench SCENARIO --scale 1` on 32 cores.

| Scenario | Figure | Target |
|---|---|---|
| `report-storm` | 80 s; read p99 24 ms; slowest call 0.5 s | 30 s; 10 ms |
| The same directly after a restart of the standby | 113 s; 512 ms; 4.8 s | |
| `storage-loss --site zoned` | Counts 23 s after the last death | 60 s |
| | 12,270 copies/s, with 95% of the nodes copying | Bound by the nodes |

The deletion of excess replicas was not measured at this size. `journal/report-storm.md` says what stands in the way of the storm's targets.

## Administration

Single runs on 32 cores, with 400 million inodes and 1.1 billion blocks.

| | Command | Figure | Target |
|---|---|---|---|
| Import of a 56 GiB image into one server | `testing/peer/time-import DIR 1 --temporary-directory /dev/shm` | 370 s | 900 s |
| Inventory of a checkpoint file as Parquet, on an idle machine | `qjfs inventory` | 96 s | 300 s |
| `hdfs fsck /` under site load | `qjfs bench administration --scale 1` | 116 s; clients' p99 12.5 ms | 300 s; 10 ms |
| `listOpenFiles`; `admin top`; the balancer's `getBlocks` | The same | Clients' p99 10.1 to 10.4 ms; 29 ms per `getBlocks` | 10 ms |
| A rack enters maintenance | `qjfs bench maintenance --scale 1` | 29 s; clients' p99 7.7 ms | 10 ms |
| A rack is decommissioned, for 113 s and not to its end | `qjfs bench decommission --scale 1` | 14,400 copies/s, or 19 minutes (extrapolated); clients' p99 16 ms | 10 ms |

Without a command, that p99 was 6.8 ms. A server that was killed during the decommissioning was warm after 66 s; its probable cause is fixed, but the run was not repeated.

## Snapshots

CPU time of one thread on a busy 32-core machine, without a cluster. A step is one edit or one page, which is the longest time that it delays
another call. `SnapshotBenchmark 10000000` ran once, on files of three blocks.

| With 10 million changed files | Time | Longest step | Memory per file |
|---|---|---|---|
| Creating a snapshot | Under 1 ms | | |
| The first change of each file | 12 µs each, instead of 3 | 14 ms | 157 bytes |
| Creating as many files | 12 µs each, instead of 5 | 28 ms | 70 bytes, instead of 26 |
| Their diff; the diff of one change | 45 s; 5 ms | 44 ms | |
| Freeing the snapshot | 63 s | 43 ms | All is returned. |
| A recursive delete below a snapshot, in the background | 6 µs per file | 31 ms | 142 bytes more |

`StoreBenchmark 0.01 HOT_SHARE SNAPSHOTS` applies 4 million edits in the site's proportions to 4 million inodes. The figures are microseconds
per edit, in three rounds.

| Edits in 16 hot directories | No snapshot | One snapshot | 30 snapshots |
|---|---|---|---|
| 70% | 1.9; 1.9; 3.0 | 5.8; 3.7; 4.3 | 11.9; 11.4; 12.1 |
| 100% | 1.5; 1.9; 1.8 | | 4.4; 3.4; 3.2 |

These also bound a lagging standby, which replays 80,000 to 300,000 edits/s beside snapshots (calculated), and about 1.5 million without.

## Balancing

A quarter more nodes join a cluster that is 70% full, and the balancer runs with the default threshold of 10. `BalancingTest` models
the balancer, with the real placement and deletion rules, 1,000 blocks per node and one failover. Every node ends within the threshold.

| Nodes | Moves that free their source |
|---|---|
| 4 + 1 | 100% |
| 40 + 10, in the same 5 racks | 94% |
| 40 + 10, the new ones in 2 racks of their own | 85% |
| 48 + 12, in 3 zones | 95% |

## A lost machine

Separate virtual machines on a tunneled network, at scale 0.05. The active was cut off three times for each figure, which is the slowest call in ms.
The machine timeout was 180 ms, as with `journal.lease-timeout: 240ms`; the default adds 160 ms for the provider and service addresses.
`journal/machine-heartbeats.md` has the method.

| Clients | Load 0.04, 3,000 connections | Load 0.1, 10,000 connections | Target |
|---|---|---|---|
| The qjfs provider | 269 to 377 | 468 to 877 | 400 |
| `--fast-failover` | 508 to 638 | 505 to 968 | 650 |
| The default files | 852 to 911 | | 1,150 |

With [service addresses](../docs/manual/clients.md#service-addresses), in network namespaces of one machine, Hadoop's default timeouts gave 366 to 408 ms.
An hour of `soak` on the separate machines, at scale 0.1 and load 0.15, had no false failover. By default they begin
when the active's machine is silent for over 300 ms.

## Reads from standbys

Each server had its own virtual machine with 2 cores, on a tunneled network that used part of them. The namespace had 2 million
inodes. Each standby had its own driver with 512 concurrent reads, and the active served 650 changes/s. Four runs:

| Standbys | Reads/s | Times the mean of one | Target |
|---|---|---|---|
| 1 | 11,100 to 13,100 | 1 | |
| 2 | 26,200 to 28,300 | 2.1 to 2.3 | 1.6 |
| 3 | 37,100 to 44,500 | 3.0 to 3.6 | 2.4 |
| 4 | 50,100 to 55,300 | 4.0 to 4.4 | 3.2 |

Three kills of the nearly saturated active stalled its clients for 0.8 to 2.1 s while readers saturated all standbys, and three without readers for 0.8 to 3.4 s.

## Federation

On the same machines, four nameservices shared three journal machines and one for their storage simulators. In four runs they carried 51,000 to 63,000
journaled calls/s, or 3.4 to 4.2 times the mean of one (target: 3). During three kills of an active, the other nameservices' slowest calls took 35 to 61 ms, except on
one overloaded driver, with 343 and 553 ms. `journal/scaling-out.md` has every run.
