# Machine heartbeats

## Problem

A lost machine must be replaced within about 200 ms. The lease of 400 ms was too long for that, and also too short: a report storm
at full size caused two false failovers, and one lost TCP segment costs 200 ms, two cost 600. One timeout covered three different things: a
silent machine, a paused JVM and a waiting TCP sender.

| Option | Assessment |
|---|---|
| A shorter lease | At 200 ms, a loss of 100 ms causes failovers, as the curve shows. |
| [The age of the last TCP acknowledgement](lease-timeout.md#a-silent-machine-and-a-silent-process) | Built earlier and dropped. It depends on the congestion window, and no simulation can run it. |
| Datagrams from the journal thread, as renewals | Not built. A safepoint stops them, and a renewal needs authentication. |
| Datagrams from the pause monitor, which only select a timeout (chosen) | A forged one moves the timeout between 180 ms and 1 s. Without them, nothing changes. |

Each [rule](../docs/internals/failover.md#a-silent-active) has a scenario in `MachineHeartbeatScenarioTest` and a mutation.

- **A witness.** Silence counts only while the journal server hears another namespace server. That gives the last columns of the curve.
- **The extension to 1 s** covers safepoints and two retransmissions. Its price: a JVM that hangs without a stop signal is replaced 0.6 s later.
- **Two sender threads** on different CPUs. Their gain was not measured.
- The first formula, 45% of the lease timeout, would have halved what an operator with a lease of 8 s had chosen to tolerate.

## Where failovers begin

[disturb.py](../experiments/false-failovers/README.md), on a nearly idle cluster with Reno, on one 8-core virtual machine. Three of the rows ran at once.
A cell is the failovers in 12 or 13 trials; in the second row, in 8 or 9. The rows without heartbeats have no watchdog.

| Lease; timeout of a machine | Loss at the active: 100 ms | 140 | 170 | 200 | 250 | 300 | 450 | Stolen: 170 | 200 | 300 | 450 | Whole network: 150 | 250 | 500 | 900 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 200 ms, no heartbeats | 5 | 7 | 5 | 5 | 12 | 12 | 12 | 0 | 1 | 12 | 12 | 5 | 1 | 0 | 0 |
| 400 ms, no heartbeats (0.3.0) | 0 | 0 | 0 | 0 | 9 | 9 | 9 | 0 | 0 | 0 | 8 | 0 | 1 | 0 | 1 |
| **400 ms; 180 ms (default)** | 0 | 0 | 2 | 11 | 12 | 12 | 12 | 0 | 11 | 12 | 12 | 0 | 0 | 0 | 0 |
| 600 ms; 380 ms | 0 | 0 | 0 | 0 | 0 | 0 | 12 | 0 | 0 | 0 | 12 | 0 | 0 | 0 | 1 |

No row failed over at 100 or 140 ms of stolen time, and no call failed. So the default gives up little against packet loss, where TCP had
made 250 ms fatal anyway. **It does give up tolerance of stolen time:** a virtual machine that stops as a whole for 200 to 400 ms now loses its
role. No observer can tell that from a lost machine, so that is the price of the provider's 250 ms. A lease timeout of 600 ms tolerates at least as much as
0.3.0 did, within the sample, and detects a loss 20 ms sooner.

## The default is 340 ms

The rest of this entry used 180 ms. That made a routine event a failover: QEMU's default downtime of a live migration is 300 ms. Three designs were considered.

| Option | Assessment |
|---|---|
| Raise the timeout after a machine has paused once | Not built. The first pause would still cause a failover. |
| 400 ms, as in 0.3.0 | A client with `--fast-failover` would reach the standby just before the takeover, return, and lose a second timeout. |
| The lease timeout minus 60 ms (chosen) | Only the provider and service addresses lose, 160 ms. `journal.lease-timeout: 240ms` restores 180 ms. |

So **the provider's target of 250 ms is given up** by default; with 180 ms it had been met once at full size, at 230 ms. On a starved machine, one pause each of 200 and 300 ms and three bursts of loss of 200 and 300 ms caused no failover, and a
pause of 370 ms did. The simulation repeats pauses of 300 ms. The test for a missing heartbeat had used half of the machine timeout, and now uses a quarter of the lease timeout.

## Questions for separate machines

1. Does a machine timeout of 180 ms cause a false failover in an hour of load on virtual machines whose hosts steal CPU time?
2. How long does each kind of client stall when the active's machine is cut off?

One machine cannot answer them: its pauses hit the observers too, and its network loses nothing. The cluster had 8 cores for each namespace
server and the driver, 2 for each journal server and 6 for the simulator, on a tunneled network.

### The hour

`soak --scale 0.1 --load 0.15 --connections 10000`, once on each setup. That is the load which they carry, not the site's.

| | Separate machines | One 8-core machine, with injected disturbances |
|---|---|---|
| Duration | 3,600 s; 79 checkpoints and report storms | 3,320 s, until its disk was full; so no answers or digests were compared |
| Stolen | 17% of the active's CPU time | Pauses and bursts of loss of 100 ms, and outages of 300 ms; not counted |
| **False failovers** | **0** | **0** |
| Silences of the active's machine from 60 ms on, at one journal server | 1, 4 and 1; at most 87 ms; never at two at once | 178; the longest between 140 and 160 ms |
| Longest silence of its process at any journal server | 734 ms | Not recorded |

The slack is a factor of 2.1 for the machine at the worst journal server, and more for a majority. For the process it is only 1.4; we did not record whether a majority saw that silence. No call failed on the separate
machines, but the slowest took 13 s: a `complete`, whose cause was not isolated. In 20 idle periods, no active handed over.

### The stall

Scale 0.05. The network was cut for 5 s, three times per row; a figure is the slowest call from 5 s before until about 12 s after the return, in ms. Detection took 182 to 189 ms.
The driver lost 2 to 2.6 cores to its host. No call failed. The targets include 150 ms for separate machines.

| Load; connections | Provider (400) | `--fast-failover`: stock; all (650) | Default files: stock; all (1,150) |
|---|---|---|---|
| 0.04; 3,000 | 286, 357, 318; 269, 321, 377 | 427, 472, 508; 566, 638, 508 | 839, 886, 911; 852, 886, 911 |
| 0.1; 10,000 | **796, 877, 468** | **968, 745,** 455; **968, 745,** 505 | |

The takeovers of the second row took 206 to 286 ms, so the rest follows them. We suspect that 10,000 reconnections fill the tunnel, and did not verify it.

| Other faults, one run each | Result |
|---|---|
| The active is cut from two thirds of the storage nodes | Handover after 2.3 s; slowest call 2.7 s |
| SIGKILL of all its processes, second row's load | Detection 172 ms; slowest call 1,269 ms, including the restart |
| A freeze of 40 s | Detection 51 ms. After it, `/ready` said `active` for 0.2 s, then `catching-up`, and `standby` only without lag, after 1.1 s. |
| A zone is cut for 25 s, with a journal server and a third of the storage nodes | Takeover after 211 ms; no failed call. Some `complete` calls waited for the whole cut, and a read for 10.6 s. `observe` does not abandon a silent pipeline as a writer does, so this settles no target. |
| `overload`, with a kill during it | Takeover after 33 ms; 55% of the saturation rate served; light p99 262 ms; no failed call or false failover |

## One machine

One run each, in ms. No call failed, and there was no false failover. Both machines were overloaded, so **these runs miss the targets, and do not show why.**

| Scenario | Scale 0.002, load 0.1, 11 busy cores: slowest call; normal service | Scale 1, 32 cores of which 7 to 8 were stolen |
|---|---|---|
| `machine-loss` | 595 at the takeover; detection 186 | Not run |
| `container-kill` | 623; detection 183 | Not run |
| `gray-failure-storage`, 7 s | 3,048; 7,622 | 10,310; 12,815 |
| `gray-failure-clients`, 7 s | 2,630; 7,788 | 11,669; 12,914 |
| `gray-failure-delay`, 5 s | 924; 5,508, and 955 for stock clients | Not run |

A sudden delay of 300 ms now ends the lease like a silence. In the last two scenarios, a new client that tries the impaired server first is slow
until the fault ends, so normal service by the benchmark's definition cannot return earlier.

## The default client files

A stock client leaves only by its timeout, so the target of 1 s needs 800 ms instead of 5 s. qjfs's own long calls survive that, as they do 400 ms.
Hadoop cannot limit it to one nameservice, because a failover proxy's configuration does not name it. So a client that copied data from an Apache HA
nameservice repeated each call of over 0.8 s up to 600 times, and each attempt ran on that NameNode.

| Option | Assessment |
|---|---|
| Tell operators to delete the keys | The first version. Nothing shows the omission until a call is slow. |
| Select the timeout's number by `${dfs.nameservices}` | An unknown value leaves the variable unbound, and `getInt` throws. We first concluded that no selection was possible. |
| Select `ipc.client.ping` by it (chosen) | `getBoolean` takes its default for an unbound variable. Without pings the ping interval is the timeout; with them there is none. |

The price: files with several nameservices have no timeout for a frozen machine, instead of Hadoop's 2 minutes, until the operator deletes one key.
`ClientRetryTest.defaultFilesDoNotRepeatTheLongCallOfAnAddedNameservice` covers it.

## Probes under overload

The provider took every reply above 100 ms for silence, so each JVM sent 50 probes per second to the standby of an overloaded active. Each late reply now
doubles the interval, up to 400 ms. Its effect under overload was not measured.
