# The index scan after a large loss

**Problem.** One thread locked and decoded every unhealthy block. When a third of 4,000 nodes died, a pass over 5.5 million blocks took 20 to 30 s,
so over an hour at the site's size (extrapolated). A second scanner gave the counts sooner, but repairs, decommissioning and report leases still waited.

## Options

| Option | Assessment |
|---|---|
| Run the same visits on 12 threads | Not built. 770 million visits of over 2 µs, and the monitors of the repair state would be held by low-priority threads. |
| Keep a list of the unhealthy blocks, as HDFS does | Not built: 6 GB for one loss, and a scan to fill it anyway. |
| Judge rows by their replica codes; decode only what a queue can take | Chosen |

A table gives each replica code a weight. The sum of a row's weights counts its live, responsive, in-service and surviving replicas, and their union
has the flags. Each zone's number is stored with its complement, so the union also shows whether two zones occur.

**A dead node's entries are no longer removed in bulk.** That would write 1.1 billion entries at the loss, and again at the return, as first reports at five
times the cost of repeated ones (calculated). They now go when their block is repaired. A returning node is treated like one that has restarted.

A row cannot show that a replica has a pending or recent deletion. While a node is draining, each pass therefore decodes those blocks first.

## Measurements

`ScanBenchmark BLOCKS 4000 AGED`, in CPU time of one thread, on a machine whose other cores were all busy. One run each.

| Version | Healthy row, ns | After the loss, ns | Filling the queues, s |
|---|---|---|---|
| One call per row; each priority has its own capacity (30 million blocks) | 15 to 17 | 17 to 18 | 8.2, and 1.0 in the next pass |
| One loop per page; one capacity, filled once per pass (16 million blocks) | 12 to 16 | 13 to 14 | 3.9 |

We had expected 3 ns per row, and did not isolate the rest. The first version ran once at full size, on 32 cores under site load, with 1,333 dead nodes.
**The counts appeared 53 s after the last death.** The maintenance thread used half a core throughout. By our reading, nodes kept freeing a few entries, and each
round then selected 20,000 blocks for them. Hence one filling per pass. That run reached our time limit 48 s after the nodes returned, without its result line.

The final version ran once, with `--site zoned --scale 0.004 --storage-nodes 300 --load 0.005` and timeouts of 12 and 20 s, on three overloaded cores, so its latencies mean nothing.
In `zone-loss`, the last pipeline with a lost node came after 7.1 s, with no unreadable block, failed call or wrong answer. In `storage-loss`, the counts took 5 s, and the excess replicas
were gone 21 s after the nodes had returned. We stopped that run before its final verification.

## The rate of copies

`max-transfers-per-node` is the operator's throttle, so an adaptive window that fills the link was rejected. Its default starts 358 MB/s per node with full blocks.
Small blocks now count by their size, but only for a node that has finished all earlier ones.

## Excess replicas

**They are still not deleted as fast as the nodes could.** Each deletion is [journaled](replica-exclusions.md), and a record lives for two to three heartbeats, so
65,536 records allow 7,000 to 11,000 per second (calculated). More records would lengthen every takeover, which reads them. A backlog now keeps the table
full between passes. After a failover, each survivor must also report again: those requests were limited to 16 per heartbeat interval, or 8 minutes for
2,660 nodes, and now follow the rate at which reports are applied.

## Why RackLossTest took 150 s instead of 50

We had suspected the pacing of deletions. The likely cause is a product defect that a stricter simulator exposed: since the same day, a copy stops at the first target
that is down. The nodes of a rack are declared dead one by one, so early copies can lead through one that is still considered live. Its own transfer then
ended, but those of the later targets stayed pending for the timeout of 2 minutes. A unit test reproduces that, and they now end together.

The test took 33 s once, with the new scan and the avoidance of silent nodes, which keeps such targets out, but before this fix. We did not isolate the cause in the test itself.

## Silent nodes

| Option | Assessment |
|---|---|
| A stale timeout of 7 s | Staleness also ends transfers and changes recoveries, survivors and takeovers. |
| One missed heartbeat | One pause of a small cluster's second rack would put blocks into one rack. |
| Two missed heartbeats, for the order of targets and locations only | Chosen |
