# Balancing under the deletion rule

**Problem.** Apache's balancer copies a replica and names the source in a hint, on which a NameNode deletes it. Our
[deletion rule](replica-deletion.md) ignores hints: of four replicas, the one of the lowest rank goes. That is the source in one move of four.

## Which blocks to offer

`getBlocks` names the source, but not the target. If the source's rank is at the fraction p of all ranks, a random target ranks even lower with
probability p, and then the new copy is deleted.

The figures are from `BalancingTest`: 40 nodes in 5 racks, 70% full, and 10 new ones. The threshold is 10. One seed.

| Offered blocks | Moves, and the share that frees the source: in the same racks | With 2 new racks |
|---|---|---|
| Any healthy one | 7,170; 32% | 6,393; 25% |
| Those whose source ranks lowest | 6,536; 74% | 6,545; 75% |
| Of eight times as many such blocks, those with the lowest p | 5,831; 85% | 6,129; 83% |
| Instead, the best by the ranks and zones of the emptier nodes, with half of the weight on the source's rack | Not balanced; 99% | Not balanced; 92% |
| **The same, with a lower score for each earlier offer** | 5,432; 94% | 5,900; 85% |

We expected the first row not to converge. It does here, because a failed move mostly frees another old node, and all of those are too full.
That would not help a single full node.

| Other option | Why not |
|---|---|
| Obey the hint | Two actives could then delete different replicas, which is what the rank prevents. |
| List the lower-ranked nodes as holders, so that the balancer avoids them | It would also copy from them. |
| Offer blocks of which another full node ranks lowest | It frees a node that the balancer did not choose. It would lift the limit below, and is the next thing to try. |

With Apache's balancer and DataNodes, 30 blocks and one run each, 20 of 20 moves freed their source for 3 + 1 nodes, and 20 of 27 for 3 + 2. The second
run moved nearly every block, so there was nothing to choose.

**The limit.** A node ranks lowest for a third of its blocks, and a given target frees it for three quarters of those. A quarter more nodes
need a fifth. The balancer also moves a block only once in 90 minutes, so a short run can end early, and must be repeated.

The first model paired each node only once per iteration, and did not converge with new racks: an empty node was always paired with a slightly
full one of its rack. The real balancer goes on to other sources until the target's quota is used.

## Finding a node's blocks

The index has no list per node. Lists would cost 8 bytes for each of 3.3 billion replicas, and one pass that collects candidates for all nodes takes
seconds and is outdated soon. But a call needs only 2 GB of blocks. So each call continues one circular scan until it has eight times that, and returns the best.
That reads a number of rows that grows with the nodes, not with the blocks.

The best blocks that remain are soon those whose move has failed, and which the balancer ignores. That stalled the fourth row above.

## What else was needed

- The balancer signs its own block tokens, so `getBlockKeys` gives the keys to a superuser on the client port.
- It refuses to start during an unfinalized upgrade, because no source would be freed. A pending import is the same case, and answers so.
- The bandwidth is journaled and sent once per connection. In HDFS a failover before the next heartbeat loses it, and a new node never gets it.

## What went wrong

- DataNodes on one disk all look equally full. Given a small capacity, a target refused every move, because it reserves its own `dfs.blocksize` for each.
- **A decommissioning right after balancing four nodes waited for an hour.** Each block's only possible target was the node that had just deleted it, and a
  copy there does not count while a repeated deletion could remove it. We kept that rule; the manual names it, and its rehearsal adds two nodes.
