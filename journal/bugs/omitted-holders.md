# A restarted server answered without one holder

**Trigger.** In one `double-failure` run at scale 1, 255 `getBlockLocations` replies were wrong. The one that could be read lacked one of three holders.
The digests were equal. A second run, and every `failover-kill`, had none.

**Cause.** A restart drops the locations of each node that has registered or sent a full report since the restart point, and a copy those of each node that
is late or reporting. From 60 s after a start, a server asks 8 nodes every 9 s for a report, to verify its copied locations. The failing run's server had
run for 90 s when it was killed, and the servers of the earlier kills for under a minute or since a checkpoint load. That is 0.2% of 4,000 nodes.
Readiness tolerates 1%, and the test for "all initial reports" 10% of the replicas. So the server was ready, took over, and treated two of three locations as complete.

Periodic reports have the same effect: 4,000 nodes that report every 6 hours invalidate about one node per restart point.

The cause was derived from the run's timeline, and is reproduced in `IndexCopyModelTest` and `IndexCopyTest`. The run's logs do not name the dropped nodes.

| Option | Assessment |
|---|---|
| Keep such locations as unverified | Not built. The rows do not tell which parity a report has omitted, so known losses would return. A node in its first report would still be missing. |
| No tolerance in readiness | Not built. One node that cannot reach the standby would make it unready for ever, and an unready server takes over too. |
| Wait for all initial reports again | Not built. The next restart point would claim to lack most locations, and a second restart would copy a peer. |
| **Remember the dropped nodes** | Chosen (`OmittedNodes`). |

**Fix.** The header of a copy or restart point marks the omitted nodes that were not stale, and those that its writer still awaited itself. Until each has reported,
the server is not ready, and a read waits if its block has too few locations. It still claims like a ready server, because over 99% of reads do not wait. The timeouts are those of a cold start:
3 heartbeat intervals without progress for a node that has not registered, and 20 for one that has.

A stored image was not affected. Its server waits for every node's report before it is ready, and until then [answers with two locations](../../docs/internals/stored-image.md#stored-locations) on purpose.

**Wrong guess:** that the deferred recount lost entries, because the successor had not finished it.
