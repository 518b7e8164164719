# The main job of release 0.4.0 on separate machines

**Questions.** With 4,000 storage nodes, 10,000 connections and the largest namespace and load that 8-core machines carry:
how long are the stall and the return after a kill, a freeze, a machine loss and a zone loss, and what does a kill do under overload?
One machine cannot answer that: its network is free, and a returning server takes CPU time from the active.

**Result.** No answer was wrong, no call failed, and the digests agreed after every finished scenario. A killed server is warm after 20 s
instead of 110. **But at this load a bulk transfer can start a reconnection storm that holds calls for minutes, and the role moved 12 times without a fault.**

## Conditions

Commit 42f53fa5, default settings. Two independent clusters of nine virtual machines, for 37 minutes: 8 cores and 32 GiB for each namespace server and
the driver, 4 cores for each journal server and 6 for each of three simulators. The round trip is about 2 ms between any two machines, so none was added between zones.
All traffic of a machine passes one tunnel thread, whose queue drops packets. Hosts took up to 2.8 cores of a server's machine.

| Cluster | Site | Inodes | Checkpoint | Peak memory | `steady` at load 0.2: read p50 / p99 |
|---|---|---|---|---|---|
| A | `aged`, scale 0.48 | 192 million | 8.9 GB | 18.1 GiB | 7 / 15 ms |
| B | `zoned`, scale 0.4 | 160 million | 7.4 GB | 15.3 GiB | 13 / 40 ms |

Load 0.2 is 14,000 operations/s and 105,000 packets/s at the active, whose tunnel thread is then **87% busy**. We chose the scale from the
larger checkpoints of release 0.3.0; about 0.65 would have fitted (calculated).

```sh
testing/qjfs-bench/machines DIR bench failover-kill failover-freeze machine-loss --load 0.2 --connections 10000 \
  --scenario-seconds machine-loss=14 --fault-times FILE --json
```

The driver had [a patch](../experiments/scheduled-faults/README.md) that lets scenarios wait for scheduled faults. A script on each machine applied the faults, within 12 ms of their scheduled times. A silent machine dropped all packets with nftables, for 15 s or, in a
zone, 65 to 75 s. Its namespace server lost its processes, tmpfs and page cache, but no unsynced write. The zone's journal server lost those too, except in the last run.
Checkpoints were 0.4 to 6.4 million edits old. Servers had the [throttle](#a-throttle-that-did-not-help) in the runs marked †.

## Every run

Slowest calls in ms. *Before* is commit 8669448 on such machines, at scale 0.4. Stall targets include 150 ms for separate machines.

| Fault, load 0.2 | Figure | Runs | Before | Target |
|---|---|---|---|---|
| Kill, A | `--fast-failover` | 338; 429; 434 | 313; 1,216 | 250 |
| | Provider | 337; 252; 334 | 267; 412 | 250 |
| | Hadoop's defaults | 289; 253; **60,611** | 292; 710 | 250 |
| | During the return | 61; 181; 163 | 265 and more | 250 |
| | Warm, s | 17.5; 18.6; 22.5 | 98 to 125 | 8 |
| Freeze, A | `--fast-failover` | 267; 266; 414 | 302; 573; 1,349 | 350 |
| | Provider | 280; 256; 522 | 288; 529; 754 | 350 |
| | Hadoop's defaults | 286; 216; 311 | 272; 492; 890 | 350 |
| Handover, B | `--fast-failover` | 82; 253; 123 | | 200 |

| Machine loss | Takeover | Return: slowest call; read p99 of the copy | Provider, both parts | Hadoop's defaults, s | Warm, s |
|---|---|---|---|---|---|
| Target | 650 | | 400 | | 25 |
| Before | 1,579; 1,077 | Up to 24,522 | 737; 455 | 40; 28 | 98 to 125 |
| A, with its disk | 796 | **11,465**; 3,031 | 10,946 | 28 | 60 |
| | 509 | **31,004**; 9,765 | 29,285 | 41 | 58 |
| | 551 | **35,915**; 11,272 | 33,374 | 48 | 72 |
| The same† | 864 | 3,638; 324 | 2,410 | 29 | 73 |
| | 774 | **74,812**; 29,360 | 77,455 | 75 | 144 |
| A, empty disk | 565 | **52,834**; 13,894 | 50,405 | 60 | 121 |
| B, empty disk† | 813 | **153,821**; 23,200 | 169,854 | 191 | 290 |
| B, with its disk, over 500 Mbit/s | 447 | 467; 12 | 410 | 29 | 132 |
| B, with its disk, load 0.1† | 727 | 416; 20 | 383 | 28 | 60 |
| B, empty disk, load 0.1† | 671 | 3,316; 34 | 3,128 | 27 | 134 |

| Zone loss, B | Until the return | During the return | Provider, both parts | Hadoop's defaults, s | Lost targets, s | Warm, s |
|---|---|---|---|---|---|---|
| Target | 650 | | 400 | | 10 | 25 |
| Before | 1,400; 1,500 | | | | 30 | 122; 176 |
| Load 0.2 | 499 | **106,720** | 115,636 | 196 | 7.1 | 134 |
| Load 0.2 | 938 | 1,460 | 1,185 | 111 | 7.1 | 76 |
| Load 0.1† | 470 | 423 | 397 | 110 | 7.0 | 84 |

No block was unreadable and no close failed. The journal server voted again 5 to 10 s after its start. The call of 938 ms came 55 s after the fault.

| `overload-kill`, A† | Runs | Target |
|---|---|---|
| Saturation, operations/s | 71,500; 54,500; 68,000 | |
| Served at four times that | 79.5%; 73%; 70% | 80% |
| Light users: stall at the kill, ms | 583; 522; 394 | |
| Their p99, ms | 110; 146; 1,507 | 10 |
| Recovery, s | 0.4; 1.1; 0.5 | 2 |

Checkpoint transfers overlapped the last two. The active had 0.3 to 0.5 idle cores, and its tunnel was 79 to 91% busy.

## Where the time goes

Cluster A at load 0.2. The *limit* of a stall is the detection, the measured change of the role (about 25 ms) and three round trips; after a machine loss, it is the client's timeout.
That of a copy is its bytes at 250 MB/s, the rate of a copy at load 0.1. Cores are means of the runs, out of 8: user code / kernel, which is mostly sending and includes the tunnel / waiting for the disk / idle.

| Phase | Limit | Half | 90% | Last | Cores | Why the last were last |
|---|---|---|---|---|---|---|
| Kill: the clients that waited, ms | 35 | 142; 72; 71 | 243; 124; 157 | 338; 429; 434 | New active: 3.2 / 2.4 / 0 / 2.1 | Twice a lost reset, and so a timeout of 400 ms. Once 100 ms to connect and 118 in the backlog. |
| Kill: the return, until nodes are known, s | | 6.3; 6.2; 7.0 | The same | 6.3; 11.1; 21.7 | 5.0 / 1.4 / 0 / 1.1 | Probably nodes that had to report again |
| Kill: until warm, s | 14 to 17 for this CPU time | | | 17.5; 18.6; 22.5 | 4.8 / 1.5 / 0 / 1.1 | More work: 3 s of process start, 4 s for the memory, 1 to 2 s of replay, and 10 to 14 s more of warm-up |
| Freeze: clients, ms | 85 | 87; 151; 69 | 184; 208; 152 | 267; 266; 414 | New active: 1.8 / 2.3 / 0 / 3.5 | Their connection ended after 175 ms; once only by the timeout. |
| Machine loss: clients, ms | 405 | 457; 440; 449 | 486; 468; 503 | 796; 509; 551 | New active: 2.1 / 2.5 / 0 / 3.0 | The full tunnel; once a second failed attempt |
| Its return with a disk: 5.8 GB, s | 23 | All nodes at once | | 60; 58; 72 | Receiver: 5.3 / 1.6 / 0 / 0.9. Source: 2.5 / 2.5 / 0 / 2.8 | The source's tunnel is 92 to 98% busy at 120 MB/s, and the receiver's cores load the checkpoint. |
| With an empty disk: 14.6 GB, s | 58 | All nodes at once | | 121 | Receiver: 0.9 / 1.3 / 0 / 5.7 | It waits for the source's tunnel. |
| B, slow link: 4.9 GB, s | 78 | All nodes at once | | 132 | Receiver: 2.8 / 1.2 / 0 / 3.1 | The link is full. It carried 7.1 GB, with the journal and reports. |
| B, zone: until nodes are known, s | 19 for the index | 84; 44 | 117; 66 | 134; 76 | Receiver, second run: 5.0 / 1.6 / 0 / 1.3 | The zone's own nodes report to the returning server only after its copy. |

The new active accepts 9,000 to 10,600 connections per second, with its tunnel 76 to 99% busy and cores to spare. So up to the 90%, **the clients wait for packets**.

## What stands in the way

**1. A reconnection storm sustains itself.** A client with `--fast-failover` closes its connection after 400 ms, tries the standby, and connects again. On a network that the
calls almost fill, those packets make the next clients time out.

| The first zone loss, at the active | Sent, MB/s | Packets/s | Drops/s | Accepts/s |
|---|---|---|---|---|
| The first 60 s | 15 | 91,000 | 0 | 50 |
| It copies its checkpoint to the third journal server, unpaced, and then its index to the returning server | 100 to 180 | 95,000 to 135,000 | 1,000 to 8,500 | 300 to 3,200 |
| 50 s without a bulk transfer | 23 to 32 | 119,000 to 138,000 | 4 to 2,900 | 1,800 to 3,700 |

It ended only with the load. Transfers of up to 140 MB/s started no storm, and those of 160 to 200 MB/s mostly did. `CopyPacer` sees nothing, because the
calls wait in the network and not in the server. With half the load, or a link that limited the copy to 60 MB/s, there was none. So the
network needs slack: **half of the load that it can carry** was enough. A return to an empty disk still cost 3.3 s at load 0.1, while the active sent it a checkpoint at 390 MB/s and it wrote its own.

**2. False handovers.** Their outages lasted 19 to 85 ms. Ten had the cause `CLIENTS` and two `STORAGE_NODES`.

| When | Count |
|---|---|
| 10,000 clients connected within 3 s | 3, in 8 starts of the driver |
| The returning server became ready during or just after a storm | 5 |
| The load resumed a minute after a storm | 1 |
| The driver read back 150,000 files after an overload | 3, in 3 runs |

A client whose call has timed out twice is forwarded for at least 24 s. The standby takes all such clients for unable to reach the active, as long as any one has
returned in the last 5 s. It cannot tell a burst of loss from a partition. Counting only a client's second return would, at the price of about 2 s in `gray-failure-clients`;
so might ignoring the cause while the active itself receives many retries. We built neither, because we could not have measured it on these machines in time.

**3. Lost resets.** A killed server resets 14,000 connections at once, and [a reset is not retransmitted](reconnection.md). In the third kill, its network queue dropped 3,495 packets.
A client that was waiting for a reply then needs its timeout: 400 ms, or Hadoop's ping interval of 60 s. The slowest calls match both; we did not trace them. An orderly close would be retransmitted, but takes twice as long in every kill.

**4. The machine timeout** of 340 ms leaves the provider 60 ms for its target, and a client with Hadoop's defaults waits for TCP's next retransmission after the machine's return.
Neither the default client files nor a service address was measured.

## A throttle that did not help

We expected that a transfer which backs off when clients retry would prevent the storm. [The patch](../experiments/transfer-throttle/README.md) lowers all of a server's
bulk transfers to 32 MB/s within 250 ms once 1% of its calls are retries, and then returns to 60% of the highest rate.

| Return at load 0.2 | Without: slowest call; warm, s | With |
|---|---|---|
| With its disk | 11; 60, 31; 58 and 36; 72 | 3.6; 73 and **75; 144** |
| Empty disk, on different clusters | 53; 121 | **154; 290** |

In one run it ended each of three bursts of timeouts. In the other two the storm was already feeding itself, and the throttle only made it last longer. We rejected it.
The remedy has to be in the feedback: a client that does not reconnect for a slow active, or a transfer that approaches the link's rate from below.

## Mistakes of the method

- A freeze and a kill came while the driver was not waiting for them, so they have no figures. The freeze followed the third kill, whose 60 s call was already waiting.
- Another zone loss at load 0.2 has no result, because we moved the role after the driver had looked for the active. The patch now does that just before the fault. That run had no wrong answer, failed call or storm, but its storage nodes returned late.
- Status showed three missing blocks at the end. They were in open files of a driver that we had terminated while it wrote them.
