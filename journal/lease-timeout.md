# The lease timeout

> **Superseded in part** by [machine-heartbeats.md](machine-heartbeats.md), which has today's timeouts.

A shorter `journal.lease-timeout` replaces a frozen active sooner, but may depose a healthy one. We
measured both effects at commit 42e0307:

```sh
qjfs bench failover-freeze soak --scale 0.002 --storage-nodes 40 --load 0.1 --json \
  --cluster-option=--set=journal.lease-timeout=T
```

Each row is one run on its own 8-core virtual machine, which ran every server and the driver at about
70% processor load. Such machines differ in speed by up to a factor of two. Times are in milliseconds.

| Timeout | Detection | Stall, failover provider | Stall, stock client | `stallMs` | False failovers in 30 minutes | `stallMs` of the soak |
|---|---|---|---|---|---|---|
| 100 | 100 | 607 | 1,200 | 1,626 | 0 | 787 |
| 200 | 201 | 581 | 1,224 | 1,434 | 0 | 537 |
| 400 | 397 | 740 | 1,158 | 1,461 | 0 | 542 |
| 400 | 408 | 557 | 1,149 | 1,456 | 0 | 1,007 |
| 800 | 788 | 927 | 1,143 | 1,340 | 0 | 428 |

We expected false failovers at 100 ms and saw none, so the point where they begin was not found. Half an
hour without one says little about a month.

The default stays at 400 ms. Stock clients wait for their own 1 s timeout whatever the lease is. With the
provider, 800 ms lengthened the stall, while 100 ms and 200 ms were within the spread of the two runs at
400 ms. Why they gained nothing was not investigated.

## A silent machine and a silent process

A lost machine must be replaced within about 200 ms, but a healthy process can be silent for longer. Its kernel is not: it acknowledges
TCP segments during a safepoint, a page fault or a wait for a CPU.

| Option | Assessment |
|---|---|
| A lease timeout of 150 ms | Rejected by the table below. One lost packet also costs 200 ms. |
| Heartbeats from the watchdog's process | Not built. It needs certificates and connections of its own, and waits for a CPU too. |
| The age of the last acknowledgement, from `TCP_INFO` | Chosen. From 50 ms of silence on, a journal server sends its status every 10 ms, and ends the lease after 150 ms without a message or an acknowledgement. |

`soak` ran checkpoints and report storms with 10,000 connections, each time on one 8-core virtual machine. Each figure is the longest
silence in ms at either of the two journal servers that were not throttled.

| Conditions | Duration | Process | Machine | False failovers |
|---|---|---|---|---|
| Scale 0.02, load 0.2; read p99 274 ms | 200 s | 60 | 40 | 0 |
| Scale 0.01, load 0.05, and 16 busy loops | 120 s | 290 | 60 | 1, [not by the lease](readiness.md#load-as-a-cause) |
| The same with 400 storage nodes, on a later build | 240 s | 160 | 50 | 0 |

Linux delays an acknowledgement by 40 ms, which is the floor. So under these conditions false failovers would begin at a lease timeout
of 290 ms and a machine timeout of 60 ms. These minutes do not replace an hour at full size:

```sh
qjfs bench soak --seconds 3600 --scale 1 --json
```

Two other runs on such machines had a false failover in the cluster's first minute, while the driver prepared its clients. One
silence lasted 820 ms. The kernel answered in both. Stacks from later starts showed threads that waited 200 ms in `shmem_fallocate`
while ZGC grew the heap, which is the likely cause.

**The first version caused a false failover** within nine minutes on [separate machines](separate-machines.md#with-10000-connections).
Two of the active's three journal connections passed nothing for about 290 ms, probably during a retransmission, and the third worked.
A standby now waits for the whole lease timeout while any journal server hears the holder. Only the simulation has run that rule.
A loss on all connections at once still causes a failover, because TCP waits 200 ms before it retransmits. That is the price of the
provider's 250 ms; a lease timeout of 1 s raises the machine timeout to 375 ms.

A virtual machine that pauses as a whole for 150 ms now loses its role. So does one whose packets are suddenly delayed by 300 ms.
A proxy acknowledges in the server's place, so `fault-test` does not reach this path; the simulation and `machine-loss` do.

| `machine-loss`, load 0.1, 10,000 connections, ms | Detection | `stallMs` | Stock clients | Provider |
|---|---|---|---|---|
| Before, one run | 386 | | 1,027 | 442 |
| After, with a client timeout of 400 ms | 153, 142, 152 | 426, 420, 446 | 413, 410, 422 | 203, 204, 205 |

Two wrong results came from the benchmark. Stalls of 1,216 ms hit clients that shared an ephemeral port with a dropped journal connection.
Stalls of 820 ms fell at the end of the fault, when the removal of the qdisc dropped other packets. Neither recurred after its fix.

**A killed container misses the provider's target.** Its kernel acknowledges while it frees the memory, which took 175 to 209 ms. The
provider stalled for 320, 387 and 329 ms, and all clients for 529, 597 and 613. The lease timeout bounds that wait.
