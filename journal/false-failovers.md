# False failovers

> **Superseded in part** by [machine-heartbeats.md](machine-heartbeats.md), which has today's timeouts.

## Problem

With a [lease timeout](lease-timeout.md) of 400 ms and a machine timeout of 150 ms, healthy servers lost their role several times:

| Observation | Cause | Remedy |
|---|---|---|
| Silences of 0.77 to 1.8 s | [Growth of the heap](process-start.md#the-lease-expiry-that-no-fault-caused) | [A reserve](#heap-growth) |
| A safepoint of 497 ms in a cold start on 8 cores | Not isolated | A lease timeout of 1 s |
| Two journal connections silent for 290 ms | Reproduced by [packet loss](#packet-loss) | Only segments that were sent count. |
| One of four handover runs under overload | Unknown. Six handovers on an overloaded machine and twelve overload runs did not repeat it. | |
| Found by reading | [A stale report](#storage-nodes-that-both-servers-lose) | Counts of equal age are compared. |

## Where they begin

A timeout causes a false failover if a majority sees a longer silence. The table counts the silences of the active's process at the
journal server that saw the most. `soak` ran on one 8-core virtual machine, with 10,000 connections, checkpoints and report storms.

| Conditions | 30 ms or more | 50 | 70 | 100 | Longest | Longest of the machine |
|---|---|---|---|---|---|---|
| `soak`, 200 s, scale 0.05, load 0.2, 0.3 idle cores | 35 | 5 | 0 | 0 | 60 | 40 |
| `soak`, 150 s, scale 0.01, load 0.05, 16 busy loops | 87 | 8 | 3 | 1 | 100 | 60 |
| Separate machines, 570 s with 19 faults | | | | 0 | 70 | 40 |
| Saturated servers of 2 cores, 16 kills | | | | | 140 | 120 |
| Scale 1 on 32 cores: `report-storm`; `lagging-standby` | | | | | 240; 280 | 40; 40 |

None had a false failover. A journal server does not count its own pauses, so on a shared busy machine it sees less than the active's
longest safepoint, which was 187 ms with the busy loops.

400 ms left a factor of 1.4 at full size. **The default is now 1 s**, a factor of 3.6. A kill, a SIGSTOP and a lost machine are detected
without it. The price: a server that hangs while it runs, or is frozen together with its watchdog, is replaced 0.6 s later.
The timers that were derived from the lease timeout keep their values.

## Packet loss

Lost segments fill the congestion window, and TCP then sends nothing for at least 200 ms. The probes stayed in the socket, and the wait counted against the
holder. The silence now ends at the last segment that was transmitted, and probes are 20 ms apart, so that they fit in a window of ten.

| Option | Why not |
|---|---|
| A machine timeout above 250 ms | It would miss the provider's target, and is still available through `journal.lease-timeout`. |
| `TCP_RTO_MIN_US` | Not built. It needs Linux 6.15, and the first timeout shrinks the window to one segment. |
| New connections as probes | Not built. It depends on firewalls and on the holder's addresses. |

[disturb.py](../experiments/false-failovers/README.md) dropped all packets of the active's three journal connections, with Reno. Both
builds ran at once, on a machine that was overloaded for the first half.

| Duration of the loss, ms | 20 | 60 | 100 | 130 | 180 | 250 |
|---|---|---|---|---|---|---|
| Failovers before | 0 of 6 | 0 of 6 | 1 of 6 | 6 of 6 | 6 of 6 | 6 of 6 |
| After | 0 of 6 | 0 of 6 | 0 of 6 | 0 of 6 | 2 of 5 | 5 of 5 |

A failover now needs a real outage of about 150 ms. `machine-loss` detected its fault after 165 ms in one run, instead of 142 to 153. After earlier
losses have shrunk the window, detection waits for a retransmission. No unit test covers this rule, because it needs the kernel's TCP.

**The machine timeout has less slack than the lease timeout.** It is 2.5 to 3.7 times the usual maximum, but only 1.25 times that of the
2-core servers, whose packets passed through a tunnel process on the same saturated cores.

## Heap growth

ZGC's heap is a shared-memory file, and every thread that needs a page waits while the kernel clears one of up to 32 MiB. `HeapPreallocator` calls
`fallocate` on that file in steps of 256 KiB, up to 256 MiB ahead of the heap. Committing the maximum heap instead would cost 9 GiB.

`HeapGrowth.java` grew a heap by 1.5 GiB at up to 200 MiB/s. Three virtual machines obtained new memory at 200 to 260 MiB/s, and each ran both variants twice, alternately.

| Reserve | Longest delay of a thread that allocates little, ms |
|---|---|
| Off | 131; 137; 140; 158; 676; 731 |
| On | 1; 1; 2; 2; 3; 202 |

With memory that the machine had used before, both variants took 1 to 11 ms. Growth that outruns the reserve still stalls. On several NUMA nodes, ZGC
may divide the file, and the reserve would then cover only the first part. That was not tested.

## Storage nodes that both servers lose

The active compared its current count of reachable nodes with a report of the standby that is up to 400 ms old. When both counts fall, it therefore looked
worse. `HandoverPolicyTest` showed a handover at that age; three real pauses of 1,000 nodes did not. The active now uses its highest count of the last 500 ms.
