# Pacing incremental reports

**Problem.** A DataNode reports each replica at once, to every server. At the site's load that is about 37,000 calls per second for each, and their system
calls cost more than their index updates. At saturation the standby used 4.3 cores and the simulator 4.8, and the active's threads waited for a CPU on 9.5.
The simulator's report interval of 10 ms batched nothing, because a node then has 27 reports per second.

| Option | Assessment |
|---|---|
| A longer `dfs.blockreport.incremental.intervalMsec` | Each `close()` would wait for it. |
| Cheaper handling of a report | On the standby, sending the replies alone cost as much as applying them. |
| **Apply the report, and delay the reply** | Chosen. A DataNode makes one call at a time and queues its changes meanwhile, so it needs no setting. |

A delayed reply is a slow network to the node, so no safety rule changes. The delay follows the measured rate, from nothing to 250 ms: a small or idle
cluster has none. A `complete` needs one finalized replica. It releases the holder with the oldest report, which is then answered at once until it has
reported that block: its first report may have left before the block was finalized. A repeated wait releases all holders.

## Results

`--scale 0.25 --storage-nodes 4000` on 32 cores. The variants alternated in one cluster, 6 or 7 s each ([method](../experiments/request-path/README.md)).
Limits are thousands of reports per second, for the active and the standby. Rows with * also have the changes of [calls-at-site-load](calls-at-site-load.md#the-journal-and-the-sequencer-go-first).

| `steady` | The active, µs per operation | Standby, cores | Simulator, cores | Change p99, ms |
|---|---|---|---|---|
| No pacing (1) | 108 | 2.14 | 2.40 | 7.1 |
| 40 and 10 (1) | 106 | 1.31 | 2.20 | 7.7 |
| 40 and 10 * | 116; 115 | 1.32; 1.35 | 2.33; 2.32 | 6.5; 6.0 |
| **20 and 10** * | 107; 107 | 1.38; 1.32 | 1.87; 1.82 | 6.8; 6.5 |

1. The host took 3.8 and 0.7 cores in the first pair: 128 against 123 µs, and 2.60 against 1.55 cores of the standby.

| Pipelined, one run each | Thousands of operations/s | Active | Standby | Simulator | Change p99, ms |
|---|---|---|---|---|---|
| No pacing | 135 | 8.5 | 3.4 | 3.9 | 15 |
| 40 and 10 | 136 | 8.3 | 1.7 | 2.6 | 21 |
| No pacing, saturated | 230 | 13.4 | 4.3 | 4.8 | 350 |
| 40 and 10, saturated | 267 | 15.1 | 1.7 | 2.6 | 330 |

The longer tail at 136,000 is probably `complete`: a released node still waits for the simulator's 10 ms interval, which a DataNode does not have by default.

The first controller halved the delay after any quiet 100 ms. Paced nodes report in step, so in `ReportPacerTest` it exceeded its limit. It now averages four intervals.
