# Moving clients in a planned handover

## Problem

Every handover at full size stalled clients with Hadoop's default backoff for 4 s, while the others waited 0.1 s.

The cause was [preconnecting](reconnection.md#connecting-before-a-planned-handover). The active refused a call, the standby refused
its retry, and the client slept for 0.5 to 1.5 s. It returned after the handover, was refused again, and slept for 1 to 3 s. On one
8-core machine, these clients stalled for 3,965 and 4,276 ms with it, and for 407 and 411 ms without. (An unrelated defect in that build
made some calls take 400 ms.)

## Options

| Option | Steps |
|---|---|
| Direct (chosen) | The active drains and releases its lease. Each client reconnects with its next call. |
| Move | For 2.5 s, the active refuses one call of each connection. The successor forwards all calls of these clients until it takes over. |
| Visit | The same, but the successor forwards only that call and refuses the next, so the client returns with two connections. |

In the last two no call is refused twice, so no client sleeps. They are in `experiments/handover-connections`.

## Measurements

Each 8-core virtual machine ran everything. A cell has the `stallMs` of a cluster's first and second handover; the options alternated.

```sh
qjfs bench handover handover --scale 0.002 --load 0.1 --connections 10000
```

| Machine | Direct | Move | Visit |
|---|---|---|---|
| A | 143, 80; 185, 39; 280, 118 | 628, 259; 469, 916; 1,119, 403 | 144, 235; 441, 329; 198, 300 |
| B, after 25 s of load | 64, 35; 141, 34 | 141, 110; 114, 130 | 101, 82; 155, 104 |
| C, with tokens | 240, 48 | 56, 71 | 1,184, 819 |

We expected the gradual designs to win, but without tokens their medians were higher on both machines. Their slowest calls mostly fell
into the 2.5 s before the handover. A forwarded call costs an HTTPS request and four thread hand-offs in code that is not yet compiled,
and these machines had under three idle cores. We did not profile that, and a channel on the event loops might change the result.

## What remains

**The target of 25 ms is missed.** At load 0.04, first handovers took 60 and 88 ms, and second ones 22 and 46 ms, of which the
takeover was 7 to 15. The first is slower in every pair. A trace of a first takeover showed deoptimizations in the new active, whose
warm-up then had no ACL, and in the driver's stock clients.

The direct design needs a network that carries the burst of handshakes. Between virtual machines whose tunnels were near their packet
limit (load 0.4, median call 16 ms), it stalled calls for 2.7 and 4.2 s. The gradual designs were not run there.

## Token handshakes

`Sasl.createSaslServer` scans all security providers on each call. With the factory kept, the JDK's part of a handshake takes 11 µs
instead of 39 once compiled, and 67 instead of 122 in the first 2,000 (one run each). In a profile of a handover, the server's SASL workers
then used 0.28 s in all. Two machines ran `handover handover failover-kill failover-freeze` at load 0.04:

| Authentication | Handovers | Kill | Freeze |
|---|---|---|---|
| Simple | 88, 46; 60, 22 | 179; 180 | 415; 406 |
| Tokens | 89, 68; 166, 121 | 254; 310 | 399; 521 |

So tokens added up to 130 ms. At load 0.1, where a slower machine was saturated, they added 50 to 800 ms.

### Cold code

`experiments/rpc-transport/TokenBenchmark.java` opens 10,000 connections at once, to a server on three cores from a client on five others. Server processes alternated.

| Variant | First burst with tokens, ms | Last burst |
|---|---|---|
| Workers | 1,594; 1,440; 1,251 | 522; 596; 1,118 |
| Valid tokens on the event loop (`inline-token-handshake.patch`) | 1,158; 1,456; 1,616 | 536; 479; 1,324 |
| Workers, after three bursts without tokens | 1,522; 1,336; 1,619 | 935; 788; 837 |
| The same after `TokenWarmUp` (chosen) | 536; 590; 523 | 535; 477; 426 |

We guessed wrong that the four hand-offs between threads matter. A standby sees too few handshakes to compile them. The warm-up now ends with 20,000,
which lowers the server's CPU time in that first burst from 3.8 to 4.6 s to 1.3 to 1.5 s. A warm burst without tokens takes 0.5 s.
It covers neither Kerberos tickets nor the ciphers of `privacy`.
