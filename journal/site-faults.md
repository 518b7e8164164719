# Lost machines, zones and storage nodes at full size

Single runs at scale 1 on 32 cores that ran everything. No finished scenario had a wrong answer, a failed call or a false failover. `container-kill` ran on the aged site. The others ran in one cluster with
`--site zoned --authentication token`, without aging the checkpoint, so they include a SASL handshake for each reconnection.

## Takeovers

| Scenario | Detection, ms | Slowest call, ms | Its largest parts | Target |
|---|---|---|---|---|
| `handover`, first and second | 0 | 259; 124 | Backlog 225; handshake 38 and backlog 36 | 150 |
| `failover-freeze` for 2 s | 51 | **1,171** | Failed attempts 567, backlog 559 | 300 |
| `zone-loss` for 15 s | 347 | 663 | The client's timeout 423, backlog 153 | 600 |
| `container-kill`, without tokens, with a machine timeout of 180 ms | 182 | 464; the provider 230 | Closing 369, backlog 78 | 500; 250 |

**Tokens.** A handshake takes 14 to 44 ms of a waiting client's time, and 115 ms in the freeze. The first handover had 6 idle cores and 9 of the successor's threads waiting for a CPU, as in a [report storm](report-storm.md).

**The freeze is unexplained.** The watchdog reset 14,209 connections in 101 ms, and in the first 0.6 s no finished call took over 295 ms. The slowest was due 0.53 s after the fault, 10 cores were idle,
and clients timed out on the successor. ZGC used 1.2 cores there, and the host took ten times as much CPU time as in the scenarios before. Safepoints were not logged. Without tokens, an earlier run took 222 ms.

Two small changes preceded these runs, and their gain was not measured: the watchdog resets the highest descriptors, the clients', first; and a `complete` applies a report that the standby had deferred, instead of polling for it.
Neither handover's slowest call was a `complete`. The resets take 7 µs each although they run in parallel, so a freeze cannot take much less than 150 ms plus the backlog.

## A lost zone

| | Figure | Target |
|---|---|---|
| Last pipeline with a lost node | 7.0 s | 10 s |
| Unreadable blocks; failed closes | 0; 0 | 0 |
| Read p99 during the loss | 51 ms, including the takeover | 10 ms |
| The zone returns: copy, replay and remaining reports until the server is warm | 69 + 12 + 26 s, 113 s in all | 25 s |
| Read p99 in those phases; slowest call | 71, 234 and 246 ms; 2.6 s, a `complete` | |

The return saturates the machine: 3 to 5 cores were idle, and 20 to 38 threads waited for a CPU. One machine then runs the copy, its source, and the reports of 1,340 nodes to two servers.
After `container-kill`, which also ends the process that retains the memory, the copy alone took 37 s.

## Lost storage nodes

| | Figure | Target |
|---|---|---|
| Last pipeline with a lost node | 7.0 s | 10 s |
| Counts after the last death | 23 s | 60 s |
| Copies in 15 s | 12,270/s, with 95% of the surviving nodes copying | Bound by the nodes |
| The nodes return | Their reports took 120 s, and our time limit then ended the run. | |

**The rate of excess deletions is therefore still unmeasured at this size,** and still bound by the server. [Its table](parallel-scan.md#excess-replicas) allows 7,000 to 11,000 per second by calculation, so removing the copies of an outage takes
one to two times as long as making them. Creating each record just before its node's heartbeat would shorten its life, but each deletion would still cost two journaled records and two visits on the maintenance thread.
The nodes' millions per second need deletions without a record each, and we know no rule for that which [stays safe](replica-exclusions.md) when a replication rises. Nothing was built.
