# Moving 10,000 connections after a kill

> **Superseded in part** by [planned-handover.md](planned-handover.md). Clients no longer connect before a planned handover.

With a few clients a kill stalls calls for about 50 ms; with 10,000 connections it was 900 ms. All
figures are from shared 8-core virtual machines with everything on loopback.

## What the kernel does

| Finding | Measurement | Change |
|---|---|---|
| A dying process releases its sockets one by one, from the highest descriptor down. The journal connections and the listeners were opened first, so they closed last: the lease outlived every client connection, and redirected clients could reconnect to the dead server. | Of 10,000 sockets, the last opened closed after 5 ms and the first after 149–168 ms. | `Transport.closeFirstAtExit` holds a duplicate of those sockets near the descriptor limit. |
| Each doubling of the descriptor table blocks the allocating thread, once a process has several threads. | 17–32 ms per doubling from 256 to 16,384. | The same duplicates grow the table at startup. |
| A reset is cheaper than an orderly close. | 89–116 ms instead of 149–168 ms for the dying process; 51–70 ms instead of 134–178 ms for its peer. | Client sockets have `SO_LINGER` 0, which a deliberate close undoes. A lost reset is not retransmitted, so that client waits for its RPC timeout. |
| One accept queue holds `net.core.somaxconn` connections, 4,096 by default, and a dropped SYN is repeated after a second. | Not measured. | 16 `SO_REUSEPORT` listeners, from the first version on. |

The first three changes together, in two alternating runs of
`bin/qjfs bench failover-kill --scale 0.001 --load 0.1 --connections 10000 --warmup-seconds 12 --seconds 4`:

| | Detection, ms | Stall of all clients, ms | Stall of the stock clients, ms |
|---|---|---|---|
| Before | 164, 184 | 904, 927 | 443, 426 |
| After | 40, 41 | 595, 743 | 507, 533 |

## What remained in the first version

The goal of accepting 10,000 connections within 100 ms was missed on 8 cores.
`experiments/rpc-transport/RpcBenchmark.java connect` needs 870–970 ms in a fresh server and
180–240 ms from the third round on: 160–200 µs against 40–50 µs of server CPU per connection. About
half of the profile is system calls. During the real failover, the JIT compiler threads of the new
active, the simulator and the driver used more CPU than any event loop. These runs had no standby
warm-up.

A wrong guess: a machine with only 16,384 ephemeral ports needed 560–1,100 ms even for warm rounds, so
we gave the driver's clients 254 source addresses. The stall did not improve (550, 741, 758 ms against
541, 605 ms), and the change was dropped. At that load only about 3,000 clients reconnect within the
first second, so it may still help at full load.

## Second round

The site's calls go to random connections, so after a failover 69,000 connections/s are needed at first,
falling with a time constant of 145 ms. With eight threads on each side, a call with its reconnection may
cost 116 µs before a queue forms.

`experiments/failover-trace` records per-thread CPU time, deoptimizations and class loading around a
takeover. In a handover of 740 ms, the new active's compiler used as many cores as its client loops.

| Finding | Change |
|---|---|
| A Netty channel brings a pipeline, promises and several socket option calls per connection, and its failure paths deoptimized the driver 112 times in one kill. | `TcpSocket` registers a bare socket with Netty's event loop. Options are inherited from the listener, a client writes without waiting for `EPOLLOUT`, and a connection usually stays on the loop that accepted it. |
| Every expired group cache entry started a lookup during the takeover. Lookups used half as much CPU time as the client loops. | Refreshes wait for a second, and a standby looks up all file owners in advance. |
| The driver closed its old connections during the failover; stock clients do so 10 s later. | `IdleConnections` |
| The stock clients' failover code was cold. | They take part in `DriverWarmup`. |
| Cold server code; sockets of the killed process | [Warm-up](standby-warm-up.md#second-version); [parallel close](kill-detection.md#closing-in-parallel) |

The 32-core machine was scarce, so these changes were measured only together: scale 0.01, site load, ms.

| | Kill | Freeze | Handover |
|---|---|---|---|
| Before | 492, 573, 672 | 1,293 to 1,654 (scale 1) | 175 to 721 (scale 1) |
| After | 83, 117, 137 | 1,085 | 107, 113, 148, 193 |

The driver then needs about 60 µs per reconnection. Against mock servers on idle cores, the same load per
thread stalls for 3 to 10 ms. The rest is competition for CPUs: in a handover both servers, the driver and the
compilers are busy on one machine. The driver started calls up to 72 ms late, while the server's backlog was
21 to 40 ms.

## Connecting before a planned handover

This was [removed](planned-handover.md) after release 0.2.0.

A stock client keeps an idle connection for 10 s. If the active answers one call with `StandbyException`
and the standby rejects the retry at once, the client returns after 1 to 3 ms with both connections open.
Spread over 1.2 s, this takes the connections, and Kerberos handshakes, out of the handover.

- The price: a handover starts 1.6 s later, and a client with Hadoop's default backoff sleeps for 0.5 to
  1.5 s on its way back. Hence the switch `namespace.handover-preconnect`.
- It is skipped unless every standby answers, because a silent one would cost each client its timeout.
- Clients with delegation tokens gain nothing, because a standby does not verify tokens.
- With a limit of 20,000 descriptors, the driver keeps only 7,000 of its 10,000 second connections.

`takeoverStallMs` of `handover` and, where marked, `failover-term`:

| Machine | With | Without |
|---|---|---|
| 8 shared cores, scale 0.001, load 0.2, alternating | 87, 56, 158 | 99, 186, 144 |
| The same at load 0.12, three in a row on one cluster | 28, 17, 28 (SIGTERM) | 164, 22, 30 (SIGTERM) |
| 32 cores, scale 0.01, site load, single runs | 89 (busy host), 51 (SIGTERM) | 77, then 31 on the same cluster |
| The same with a prototype of CPU placement | 42, 86, 34 (SIGTERM) | |

The gain is small against the spread, and shows only in a cluster's first handover. It stays on because that
is the usual case and because real handshakes cost more than these. **The target of 50 ms is not met
reliably.** In the runs of 51 and 86 ms the slowest call fell into the preconnect phase, not the handover; we
did not find the cause.

On those 32-core builds a kill stalled for 139 (busy host), 97 and 88 ms, and a freeze for 1,078 and 1,081 ms.
The restart of the former active on the same machine then delayed calls by 39 to 132 ms. Its warm-up
reserved CPUs for the scratch servers; it no longer does, but we did not measure the effect.

Not tried: reusing a driver socket after a reset or a refusal. After a kill, each client opens two.

## A stall of 76 s

It was seen once, after a handover while the other server was restarting on an overloaded machine, and was not
reproduced. The code allowed it: a server offered itself as a successor as soon as it had loaded its checkpoint,
before replay and block reports. `FailoverControl` now asks the successor for its state. A server that
receives SIGTERM still hands over to an unready standby if there is no other.
