# Service addresses

## Problem

A client with Hadoop's default timeouts waited 28 to 40 s for a lost machine, until that machine had rebooted and answered a
retransmission with a reset. If it stays away, the wait is 2 minutes. Only a packet from its address ends that earlier.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Which address moves | One for the whole service. After a kill or a handover, the client's second attempt would go to the same address, and Hadoop sleeps 0.5 to 1.5 s before the third. The machine's own address would take its other services along. | One for each server. Nothing changes unless a machine is silent, and a lost standby is covered too. |
| Who moves it | The server, whose JVM would need `CAP_NET_ADMIN` | An agent beside it, which asks `/ready` for the role |
| When | At any silence of an agent, which could send the active's clients to a standby | Only the active's agent takes an address. The active serves on it, so a wrong decision costs one reconnection. |
| How an agent that dies gives it back | | The address has a lifetime of 5 s in the kernel. |
| How a client learns of it | The announcement alone frees only clients that retransmit. One whose request was acknowledged sends nothing until its ping after 60 s. A forged reset needs the sequence number. | An empty segment outside the window. The client acknowledges it, and the new owner's kernel answers with a valid reset. |
| How the successor knows the connections | A periodic list alone misses the newest, whose first requests are the ones that Linux acknowledges at once. Forwarding only the server's bare acknowledgements misses a call that another call's reply has acknowledged. | Each SYN at once, from a raw socket with a filter, and the list of `ss` every 2 s |

`ServiceAddressTest` has a client that sends nothing, so it passes only through the empty segments.

## Measurements

`testing/qjfs-bench/namespaces DIR with-service-addresses 0.0002 machine-loss --seconds 3 --load 0.02 --connections 2000`, three times in one
cluster, on 11 cores of a busy machine. The processes stop, and their link goes down a little later. Slowest calls in ms; none failed.

| Hadoop's default timeouts | `--fast-failover` | Provider |
|---|---|---|
| 408, 366, 378 | 419, 416, 402 | 380, 326, 229 |

Without service addresses, in a local cluster, the first kind waited 3.6 s and 60 s in two runs: until a retransmission or a ping
reached the rebooted machine. A kill stalled it for 140 ms, so the addresses cost nothing there. No physical switch was involved, and 10,000 connections were not tried.
