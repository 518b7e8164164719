# Clients that back off between standbys

**Problem.** With five namespace servers, clients with Hadoop's defaults [waited 8 to 10 s](scaling-out.md#2-takeover) after a kill. A call's first failover is immediate, and the next ones sleep for about 1, 2 and 4 s.

**Decision.** With three or more servers, a standby forwards a retried call that it would have rejected. It still rejects first attempts, so the client moves one server with each call and never sleeps.
These calls do not count toward a handover, and each client has one second of them per standby and epoch, which bounds the [feedback](overload-feedback.md) in an overload.

| When | Result |
|---|---|
| From the first status that names the successor, holding the call for up to 250 ms | Built and withdrawn. Each client thread of each standby opens a channel with two TLS handshakes, just when the successor is busiest. On three contended cores that took 0.4 to 1.7 s, and clients with `--fast-failover` waited 0.8 to 2.9 s for takeovers of 0.1 to 0.2 s. |
| At any time in an epoch, once a minute | Built and withdrawn. A client that is cut from the active is recognized by a rejected call that returns. It then needed a third timeout, which `ReadinessScenarioTest` found. |
| **From 0.3 s to 5 s** | A client with a short backoff has found the active before. One with Hadoop's sleeps once, for 0.5 to 1.5 s. |

**The gain was measured only on three contended cores,** where calls took 0.3 to 0.8 s without a fault. Five servers had three kills, before the limit of 5 s was added. The slowest calls of eight clients with
Hadoop's defaults took 0.5 to 6.6 s, with a median of 1.5 s; those of eight with `--fast-failover` took 0.5 to 3.0 s. The three calls above 6 s are unexplained, and the old code did not run on those cores.

**What remains.** That one sleep. A client that has not reached the active after the 5 s backs off as with HDFS, and so does one whose list has further dead servers.
