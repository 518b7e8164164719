# Claims, addresses and pacing of DataNodes

Trials with Apache DataNodes found what the simulated ones had hidden. Each heading is one of them.

## A new service thread ignores the active

A DataNode accepts a claim from a new thread only with a higher txid, and ours was constant within an epoch.

| Option | Result |
|---|---|
| Answer ACTIVE in the handshake | The node would not compare txids, which ends fencing. |
| Count heartbeats in the low bits | After a rollback an epoch has 53 bits, which leaves 1,000 values: 50 minutes. |
| Count registrations | The old thread's last heartbeat can use up the new value. |
| Count registrations and changes of the connection, per node (chosen) | 1,000 per epoch after a rollback, otherwise 2^32. |

Release 0.3.0 numbers the epochs after a rollback without gaps. The wider numbers start at feature level 1, because a 0.3.0 server that
took over afterwards would be ignored.

## A new address

The UUID was bound to its address until the node was stale, so that no other host could take it. Accepting at once, as HDFS does, gives that
up. A closed connection, or four missed heartbeats without a lifeline, shows nearly as well that the process has ended.

## Lifelines

HDFS treats one like a heartbeat. Here a node that sends only lifelines stays stale: its reports are blocked too, so it must not count as a
survivor, and a recovery must not wait for it. The lifeline only prevents the re-replication of its blocks.

## Pacing

- **Recoveries.** A longer timeout would delay every recovery with a failed command. The timeout now counts from the node's last earlier
  result. That alone would close blocks without the slowest holder, so a recovery also waits for a holder that makes progress.
- **Deletions.** A window of unacknowledged commands oscillates, because acknowledgements arrive two heartbeats late, and shrinks for
  good, because a missing replica is never acknowledged. A rate with the floor of HDFS has neither problem.
- **Copies.** A heartbeat tells how many transfers run, but not which. A busy source gets time in proportion to the block.

## Counts after a loss

> **Superseded** by [parallel-scan.md](parallel-scan.md).

The repair scan decodes and locks each unhealthy block, at 64 times the cost of a healthy row. A second pass that only sums replica codes
costs the same for both. It cannot prove a zero, which therefore still comes from the repair scan.
