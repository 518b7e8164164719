# Readiness, and handover to a server that can serve

## Problem

Release 0.2.0 had three rules for "ready to take over", which disagreed during the warm-up, and all were absolute:

- A standby was ready with up to 100,000 unapplied edits, a number chosen for compiled replay code. A restarted server with
  33,000 edits and no checkpoint was ready at txid 0, and the rolling restart stalled clients for 5 to 9 s.
- It was ready once it had *stopped waiting* for block reports, which happens after 9 s even if no storage node has reached it.
  Its takeover then failed every write, and it kept the role when the other server came back.

The tests missed both because they ended every fault before they checked readiness, and because the simulation did not run
the readiness code. It now runs `FailoverMonitor`.

## Where servers compare themselves

| Option | Assessment |
|---|---|
| Poll the other server's status over the admin port | Not built. No protocol change, but it blocks, the simulation does not run it, and it fails when only the servers are cut from each other. |
| Fields in `Probe` and `Status` | Not built. The journal would know about storage nodes, and two messages would need a version each. |
| A separate message pair with opaque values | Chosen. A 0.2.0 namespace server never sends it, so it never receives the answer. The answer echoes the send time, which gives the round trip without state. |

## Lag

An edit count cannot express how long a takeover takes, because cold and compiled replay differ by more than ten times.
The lag is now a time: the age of the newest commit txid that the server has both learned and applied. A server that has
never reached such a txid has no lag value and is not ready. It becomes ready at 200 ms and stays ready up to 1 s. Answers
older than 1 s do not count, so a server that wakes from a pause is not ready on the strength of its socket buffers.

## Storage nodes

"Live" and "stale" take 10 minutes and 30 s. A node now also has a predicted next heartbeat, and is unreachable 1 s after it.

The first plan handed over after 1 s in which the active reached a fifth fewer nodes than a standby. Working through three
DataNodes showed the flaw: a node sends heartbeats to each server in a different phase, so when it simply dies, one server
notices up to 3 s before the other, and many deaths would have caused a failover. A small difference must therefore last one
heartbeat interval longer. From 32 nodes on, random phases do not produce such a difference.

Publishing the keys of recently heard nodes would prove that a node is alive and cut off, also in a small cluster. It was not
built: it saves 3 s there, and `close()` retries for 33 s.

The same phases make a standby unready for a moment when a node starts or stops, so a planned failover waits up to 5 s for
readiness before it refuses.

## What is not compared

Latency and queue lengths follow the role, so they are no reason. Neither are clients that reach only the standby while
others reach the active: from the standby they look like clients that time out on an overloaded active, any user could fake
them, and a handover could strand the others instead.
