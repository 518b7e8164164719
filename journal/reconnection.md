# Moving 10,000 connections after a kill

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

## What remains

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
