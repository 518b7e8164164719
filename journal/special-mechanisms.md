# Verdicts on eight special mechanisms

Release 0.2.0 had eight mechanisms that were tuned with every process on one machine. Each was to stay only if its gain exceeds the spread
and it does no harm on a busy host.

| Mechanism | The load ran on | On against off | Busy host | Verdict |
|---|---|---|---|---|
| [CPU placement and polling](aged-site-baseline.md#cpu-placement) | The same 32 cores | No gain beyond the spread | 2 to 4 times worse | Moved to `experiments/cpu-placement` |
| [Address space holders](kill-detection.md#closing-in-parallel) | Other cores | The last of 10,000 connections closes after 33 to 59 ms instead of 275 to 423. | No harm with eight against two | Kept, as part of the [watchdog](pause-detection.md#measurements) |
| [Scratch warm-up](standby-warm-up.md#third-version) | Other cores | A kill stalls calls for 17 to 26 ms instead of 93 to 96. | It caused false failovers until it was [confined to one thread](process-start.md). | Kept, in memory. `TakeoverWarmup` gained nothing, and was removed. |
| [Preconnecting handover](planned-handover.md) | The same cores | Clients with Hadoop's backoff stall for 4 s instead of 0.4, because they sleep. | | Moved to `experiments/handover-connections` |
| [Custom sockets](custom-sockets.md) | Other cores | 15% less CPU time per call, 18% less per connection | [No harm](#custom-sockets-on-a-busy-host) | Kept |
| [Four JIT options](jvm-options.md#each-option-alone) | Other cores and machines | [See below](#permethodtraplimit0) | No harm on a slow host | Two kept, two removed |
| [Edit compactor](replay-fallback.md) | Other cores | Compiled, it replays 2.4 times as fast. | Not measured | Kept, only for a server that lags |
| [Unchecked native memory](bounds-checks.md) | No load | [See below](#bounds-checks-in-the-store) | Not measured | Checked in tests and the simulation |

## PerMethodTrapLimit=0

Two namespace servers had an 8-core virtual machine each, and everything else a third. The aged site had scale 0.005, load 0.12 and 10,000
connections. The active was killed 13 times. Each successor was a new process after its full warm-up, and both variants ran on both machines.

| Figure, ms | With the option | Without |
|---|---|---|
| Compilation in the 2 s after the takeover | 1,146; 1,603; 1,797; 1,862; 1,906; 2,006; 2,018 | 3,325; 3,465; 3,773; 4,120; 4,675; 4,824 |
| Slowest call of the stock clients | 144; 155; 157; 159; 164; 172; 193 | 148; 152; 156; 235; 250; 322 |

**Kept.** It halves the compilation that a takeover causes, with no overlap. The stalls still overlap: their mean is 163 against 210 ms, and the
three longest were without it. The fast driver's stalls are omitted, because they also peaked 2 s after each kill, in both variants.

## Custom sockets on a busy host

The [same benchmark](custom-sockets.md) beside eight busy loops, with three processes of each kind. The table has their warm rounds.

| CPU time | `TcpSocket` | `EpollSocketChannel` |
|---|---|---|
| To accept 10,000 connections, ms | 332, 306; 324, 344; 384, 356 | 373, 417; 335, 380; 451, 442 |
| Per call, µs | 18.2, 22.3; 22.2, 22.3; 23.6, 23.6 | 20.9, 24.0; 21.5, 22.2; 24.2, 22.5 |

Accepting was cheaper in all six pairs, by 15% on average. The gain per call was within the spread.

## Bounds checks in the store

`StoreBenchmark 0.005 0.5` ran alternately with `-da` and `-ea`, on a host whose speed fell during the runs. These are the third rounds.

| CPU time, ns | Unchecked | Checked |
|---|---|---|
| Path lookup | 3,609; 3,146; 5,017 | 2,593; 4,212; 4,055 |
| Applying an edit | 1,240; 1,361; 2,199 | 1,349; 1,566; 2,073 |

**Omitting the checks shows no gain beyond this spread.** Servers still omit them, because their cost for block reports, copies and whole servers was
not measured, nor their alignment of every region to 1 GiB at full size. `QJFS_OPTS=-ea` enables them.
