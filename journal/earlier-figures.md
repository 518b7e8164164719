# Earlier figures

> **Superseded in part** by [figures-0.2.0.md](figures-0.2.0.md). These runs preceded release 0.2.0.

These preceded [placement pauses](placement-pauses.md) and [parallel replay](parallel-replay.md).
[docs/performance.md](../docs/performance.md) has the current ones.

## The whole site

400 million inodes, 1.1 billion blocks, 4,000 storage nodes, 10,000 connections and 69,000
operations/s. The command is `bin/qjfs bench SCENARIO --scale 1`. Scenarios ran in sequence on six clusters,
at commits 3b74358 and db1abb9, **shortened to 3 to 10 s each**. Every run is listed, the worst last.

| Scenario | Figure | Target | Runs | Result |
|---|---|---|---|---|
| `failover-kill` | Stall until the restart, ms | 500 | 177; 253 | Met (1) |
| `failover-freeze` | Stall, ms | 1,300 | 1,117; 1,178; 1,283 | Met |
| | With the failover provider | 700 | 460; 467; 470 | Met |
| `handover` | Stall, ms | 50 | 129; 213; 251 | Missed (2) |
| `slow-journal` | Change p99 ratio | 1.2 | 0.14; 0.15; 0.49 | Met (3) |
| | Slowest call, ms | 200 | 5; 6; 7 | Met |
| `report-storm` | Duration, s | 30 | 40; 41; 46 | Missed (4) |
| | Read / change p99, ms | 10 | 21 / 29; 27 / 34; 33 / 37 | Missed (4) |
| | Nodes declared dead | 0 | 0; 0; 0 | Met |
| `steady` | Read p99, ms | 1 | 0.59; 0.60; 0.87; 0.89; 1.4; 2.1 | Met in four runs of six (3) |
| | Change p99, ms | 2 | 1.7; 2.2; 2.6; 3.3; 13; 49 | Missed (3) |
| | Read p50, ms (three runs from here on) | | 0.22; 0.28; 1.0 | |
| | Change p50, ms | | 1.0; 1.1; 1.6 | |
| | Read p99.9, ms | | 2.1; 2.5; 3.0 | |
| | Change p99.9, ms | | 5.4; 9.8; 84 | |
| | Slowest call, ms | | 11; 43; 100 | |
| `flood` | Others' read / change p99, ms | 10 | 2.7 / 32; 12 / 49; 30 / 64 | Missed (2) |
| `saturation` | Thousands of operations/s | 690, held | 450; 329; 291 | Missed (5) |
| These scenarios | Peak resident memory, GiB | 40, then 28 | 27.3 to 27.4 | Met |

These were measured at full size **only for release 0.1.0** (commit dea8df8), once each:

| Scenario | Figure | Target | Run | Result |
|---|---|---|---|---|
| `lagging-standby` | Stall after 2.4 million edits, ms | 2,000 | 7,911 | Missed (6) |
| | Replayed edits/s | 2 million | 423,000 | Missed (6) |
| `heavy-operations` | Failovers | 0 | 0 | Met |
| | Slowest other call, ms | 100 | 199 | Missed (7) |
| | Read / change p99, ms | 5 | 7.3 / 19 | Missed (7) |
| `rebuild-standby` | Duration, s | 90 | 130 | Missed (4) |
| `cold-start` | Duration, s | 60 | 77 | Missed (4) |
| `throughput` | Operations/s held for 60 s | 690,000 | 148,000 | Missed (5) |

1. The runs ended when the killed server was started again, so stalls during its return are not included.
   A third run reached its time limit before the result.
2. [CPU placement](#with-and-without-cpu-placement) makes bursts slower. Why was not isolated.
3. The two highest read figures had 0.5 and 1.6 cores stolen by the host. The cause of the high change figures is
   unknown. They also raise the healthy period of `slow-journal`, whose own change p99 was 1.9 to 2.6 ms.
4. **Block reports are bound by CPU.** One machine encodes 3.3 billion replicas twice and processes them twice.
   At scale 0.4, a rebuild now takes 41 to 52 s, of which the first reports take 26 to 34 s.
5. **The sequencer** takes about 4.3 µs per edit on one thread, and ten times the site needs 585,000
   incremental reports per second.
6. **One thread updates the trees.** At a small scale, replay now reaches about 1 million edits/s
   ([journal/replay-speed.md](replay-speed.md)).
7. At 3b74358 the scenario had not ended after 150 to 185 s. Its probable cause is
   [reverted](heavy-operations.md#checkpoints).

### By scale, and against the baseline

These are the stalls of `bin/qjfs bench steady handover failover-kill --scale 0.01 --seconds 5`,
which ran alternately with the baseline, commit 9518543. Each commit ran its own driver.

| In run order | 9518543 | 2b94bf3 |
|---|---|---|
| Stall after a kill, ms (target 150: missed) | 1,188; 1,239; 1,225 | 467; 162; 255 |
| Stall in a handover, ms | 1,003; 760; 851 | 160; 142; 375 |
| Read p99, ms | 32; 6.1; 5.6 | 21; 14; 1.1 |
| Change p99, ms | 45; 19; 18 | 27; 20; 5.6 |
| Cores stolen by the host, over the whole run | 5.5; 2.2; 0.9 | 7.0; 4.4; 0.9 |

### With and without CPU placement

The full-size runs alternated with runs in which no process used
[CPU placement](../experiments/cpu-placement/README.md). It shortens ordinary calls, and lengthens the stalls.

| Without placement | Runs |
|---|---|
| Read p99, ms | 3.7; 5.4; 7.7; 7.7; 20 |
| Change p99, ms | 5.7; 6.4; 8.7; 8.8; 23 |
| Stall after a kill, ms | 100; 167 |
| Stall after a freeze, ms | 1,137; 1,210; 1,269 |
| Stall in a handover, ms | 62; 73; 204 |
| Others' read / change p99 in `flood`, ms | 6.0 / 8.8; 11 / 18; 19 / 25 |
| Report storm, s | 38; 42; 46 |

## Against tuned Apache HDFS 3.5

Three alternating runs with the same driver and the same namespace of **empty files**. This section and
the next used a 32-core machine with 64 GiB, **whose host took up to 12 of the cores** (`stealCores`).
[journal/load-driver.md](load-driver.md#hdfs-was-still-handicapped) describes how HDFS was tuned.

### Failover, memory and recovery

10 million inodes, and 2,400 operations/s on 300 connections, at commit 227868b. Freezes lasted 10 s.

```sh
HDFS_HEAP=6g SCENARIOS="footprint failover-kill failover-freeze edit-replay" \
  peer/compare results --scenario-seconds failover-freeze=10
```

| Figure, in run order | qjfs | HDFS | Ratio of medians | Worst qjfs to best HDFS | Target |
|---|---|---|---|---|---|
| Stall after a kill, ms | 69; 32; 176 | 1,252; 649; 846 | 12 | 3.7 | 10, met by the medians only |
| Stall after a freeze, ms | 1,011; 1,007; 1,031 | 1,727; 1,162; 2,225 | 1.7 | 1.1 | 2, missed |
| With the failover provider | 468; 417; 515 | | 3.7 | 2.3 | 4, missed |
| Bytes per inode | 34; 34; 34 | 140; 140; 140 | 4.1 | 4.1 | 6, missed at this size |
| Checkpoint load, million inodes/s | 7.0; 10.3; 6.0 | 1.05; 1.39; 0.99 | 6.6 | 4.3 | 10, missed |
| Replay of 810,000 edits, thousands/s | 964; 1,096; 960 | 192; 107; 108 | 8.9 | 5.0 | 10, missed |

Both systems' clients wait 1 s for a frozen server, which is nearly all of qjfs's stall. In its second
freeze, HDFS reported one acknowledged file as absent.

Memory is the live heap plus the off-heap namespace, without HDFS's preallocated hash tables. The target
is for the site's size, where HDFS also holds blocks and cannot compress pointers; that was not measured.

### Throughput

4 million inodes, at commit 2b94bf3. qjfs had to hold each rate for 60 s, and HDFS for only 10 s.

```sh
SCALE=0.01 LOAD=0.1 HDFS_HEAP=4g SCENARIOS=throughput \
  HDFS_ARGUMENTS=--scenario-seconds=throughput=10 peer/compare results
```

| Thousands/s, in run order | qjfs | HDFS | Ratio of medians | Worst qjfs to best HDFS | Target |
|---|---|---|---|---|---|
| Site mix, held | 204; none; 349 | 10.6; 24.1; 11.5 | 18 | 0 | 10, met in two runs |
| At saturation | 948; 917; 1,027 | 39.9; 29.0; 32.9 | 29 | 23 | |
| Reads, held | none; 750; 104 | 127; 92; 42 | 1.1 | 0 | 5, met in one run |
| At saturation | 1,973; 1,427; 967 | 222; 197; 235 | 6.4 | 4.1 | |
| Changes, held | none; 142; none | 14.6; 17.4; 10.3 | 0 | 0 | 10, missed |
| At saturation | 113; 198; 112 | 21.3; 22.7; 16.3 | 5.3 | 4.9 | |

"None" means that no rate kept its p99 within 10 ms. The host took 2 to 7 cores on average during those
searches, which is the probable cause, but it was not isolated. A saturation rate is the best of
several probes of about 1 s.

At the held rates, the busiest driver thread used at most 0.30 of a core, and operations started at most
2.1 ms late at p99. Whether the driver limits the saturation rate of reads was not determined.
