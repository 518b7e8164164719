# Warming up the standby

## Problem

Claim and recovery take about 10 ms, yet the stall after a kill was over 500 ms. A standby runs only the
replay code. In the two seconds around a takeover, its C2 compiler threads used almost as much CPU time
(3,138 samples) as all client loops (3,628), and those loops were in interpreted `MemorySegment` accessors.

## Options

- Execute reads on the real namespace. This misses accepting connections, planning changes, the journal
  writer and the claim, and would need its own entry points.
- An ahead-of-time cache. In JDK 25 it holds loaded classes and profiles but no compiled code. Not tried.
- A scratch cluster inside the standby's process (chosen): the production classes with another cluster
  ID, an empty store and one journal server on tmpfs. It needs no hook in the serving path. It takes 4 s
  on an idle 32-core machine and 16 s on a busy one, so it runs only from 100,000 inodes.

## Measurements

Single runs on a noisy shared 32-core machine: scale 0.002, 40 storage nodes, load 1, 10,000 connections.

| Variant | Stall at a kill, ms | Two later handovers, ms |
|---|---|---|
| No warm-up, G1, no polling | 523, 590 | |
| Warm-up, Shenandoah, polling, no uncommon traps | 303, 555 | |
| Warm-up, ZGC, polling mostly off | 751 | 533, 239 |
| The same without uncommon traps | 679 | 306, 151 |

With the warm-up, C2 had 558 samples against 5,643 for the client loops. We have no clean measurement of
its effect on the stall alone.

- **Wrong guess.** The first comparison showed no gain at all (1,188 against 1,163 ms). That stall was a
  lost connection attempt ([reconnection](reconnection.md)), and the warm-up had not even run: it had
  failed on a configuration key, with only a warning. `WarmUpTest` now checks that it completes.
- **Uncommon traps.** Real traffic takes branches that the warm-up did not, and each one discards a
  compiled method. `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` compiles those branches too.
  Saturation did not suffer: 366,000 operations/s against 341,000.
- **What remains** is the kernel. A 40 ms trace of one kill shows 120 ms in which the dying process
  resets 10,000 sockets, then about 33,000 accepted connections per second, with the driver's eight
  threads and the server's eight nearly saturated.

## Second version

`-Xlog:deoptimization=debug,class+load` around a handover showed what one scratch takeover had missed:

| Cause | Example | Change |
|---|---|---|
| A class first loaded in the takeover | `ChangeQueue.addChanges`, `CallExecutor.prepareChange` | `ClassPreloader` |
| Code that only a step-down or a held call runs | `DelayedCalls`, the switch on the role | Two scratch servers hand over every 80 ms under load |
| Type speculation, which the trap limits do not cover | `ReplicaPlacement.chooseRandomNode` | `-XX:-UseTypeSpeculation` |
| The former active began its own warm-up within 100 ms of the handover | | An idle active warms up too; a busy one needs none |
| Each journal server deoptimized 12 to 22 times | | The same JVM options |

The new active went from 16 deoptimizations in a takeover to between 0 and 4. The warm-up's client is
now asynchronous and encodes by hand, so the compiler works on the server. We hoped that this would shorten
the warm-up. It does more and takes longer: 6 to 9 s on 32 cores, 11 to 16 s beside a loaded cluster, and 15 to
20 s on 8 cores while a whole cluster starts.

`-XX:NmethodSweepActivity=0` keeps the JVM from unloading code that a standby has not run for many
collections. That is argued from its log (`cold_count=50`), not measured.

The trap limits cost about 25% CPU time in replay, so we tried a limit of 1, which keeps intrinsics. Single
runs on 8 cores at load 0.035:

| `PerMethodTrapLimit` | Methods deoptimized in the new active | Kill, ms | Handover, ms |
|---|---|---|---|
| 0 (chosen) | 0 | 155 | 39 |
| 1 | 15 | 126 | 116 |
| Default | 24 or more | 344 | 81 |

The scratch servers first trusted every local process. Their clients now state `user@SECRET`. The scratch
journal server requires a certificate of the real cluster.

## Failures of the scratch cluster

A violated invariant in a scratch server used to terminate the real one. A handler parameter would have missed every
pool that relies on the default handler, so the warm-up runs in a thread group, `FailureDomain`, which new threads inherit.
After the first failure its queued tasks are dropped, because they would use unchecked native memory in an inconsistent
state. A crash of the JVM itself is not confined.

## The age of prefetched groups

A new connection accepted an entry for ten minutes after its expiry, and forever if refreshes failed or blocked. It now
accepts no expired entry. So that a takeover still needs no lookup, entries are due for a refresh at 50 to 75% of their
lifetime, and the standby prefetches every minute instead of every five. Refusing connections while the name service
fails was rejected: storage nodes and the superuser use the same handshake.

## Third version

The scratch cluster began after the load, took 11 s and 65 CPU-seconds, and [starved the real server](process-start.md) on 2 cores.
`TakeoverWarmup` was a second mechanism for the journal client. We first measured whether either is needed, with the servers on five
cores and the load on three: `bench failover-kill --site fresh --scale 0.001 --load 0.15`, three kills in one run each.

| Variant | Stall of the takeover, ms | Claim, ms | Until ready again, s |
|---|---|---|---|
| Neither | 775; 566; 840 | 15; 16; 12 | 16 to 18 |
| Only `TakeoverWarmup` | 669; 454; 853 | 12; 17; 11 | 16 to 18 |
| Both, 300 jobs | 337; 623; 274 | 12; 8; 13 | 25 to 26 |
| Both, 5,000 jobs | 107; 379; 222 | 3; 11; 10 | 41 to 43 |

`TakeoverWarmup` is [gone](../experiments/warm-up/README.md). The scratch servers, their journal server and their clients now share
one event loop, so no call wakes another thread. Connections are socket pairs and the journal is on the heap, which also removed the
secret realm and the rule that a server trusts its own certificate as a journal server's. The warm-up starts once the configuration is read.
It took 6.4 to 7.0 s beside a loaded cluster on a quiet host, and 20 to 31 s on the slowest host. Beside an idle cluster it took about 10 s.

**The full warm-up cannot end within 5 s.** The optimizing compiler needs 19 to 26 CPU-seconds for about 2,100 methods, and has three threads on
8 cores. `-XX:MaxInlineLevel=9 -XX:InlineSmallCode=1000` lowered that to 12 in one run; we did not adopt them without measuring the
throughput. Readiness is therefore relative to the load that a takeover would inherit, which the active publishes. Below 10,000 calls/s,
3,000 warm-up calls suffice; above, all 180,000 are required. At about 9,000 calls/s (aged site, load 0.1, a quiet host,
[compare.py](../experiments/jit-options/README.md)):

| Warm-up calls | Slowest call from a kill until the next, ms |
|---|---|
| None | 93; 96 |
| 3,000 | 22; 36 |
| 180,000 | 17; 18; 26 |

What went wrong:

- A handover every 80 ms let no job finish on 2 busy cores. Handovers now follow the number of calls.
- Requiring 3,000 calls on every server made the standby of an empty cluster unready for up to 20 s on 2 cores. Below 100,000 inodes the
  warm-up stops with the load, and runs when the namespace has grown.
- The scratch load had no ACL, so a takeover on the aged site deoptimized the permission check.

## Fourth version

At scale 1 the warm-up ended 17 s after the start, on 32 cores. **Wrong guess:** that the compiler is the limit there. [A probe](../experiments/warm-up/README.md#probe)
that runs only the warm-up shows 16 CPU-seconds in the optimizing compiler, which has ten threads on that machine, but 11 to 12 on the
warm-up's one thread. Even compiled, a call takes 40 µs, because a quarter of them open a connection. So many calls were needed only because
each kind of call is about a twelfth of them, and a method is optimized after 5,000 invocations.

All figures are from 4 cores of a busy shared machine. With `-Xbatch` the caller waits for each compilation, so its CPU time approximates
a machine with unlimited compilers. One run each:

| Thresholds | Calls until 25 to 26 µs of user time per call | The caller's CPU-seconds until then | The optimizing compiler's |
|---|---|---|---|
| Default | 135,000 | 12.5 | 17 |
| A fifth | 40,000 | 6.0 | 22 |

A count alone would call a cold server warm where the compilers lag, because the JVM raises the thresholds with its queue and drops
queued methods that are no longer called. So after 40,000 calls the warm-up continues until the compilers are two thirds idle. The last
column is the compiler's CPU time during 40,000 further calls, as a measure of what was left cold.

| Variant, alternately | End of the warm-up, s | Calls, thousands | Left to compile, s |
|---|---|---|---|
| 180,000 calls | 17.9; 13.5; 13.9 | 180 | 1.0; 0.8; 0.6 |
| The backlog rule alone | 12.2 | 139 | 1.8 |
| **With a fifth of the thresholds** | 12.1; 9.2; 9.6 | 107 to 137 | 0.8; 0.7; 0.7 |

Later runs of the chosen variant took 10.4 to 11.1 s. Two compiler threads are now the limit. On 32 cores we extrapolate 6 to 7 s; that, the
takeover's stall and the throughput with the lower thresholds were not measured.

Scaling the thresholds of only our and Netty's classes, with `CompileCommand`, also lowers those of loops and of the first compiler. In one run it
needed more compiler time (21.6 s for 180,000 calls) and ended no sooner, so it was not pursued.
