# Replica placement

## Problem

Trials with Apache DataNodes showed five defects. With four of five nodes stale, files of replication 3 got one replica. Among 1,000
full and 20 new nodes, one node was in 998 of 1,000 pipelines. Writers failed on nodes with room for one block, and on nodes within
the DataNode's reserve of 1 GiB. Reads ignored racks.

## Selection

| Option | Result |
|---|---|
| Eight probes, then the next usable node (before) | The node after a run of full ones gets that run's share. 39 to 45 µs with 9,000 of 10,000 nodes full. |
| Eight probes, then reservoir sampling | Uniform, but it examines every node whenever most are unusable. Kept as the fallback within a pool. |
| Update a set of usable nodes at each heartbeat | Needs a lock or a copy for 3,300 heartbeats per second, for each block size. Not built. |
| Immutable pools in rack order, rebuilt every 250 ms | Chosen. A rack, a zone and the rest are ranges of one array. |

A pool exists for each size class and worst suitability that is in use. Each drawn node is checked against its current state, and
a pipeline that stays short causes one exact pass. So an old pool costs only uniformity, and that pass occurs only when fewer nodes than the
replication can take the block.

`PlacementBenchmark`, old and new alternately, in thread CPU time on four cores of a machine with a load average of 40 to 80. The noise
exceeds the difference without full nodes.

| Nodes, full nodes | Call | Before, ns | After, ns |
|---|---|---|---|
| 4,000, 0 | `chooseTargets`, first version | 273; 201; 253 | 478; 248; 554 |
| 4,000, 0 | `chooseTargets` | 827; 478; 253; 295 | 647; 340; 289; 189 |
| 10,000, 9,000 | `chooseTargets`, first version | 39,044; 44,510; 45,214 | 287; 425; 285 |
| 4,000, 0 | `writeLocatedBlock` | 116; 108; 137; 266; 228; 185; 172 | 176; 133; 148; 174; 158; 129; 137 |

The first version read each target's domain several times, and kept its scheduled bytes in an `AtomicLong`. Not measured: `addBlock` at full size,
and several threads.

Against release 0.3.0, with 4,000 nodes, three alternating runs on a busy machine: `chooseTargets` took 269, 253 and 294 ns instead of 316, 494 and 377. Locating
a complete block, which now sorts by distance, took 220, 266 and 231 ns instead of 183, 159 and 138.

## Space

Both scheduled space and the reserve are preferences, because each is an estimate.

- A small file is scheduled as a whole block until two heartbeats have passed. As a hard limit, that would refuse writes on nodes with
  50 GB free from about 65 blocks per second. Such nodes therefore rank above stale ones.
- A DataNode may be configured without a reserve, and does not report it. A setting would have to match every node. Instead, nodes within the
  default reserve only complete a pipeline, and a writer's last attempt uses none of them.

## Zones

The roster already journaled each node's location, so the topology needed no new record. Until the roster exists, zones are ignored,
because a server of 0.3.0 may take over. A replica whose location is not yet journaled is neither deleted as excess nor a survivor of that.

The protected replicas of [replica-deletion.md](replica-deletion.md) become the r - 1 highest ranks, and the next one that gives a
second zone, or else a second rack. A server that sees holders of only one zone applies the rack rule. It cannot delete a protected
replica: that replica is either the highest in its zone, or has fewer than r - 1 higher ones there, or all holders share the zone.

Nodes without a zone count as one among a block's holders, but not toward the cluster's zones. Otherwise one unlisted node would receive a replica of every block.

## A loss that the new random sequence exposed

Seed 47 of `operatorMayStopEveryDrainedNode` lost a block. Two actives sent the same deletion, the block was copied back to that node,
a third active had no history, and a decommissioning completed on that copy while the second command was queued. The cause was
independent of placement, although seeds 0 to 999 had passed before.

| Option | Assessment |
|---|---|
| Never copy to such a node for an hour | A cluster of three nodes would stay under-replicated, and a failover forgets the hour. |
| Distrust every replica for an hour after a takeover | Each failover would delay every decommissioning. |
| Journal a repeated command before it is sent | Chosen. The record lasts for an hour, which a takeover restarts. |

The copy can still be deleted and made again, but nothing relies on it.

## A second loss, in seeds 150 to 749

Seed 341 of the same test declared an absent node decommissioned although it had a block's only replica. A restarted server had replayed
the block's pipeline, whose targets had long deleted their replicas, and those entries counted toward the replication until they expired.
Requiring reports for every block would never complete under write load. A block now prevents the completion if it depends on unreported
targets in two consecutive passes.

Before that fix, the nine other configurations of `ReplicaSafetyTest`, among them the two with zones, passed these 600 seeds. They took 19 minutes of CPU
time, so the 500,000 seeds that a change of the deletion rule calls for would take about 260 hours of it. **They were not run.** Two losses within 750
seeds suggest that the decommissioning model holds more.

## Short runs with random rates, and a third loss

A run of the fixed configurations costs 0.11 to 0.30 s, and its profile is flat: no method has more than 4%. Another 9,000 of them found nothing.
They all have the same rates, and never combine zones with an operator. `neverDeletesRequiredReplicaAtRandomRates` draws the features and the
rates of faults, failovers, changes and rules per seed. It takes about 2,000 steps instead of 20,000, checks no convergence, and costs 25 ms.

Nine of its first 12,000 seeds failed. A node's report of a new block was late by more than the stale timeout, so the scan dropped its entry as a
target. The node was live and had sent a full report earlier, so it counted as drained, in some seeds with the block's only replica.

| Option | Assessment |
|---|---|
| Never drop the entry of an out-of-service node | The rule can arrive after the entry has gone. |
| Revoke the node's verification | A restarted server drops replayed targets on every node, and excess deletions would then ask all of them for another report. |
| A flag that only a later full report clears, and only a drain reads | Chosen |

With the fix, 135,000 such seeds passed. The rest of the 500,000 did not fit the shared machine.

Wrong guess: ten further seeds seemed to show a deletion that lost the second zone. The model's operator had journaled the active's random
topology, which the checker did not follow. Reading the code for them did show that a decommissioning ignored the spread, unlike HDFS. It now waits
while the leaving node alone gives a block its second zone or rack. `DecommissioningTest` has both cases.

## Seeds

The short runs of `ReplicaSafetyTest` passed 135,000 seeds after the last fix, 105,000 more before block groups were added, and 148,000 with them. The aim of
500,000 on one commit is not reached: at idle priority on a busy machine, a thread ran 12 seeds per second.
