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

## The Go client

We expected it to fail over at the reset. It repeats a call only after a failed write or a `StandbyException`, so a call in flight
returned "connection reset by peer" after 68 to 103 ms. Later calls pass the paused server. The monitor cannot send
`StandbyException` instead: it knows neither the state of the stream nor the SASL keys.
