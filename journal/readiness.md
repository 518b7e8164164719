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

## Load as a cause

With 16 busy loops on eight cores, a report storm made the active hand over: it reached 23 nodes, and the standby 37. A node sends no
heartbeat while it waits for the reply to its report, and the report workers have a low priority. Such a node now counts as reachable.

## Delays

A storage cut took 4.1 s after an unrelated handover a minute earlier, because every handover doubled the delay for 10 minutes. The
backoff exists for causes that follow the role, so it now ends after 10 s as a healthy active. With 100 nodes, the first handover still
took 3.0 s; with a delay of 0.4 s instead of 1 s and 400 nodes, the slowest calls took 2.3, 2.6 and 2.6 s. The last call above 100 ms
ended after 3.1, 2.9 and 3.2 s, on a saturated machine, and after 2.2 to 2.5 s in six runs at load 0.02.

A standby with a slow network is not ready. The first version excepted it while its peers lacked storage nodes, so that they could hand
over, and one paused node of four then made it ready. Now it stays unready, and automatic handovers accept it. They fail if two of
its round trips exceed the lease timeout.

## What is not compared

Latency and queue lengths follow the role, so they are no reason. Neither are clients that reach only the standby while
others reach the active: from the standby they look like clients that time out on an overloaded active, any user could fake
them, and a handover could strand the others instead.
