# Forwarding by standbys

## Problem

Clients that were cut from the active, and still reached a standby, stalled for the whole 70 s of a partition. A handover is no
remedy, because it could strand the other clients ([readiness](readiness.md#what-is-not-compared)).

## Which calls

| Rule | Assessment |
|---|---|
| Every call | Not built. Half of all clients start at a standby and would stay there. |
| Every retried call | Not built. It would save one timeout, but a failover or a slow call would move clients to the slower path. |
| The clients of calls that return after a rejection, within one epoch | Chosen. The key is the user and client ID, because the client may return on another connection. |

A fixed period before the client is sent back suits no set of timeouts: each attempt costs a stock client 20 s or more. The period
is therefore 60 times the measured absence.

An overloaded active also makes calls return, and all clients would have ended on the standby. The active therefore remembers the
retries that reach it directly, and tells the standby, which sends that client back. The price: where connections open but replies are
lost, every call takes two timeouts.

## Channel

| Option | Assessment |
|---|---|
| A new or derived port | Not built. Existing firewalls would block it. |
| TLS on the client port | Not built. That port may be the one that is cut. |
| The admin port | Chosen. It has mutual TLS with roles, and release 0.2.0 answers 404. The JDK's server limits a request to 30 s, so calls travel as one request per batch, and replies as one endless response. |

## A deposed active

Only a call that a server reads in the standby role is forwarded. Calls can also wait in socket buffers during a pause, even two
attempts of one call, which would look like a return. A standby therefore records no rejection until it has seen one lease holder in
ten status updates. Updates, unlike a clock, do not advance during a pause.

## 5,000 clients at once

With half of 10,000 clients cut off, some calls took 4.4 s. Two rejected calls with one cache index evicted each other at every return.
With sets of eight entries, the slowest calls took 1.6, 1.5 and 1.7 s, and 2.3, 2.2 and 2.4 s with the provider. No call failed.

`normalServiceMs` is still the whole fault, because each new client that is cut off needs two timeouts. Clients with Hadoop's default timeouts
waited until the fault ended.

## Not done

The throughput of the forwarded path was not measured. It [lost as a way to hand over](planned-handover.md).
