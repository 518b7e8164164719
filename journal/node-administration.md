# Decommissioning, known nodes and fsck

An operator could neither retire a DataNode nor name a damaged file, and a dead node was forgotten once both servers had restarted.

## Where the states live

| Option | Result |
|---|---|
| Each server reads its own file, as in HDFS | Rejected: a failover to a server with an older file would return nodes to service. |
| One record per node UUID | Rejected: an excluded host that is reformatted, or has not registered yet, would get blocks. |
| Rules by address, and a completion per node that names its rule's ID | Chosen. A rule that is removed and added again has a new ID, so no old completion applies. |

## When a node is drained

There is no list of a node's replicas, so the index scan decides. It uses the deletion rule's survivors: stopping a node is a
deletion of all its replicas. That costs full reports after a failover. Fewer survivors only make the rank rule delete less.

- An open block always blocks a decommissioning, because the index does not know how many bytes its other targets have.
- A target that was chosen before the rule may be committed after a pass began. Two passes make that unlikely but not impossible,
  so completed nodes stay under observation and lose the state again. A check on the sequencer would be exact, but is on the hot path.
- A node that is stopped and returned to service within the stale timeout would count as a survivor, and the real copy would be deleted as excess.
  Returning to service therefore revokes its verification.
- Maintenance keeps a silent node stale instead of dead, which needed no change to the index. A server that starts meanwhile does not know
  those replicas, so readiness ignores them.

`ReplicaSafetyTest` has an operator who stops a node the moment that its rule is completed, and erases a decommissioned one. Its first
150 seeds found two ways to lose a block. In both, the active had no contact with the excluded node, which had the only lasting replica.

| The block looked healthy because | An absent node now waits for |
|---|---|
| Its other replicas had pending deletions, which the row does not show | Those blocks too |
| The new active had a location whose deletion was never reported to it | A full report of every node in service, in this epoch |

A node stays in progress if every other node of the cluster has a pending deletion of one of its blocks. Another node ends that.

## A rack under load

The first run of `decommission` (scale 0.02, 2,000 nodes, load 0.05) did not end within its 110 s. The clients' p99 was 15 to 19 s, and the active handed over because
it reached only 1,514 nodes. The machine had a load average of 140 from other work, and the cluster got 3.4 cores, so the run does not show whether the copies were the cause.

It also showed that `refreshNodes` reloads the configuration without keeping its connection alive. On three busy cores, a client with a short timeout repeated one call 64 times. `dfsadmin` does not repeat
it, so `ReloadTest` later failed on a busy machine. The reply is now padded like that of `saveNamespace`. Padding every attempt was wrong: a slow refusal then
closed the connection each time, and a retrying client never saw it. Only the first attempt is padded.

## fsck

It runs in slices, and holds no view while it writes to the socket. The first version had one thread and a confirm round before each
slice. The whole site has 370,000 slices, so those rounds alone would take minutes.

| Option | Result |
|---|---|
| Scan the block index instead of the namespace | Not built: it names no file, and checks no permission. |
| Split the tree once, at the start | Not built: subtree sizes are heavy-tailed, and the first levels would have to be listed in one view. |
| A scan passes the next subdirectory to an idle thread | Not built: most directories have a dozen entries, so the others would stay idle. |
| **The same, only for subtrees of at least 4,096 entries**, which their summaries tell | 182 s at full size on 8 threads, with one confirm round for up to 256 slices |

That version created objects for each entry and block, about 1.4 GB/s (calculated). Healthy files now pass through reusable arrays.

The run at full size came before that change, and timed out in the next command, which lost its latencies. Each phase now prints them when it ends.

Hadoop's client reads one HTTP response and never reconnects, so no server can make a run survive a kill.

The first SPNEGO version authenticated the client's OPTIONS request and issued a cookie, as Hadoop's server does. The client never got a session from it,
probably because the JDK's server spells the header `Set-cookie`. The JDK's client answers a challenge to the GET request by itself, which needs no session.

With `-list-corruptfileblocks`, the client counts every unknown line as a corrupt block, so errors use an HTTP status or an aborted response.
