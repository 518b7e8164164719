# Where the time of the main job goes

The aged site at full size and load: 400 million inodes, 1.1 billion blocks, 4,000 storage nodes, 10,000 connections and 69,000
operations/s. One 32-core, 128 GiB virtual machine ran everything. Three alternating runs of 8669448 (*main*, release 0.3.0) and of
dcec442 (*patch*: the features of 0.4.0 on 988b1ed, before their merge), with
[`profile_main_job.py`](../experiments/main-job-profile/profile_main_job.py) `--scale 1 --seed 4103`. No run had a wrong
answer or a failed call. The host took up to 4.6 cores before the kill in the first run of main.

| In run order | Main | Patch | Limit |
|---|---|---|---|
| **From the restart to a warm standby, s** | **269; 199; 223** | **26; 27; 31** | 3 (1); 12 after a machine loss (2) |
| Process started, s | 4.3; 4.5; 4.2 | 2.8; 2.7; 2.8 | |
| Checkpoint loaded, or state copied, s | 85; 76; 82 | 25; 24; 26 | |
| Half of the replicas reported, s (3) | 179; 134; 144 | No reports | |
| 90% reported, s | 244; 179; 200 | | |
| Tail from there until ready, s | 25; 20; 24 | | |
| Warm-up ended, s | 107; 96; 102 | 17; 17; 18 | |
| **Slowest call at the takeover, ms** | **191; 219; 219** | **138; 171; 169** | About 50 (4) |
| Of that, detection, claim, recovery and replay, ms | 21; 11; 7 | 15; 9; 16 | |
| **Slowest call during the return, ms** | **882; 2,033; 1,394** | **228; 210; 198** | That without a fault |
| Read p50 / p99 through the whole job, ms | 4.3-4.9 / 89-102 | 3.9-4.2 / 30-32 | |
| Without a fault: read p50 / p99, ms | 4.0 / 43; 1.3 / 5.2; 1.4 / 5.9 | 1.6 / 3.8-4.0 | 0.2 |
| Change p50 / p99, ms | 7.2 / 76; 2.2 / 8.2; 2.4 / 10 | 2.3-2.4 / 5.3-5.5 | 0.4 |
| CPU of the active per operation, µs | 134; 141; 141 | 102; 102; 102 | 19 to 33 (5) |
| Peak resident memory, GiB | 44.4 to 44.6 | 35.5 to 35.8 | About 32 by encodings |

1. The process start, mapping the tables that the killed process left (below), and replaying the 0.2 million edits of its absence.
   Each pass over the tables would add seconds. The patch verifies the store's digest only after it is ready.
2. 36 GB at 25 Gbit/s. From a local disk at 1.4 to 1.9 GB/s it is 19 to 26 s.
3. Replicas, not nodes, in steps of 5 s. The servers record no finishing time per node or per client.
4. Calculated: 10 ms for the role, and 10,000 accepts at 33 µs and their calls, spread over 12 cores.
5. The TCP work alone ([request-path.md](request-path.md)).

| The returning server, range of the runs | Computing, cores | Waiting for a CPU, threads | Disk reads, MB/s | Loopback beyond the clients', MB/s | Machine: idle / disk wait, cores |
|---|---|---|---|---|---|
| Main, load | 8.3 to 8.9 | 0.7 to 1.2 | 316 to 356 | 0 | 5.5 / 0.3 |
| Main, reports up to 90% | 10.7 to 12.2 | 9.6 to 14.3 | 0 | 340 to 520 | 3.9 to 4.7 / 0.2 |
| Patch, copy | 6.1 to 6.4 | 0.2 to 0.3 | 0 | 1,700 | 5.7 / 0.1 |

## What follows

- **Main is busy, and has no tail.** It spends over 2,000 core-seconds rebuilding what it knew a moment before. The last reports are
  last because they wait for their turn. Up to 3.3 cores go to `namespace-scan` threads meanwhile. The remedy is less work, not tuning.
- **The patch's copy is bound by its source**: the active goes from 7 to 11.5 cores and its threads queue for a CPU, which is the
  likely cause of the p99 of 30 ms. On a 200 MB/s link, the copy would take 3 minutes. So do not copy what the machine still has.
- **After that, the compiler's warm-up is the limit**, at 17 s.
- **About nine tenths of a takeover's stall follow the role change.** With 350 connections, the stall is 18 to 28 ms. So it is probably
  closing, reconnecting and the backlog; nobody has split it.
- **Without a fault, 45% of the active's CPU time is in the kernel.** On main, client loops take 5.5 cores, storage loops 2.0, the
  journal 0.8 and the sequencer 0.5.
- **Main cannot run this job on a machine with 80 GB of free disk.** The four copies of its 25 GB checkpoint filled the disk, the simulator died,
  and `qjfs bench` spent 13 minutes reporting wrong answers. The runs above used hard links. Zstandard shrinks the patch's checkpoint only 1.2 to 1.3 times.

## Other scenarios of main at full size

One run each, on another 32-core machine. Nothing was profiled.

| Scenario | Result | Cores: active / driver / simulator / idle |
|---|---|---|
| `report-storm`, directly after `saturation` | **97 s; read / change p99 1,786 / 643 ms; slowest call 6,317 ms**; no node declared dead | 10.7 / 5.1 / 4.6 / 4.6 |
| `saturation` | 208,000 operations/s at 60 µs; read / change p99 29 / 149 ms | 12.4 / 2.9 / 4.7 / 7.1 |
| `lagging-standby` | The server measured a takeover of 2.47 s, of which 2.38 replayed 2.47 million edits. The disk then filled, so there is no client figure. | |
| A cold start | 150 s from the process start until the last report | |

## Keeping memory across a restart

[`memory_handover.c`](../experiments/main-job-profile/memory_handover.c): 16 GiB, 8 threads on a busy machine, three runs, with `shmem_enabled` at its default of `never`.
One process played both parts, with a second mapping; none was killed.

| Tables in | First fill, s | To get them again, s | Dependent load, ns |
|---|---|---|---|
| Private huge pages, as today | 0.3 to 0.5 | 4.4 to 10.5, by `process_vm_readv`, and twice the memory | 325 to 388 |
| A memfd | 4.3 to 4.6 | 2.0 to 2.4 | 589 to 652 |
| A memfd after `MADV_COLLAPSE` | 4.7 to 8.9 more | **0.015** | 353 to 465 |

## Against tuned HDFS 3.5

Main, on the fresh site at scale 0.01 with empty files and load 0.035; three alternating runs on a quiet 32-core machine.

| | qjfs | HDFS | Ratio of medians |
|---|---|---|---|
| Stall after a kill, ms | 18; 28; 21 | 1,210; 875; 849 | 42 |
| Stall after a freeze, ms | 99; 97; 78 | 3,118; 2,859; 3,671 | 32 |
| Saturation, thousand operations/s | 742; 793; 608 | 26; 27; 29 | 27 |
| Median read; median change, ms | 0.35 to 0.41; 0.88 to 1.08 | 0.35 to 0.38; 1.7 to 1.9 | 1.0; 2.0 |
| CPU per operation at that low load, µs | 539; 572; 549 | 308; 303; 293 | **0.55** |

## After the merge

One run of 538103e on a quiet 32-core machine, with `testing/qjfs-bench/run-suite 'steady failover-kill failover-freeze --scale 1'`.
It took 472 s and 25 GB of disk, with no wrong answer, failed call or false failover. The cluster's start took 240 s: 40 to generate,
80 to load, 97 for the full reports. [Benchmarks](../docs/testing/benchmark-output.md#where-the-time-goes) defines the columns.

| | Kill | Freeze | Limit, as above |
|---|---|---|---|
| Slowest call at the takeover; during the return, ms | 281; **1,978** | 269; 474 | About 50 |
| Of that, detection, claim, recovery and replay, ms | 15 | 75 | |
| Half, 90% and the last of the waiting clients served, ms | 208; 334; 400 of 8,384 | 185; 272; 345 of 8,082 | |
| Storage nodes known, all at once; warm, s | 34.9; 36.5 | | 3 to 12 |

Without a fault, the p99 of reads and changes was 4.7 and 6.5 ms, at 113 µs per operation. Resident memory peaked at 36.3 GiB.

| Phase of the kill | s | Latency, ms | Successor | Killed server | Driver | Simulator | Loopback MB/s | Idle cores |
|---|---|---|---|---|---|---|---|---|
| Before | 1.1 | 1.9/4/11 | 1.8/1/0.9 | 3.7/3.7/0.7 | 2.6/3.1/1.6 | 0.9/1.6/0.5 | 170 | 11 |
| Takeover | 0.6 | 14/160/281 | 8.7/3.1/7.4 | | 3.1/4.2/4.9 | 1.2/1.3/2 | 148 | 6.2 |
| One server | 4.6 | 1.8/4.2/36 | 4.5/3.6/0.6 | | 2.5/2.9/1.4 | 0.9/1.2/0.4 | 144 | 14 |
| Process start | 4.2 | 2.1/9.6/35 | 4.7/3.5/1.2 | 2.8/0.7/0.9 | 2.4/2.9/2.1 | 1/1.2/0.6 | 150 | 9.6 |
| Copy | 31 | 9/299/1,978 | 8.3/4/7 | 4.3/2.7/0.5 | 2.1/2.4/5.1 | 0.8/0.9/1.8 | 1,333 | 5 |
| Replay | 1.8 | 3.3/89/303 | 4.4/3.2/2.9 | 5.4/1.7/3.6 | 2.6/2.6/3.4 | 1.1/1.2/1.3 | 245 | 7.7 |

- **The takeover has no long tail:** the last client follows the 90% by 66 ms. The successor is busy, and in user code: 4.2 cores
  more than afterwards, with no more kernel time. So the accepts themselves are not the cost.
- **The copy, not the takeover, has the slowest call.** The patch alone had 198 to 228 ms there. The cause is not known.
- Two seconds of the return are the launcher's, before the server's process exists.

The table for a restart from retained memory is in [retained-memory](retained-memory.md#results).

## With access times and an earlier adoption

One `failover-kill` at scale 1 on a quiet 32-core machine, with 12 threads for the index and three scratch clusters; both were reverted afterwards. It precedes
machine heartbeats and the overload changes. The server was warm after 12.3 s, against a limit of about 3. It knew half, 90% and the last of the storage nodes
after 10.4, 10.4 and 11.3 s. Cores are user, kernel, and threads that wait for a CPU.

| Phase | s | Latency p50/p99/max, ms | Restarting server | Active | Driver | Idle cores |
|---|---|---|---|---|---|---|
| Start command and process | 3.5 | 3/14/115 | 4.1/0.9/2.5 | 4.3/3/2.4 | 5.2/2.6/5.1 | 7.4 |
| Tables | 6.9 | 19/186/905 | 14/0.7/7.8 | 4.1/2.4/8.3 | 3.1/1.9/9.9 | 2.9 |
| Replay and the rest of the warm-up | 2.1 | 13/61/308 | 9.7/1.8/9.7 | 4.4/2.9/7.7 | 3.7/2.1/8.7 | 5 |

The machine is busy, and the tail is short. [The return must do less](retained-memory.md#more-threads-do-not-reach-8-s).

## With deferred passes

`steady`, three `failover-kill`, `failover-freeze` and `double-failure` on one cluster of scale 1, on a host that took little CPU time. It has snapshots and erasure
coding, unused, and paced reports, but not the packed leaves. The server was ready after 12.1, 11.4 and 10.1 s, against 14.3 to 14.9 before and a limit of about 3.
In the first kill, half, 90% and the last of 7,486 waiting clients were served after 127, 240 and 293 ms, and the restarted server knew half, 90% and nearly all of the nodes after 7.8 s.

| Phase of the first kill | s | Latency p50/p99/max, ms | Restarting server | Active | Driver | Idle cores |
|---|---|---|---|---|---|---|
| Takeover | 0.6 | 7.9/70/210 | | 6.7/2.8/5.1 | 5.1/3.9/5.1 | 7.5 |
| One server | 4.6 | 1.9/6.9/68 | | 6.8/3.3/1.9 | 5.8/2.8/3.6 | 8.6 |
| Start command and process | 3.6 | 6/32/171 | 4.1/0.9/3.9 | 6.5/2.8/5.6 | 5/2.3/6.4 | 6.3 |
| Tables | 4.1 | 10/51/223 | 8.5/0.7/6.5 | 5.5/2.6/7.4 | 4.2/2.1/8.2 | 5.2 |
| Replay | 3.4 | 24/184/657 | 9.9/1.5/15 | 5.1/2.4/9.2 | 3.5/2/9.3 | 4.5 |
| Rest of the warm-up | 1.1 | 26/178/675 | 8.8/1.6/9.4 | 6.1/2.6/10 | 3.9/2.2/9.5 | 4.4 |
| Remaining reports, beside the passes | 6.3 | 4/32/372 | 6/0.8/1.8 | 4.5/2.9/3.4 | 5/2.5/5.7 | 6.4 |

- **The warm-up is the limit again.** It took 9 to 11 s and 136,000 to 181,000 calls, although the tables now take 3.2 to 5.2 s. The deferred passes took 2 and 18 to 21 s.
- **The clients' slowest call got worse,** 664 to 807 ms against 326 to 528. It falls in the replay and the warm-up, when over 30 threads wait for a CPU. The three scratch clusters are the first suspect.
- **The last nodes are a long tail:** their reports ended 1 to 18 s after readiness.

### Wrong locations after a second kill

In `double-failure`, 255 replies of `getBlockLocations` were wrong. The first listed two of a block's three holders; the other messages were cut off. The digests agreed. The successor had taken
over 11 s after its start, before its recount. One earlier run without deferred passes had no wrong answer.

The guess, by reading: a node that is overdue or reporting at the restart point loses its locations until it reports again, and a standby is ready while it lacks 1% of the nodes. That fits the tail
above, and the count: one node is in about 70 replies per second. If so, such a server is not warm yet, and those locations should be kept as unverified. A damaged index is not excluded.

It did not recur in one run with 30 snapshots and the striped site, where the successor also preceded its recount. There the return took 18 s with a slowest call of 4.9 s, the index pass
43 to 57 s, and the last report came after 64 to 70 s. The standby used 3.7 cores instead of 1.4. Replay beside snapshots is [not compacted](snapshots.md); the two features were not measured apart.

## The release candidate of 0.4.0

Three kills in turn on one cluster of be1e8d74, at the same size and on the same kind of machine, with a quiet host. Cores are user and kernel time together, and the ranges are of the three kills.

| Phase | Seconds | Read p50 / p99, ms | Slowest call, ms | Active: cores / waiting threads | Returning server: the same | Driver's cores | Idle cores |
|---|---|---|---|---|---|---|---|
| Before | 1.1 | 1.5-1.9 / 5.6-8.5 | 20; 28; 28 | 7.5-9.6 / 1.0-1.3 | | 4.9-5.8 | 7.6-12 |
| Takeover | 0.6 | 2.9-6.1 / 60-69 | 110; 167; 128 | 9.5-11.8 / 3.3-5.7 | | 7.1-8.0 | 6.2-8.5 |
| Without a standby | 4.6 | 1.3-2.0 / 4.7-7.8 | 24; 31; 24 | 10.3-12.2 / 0.8-1.9 | | 5.2-8.4 | 8-12 |
| Process start | 3.0; 3.1; 3.1 | 3-5 / 17-26 | 57; 89; 59 | 9.4-10.2 / 3.6-4.9 | 5.3-5.6 / 2.9-3.3 | 4.7-7.2 | 6.1-6.9 |
| Taking over the tables | 4.2; 3.6; 3.8 | 5.7-9 / 31-48 | 135; 154; 271 | 7.7-9.0 / 5.7-7.6 | 11-12 / 5.6-7.0 | 4.1-6.0 | 4.7-5.1 |
| Replay, beside the warm-up | 2.8; 2.4; 3.2 | 11-20 / 64-141 | 337; 324; 596 | 7.0-8.4 / 7.1-11 | 11-13 / 12-14 | 3.9-5.3 | 4.4-4.7 |
| Rest of the warm-up | 1.0; 2.0; 0.9 | 5-11 / 32-125 | 593; 216; 112 | 7.7-9.8 / 6.1-8.5 | 9-12 / 5.8-8.4 | 4.3-6.3 | 4.9-5.1 |
| Warm, until the last report | 3.1; 3.8; 4.1 | 2-5.7 / 8-23 | 43; 83; 58 | 7.5-10.4 / 1.4-5 | 5.9-7.3 / 1.1-1.7 | 4.5-7.0 | 5.5-7.9 |

- No process waits for the disk (at most 0.4 cores), and loopback carries 130 to 200 MB/s. The limit is CPU: during the replay, about 30 threads wait for a core.
  The active gets fewer cores than it used just before, although 4 to 5 count as idle. Why those stay idle was not isolated.
- Without the restart, the same new active has a p99 of 5 to 8 ms. So on one machine the return's stall mostly measures the sharing of that machine.
- The half, 90% and last of the waiting clients were served 77-114, 124-182 and 168-234 ms after the kill. Detection, claim, recovery and replay took 11 to 25 ms.
- Five variants of the warm-up, with one or two kills each on an experimental commit, gave return stalls of 251 to 1,465 ms and no clear order.
- There is little slack. With 3 to 5 cores stolen by the host, the returns stalled calls for 8 and 33 s, and the servers were warm after 20 and 25 s.
- After the first kill of `double-failure`, the restarted server knew its last storage node only after 31.8 s, and in `double-failure-early` the slowest call was retried for 31 s.
  Both fit the wait for nodes that a restart omitted, which replaced the wrong locations of an earlier commit. The cause was not confirmed.
