# Resetting a paused server's connections

## Problem

The kernel keeps a stopped process's connections open and accepts new ones. Clients with Hadoop's default timeouts,
and the Go client, waited for the whole pause, also at a paused standby.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The [address space holders](kill-detection.md) wait on a timer and shut the sockets down | A call sequence has no branches, so it cannot tell sockets apart, and it needs 6.6 KB per descriptor. A timer also expires in a pause of the machine. |
| A second JVM with `pidfd_getfd` | Needs permission to trace its parent, which Yama and container profiles can deny |
| `SOCK_DESTROY` or a packet filter | Needs `CAP_NET_ADMIN` |
| A second JVM that holds a duplicate of every socket | Two messages per connection, and a close waits for that JVM |
| Killing the server | Loses the warm standby |
| A second JVM that obtains duplicates during the pause, from a child that shares the descriptor table (chosen) | |

The child repeats `recv`, `sendmsg` and `send`; the request is the `SCM_RIGHTS` control message itself. The monitor
checks each duplicate's ports and connects it to `AF_UNSPEC`, which sends a reset or stops a listener. No descriptor of the
server is closed, so a reused number is harmless. A listener whose `accept` fails listens again, so the two
processes need no protocol for the resumption.

On x86-64, glibc overwrites a context's return address when it moves to the successor, so the loop restores its stacks
with `memcpy`.

## When to reset

State `T` in `/proc` is certain, so 50 ms of it suffice. That value is a choice, not a measured optimum. Without state `T`, the
monitor waits until the lease has expired. Two threads send heartbeats, one of them the journal client's, so steal time on
one virtual CPU does not reset a server that still renews its lease. A JVM in which only some threads hang is therefore not reset.

## Changes to the holders

A sequence cannot check the result of `poll`, so a holder now kills the server and waits again before it closes anything. Its
parent death signal is SIGCONT, because a stopped holder would keep a dead server's ports. Nothing starts on an architecture whose
`ucontext_t` is unknown. Only x86-64 was tested.

## Measurements

One 4-core virtual machine ran everything. Runs alternated; times are in ms.

```sh
qjfs bench failover-freeze failover-kill --scenario-seconds failover-freeze=10,failover-kill=3 --scale 0.0002 \
  --storage-nodes 12 --load 0.005 --connections 200 --set resources.watchdog=W
```

| | On | Off |
|---|---|---|
| Freeze: detection | 61, 51, 61 | 394, 395, 395 |
| Freeze: stall with default timeouts | 1,292; 655; 565 | 10,417; 10,476; 10,538 |
| Freeze: stall with `--fast-failover` | 1,149; 490; 543 | 1,077; 1,188; 1,402 |
| Freeze: stall with the provider | 1,200; 491; 580 | 525, 530, 623 |
| Kill: detection | 0, 0, 0 | 121, 142, 132 |
| Kill: stall | 941, 166, 250 | 509, 488, 665 |

By mistake, the first run with the watchdog shared the machine with another benchmark. This namespace is too small for the standby
warm-up, and **these runs miss the target of 300 ms**. The provider gained nothing.

At scale 0.0003, which is large enough for the warm-up, four freezes of 5 s in one cluster stalled default clients for 686, 293, 209
and 314 ms. So we guessed wrong that the missing warm-up explains the slow first failover. Its cause was not found.

A pass took 32 to 37 ms for 407 sockets and 56 ms for 1,232. 10,000 connections were not measured. Scale 0.001 at load 0.03
overloaded the machine: a freeze of 40 s stalled default clients for 1,211 ms, while the driver itself was up to 684 ms late.

## 10,000 connections

In the setup of the [holders' measurement](kill-detection.md#closing-in-parallel), the last of 10,000 connections was reset 161, 128, 134,
203 and 149 ms after SIGSTOP. The monitor now grows its descriptor table at its start, which gave 122, 132, 115, 148 and 116 ms.
Three quarters of a pass's CPU time is the kernel's `tcp_disconnect`.

With the site's load at 0.1 on the same eight cores, freezes stalled calls for 330, 346 and 288 ms, and those with default timeouts for
273, 286 and 151. There the pass competes with the reconnections that it causes.

## The Go client

We expected it to fail over at the reset. It repeats a call only after a failed write or a `StandbyException` with the call's ID, so a call in flight
failed. It also excludes a server for 5 s after a refusal, and a standby did not hold its retries, which carry no retry count. A client that arrived
just before the takeover therefore had no server left.

| Its call | Decision |
|---|---|
| Unread, in a socket or an accept queue | The monitor removes it and answers. The client has one outstanding call, so no other reply is half sent. |
| A read that the server has taken | The server stores the call ID in a socket option, where the monitor finds it. Shared memory would need its own lifetime for each descriptor. |
| A change that the server has taken | **It still fails.** Its edit may commit, and `StandbyException` promises that it cannot. |
| Under SASL integrity or privacy | It still fails, because the monitor has no keys. |
| At a killed server | It still fails, because the holders cannot parse. |

Answering a taken change would be safe for this client, which keeps its call ID. But the server recognizes it only by the letters and digits of its client ID.
A similar client that numbers its retries anew, as two others do, would have the change applied twice. We chose not to rest exactly-once on that guess.

`experiments/client-stall/go_clients.go` ran 20 clients of each kind with version 2.3.0, on an otherwise idle cluster on 8 cores. The table has the failed calls of three
pauses. The slowest call took 50 to 139 ms.

| Clients | Before | After |
|---|---|---|
| Reads without a break | 948,540; 20; 20 | 0; 0; 0 |
| A read every 50 ms | 11; 16; 18 | 0; 0; 0 |
| Changes without a break | 870,509; 20; 20 | 20; 19; 19 |
| A change every 50 ms | 57; 16; 18 | 2; 1; 1 |
| One loop of `hdfs ls` | 1; 1; 1 | 1; 0; 1 |

The large counts are clients without a server. The command still fails if it tries the standby first, and is refused just before the monitor acts.
