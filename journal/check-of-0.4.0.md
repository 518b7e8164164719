# Independent check of 0.4.0

A model that wrote none of the code reviewed [retained memory](retained-memory.md), and then used small clusters as an operator would. The machine's
load was 70 to 140, so the durations say nothing about speed. [Changed tests](test-replacements.md#changed-tests-of-040) have their own review.

## Findings

| Finding | Found by | State |
|---|---|---|
| A full report that is compared by checksums cleared its node's flag at the first RPC. A copy or a restart point then kept the locations of a lost disk. | Reading | Fixed |
| The last batch of deferred replicas was briefly in neither the rows nor the log of a new restart point. | Reading | Fixed |
| A server that waited for its journal servers mapped 256 GiB per load attempt: 51 TB after 6 minutes, until a garbage collection. | Reading, then a run | Fixed |
| [A slow first second](copy-pacing.md#a-slow-first-second) held a copy of 41 MB at 30 to 280 KB/s. | A restart exceeded 90 s | A floor bounds it. |
| A block was written and one replica deleted while a standby was starting. The standby listed that replica for over 20 s, beside the right ones: once with retained memory, once after a copy. | Comparing locations | Open. It looks like the known issue of a target that never reports, but we did not trace it. |
| A server orders deletions before it has recomputed the store's digest. It has verified the block IDs by then, and needs the nodes' own reports. | Reading | Accepted |
| `cluster start --import-hdfs` has no `--edits-directory`, although its refusal names that option. The failed attempt leaves a directory that cannot be reused. | A NameNode without a local edit log | Open |

## Histories under faults

The promises checked are P1 to P6 of the [manual](../docs/manual/promises.md), and that service resumes by itself.

| Run | Calls | Violations | Takeovers of retained memory |
|---|---|---|---|
| `qjfs fault-test --seed 11 --seconds 270` | 41,714 | 0 | 0: the seed chose only reboots |
| `--seed 12 --seconds 240`, with kills, freezes, old disks and quorum losses | 52,460 | 0 | 1 |
| `--seed 13 --seconds 100 --faults KILL` | 163,736 | 0 | 5 |
| A separate recorder and checker: 31 methods, 25 faults, 14,616 repeated calls, 64 digest comparisons | 269,882 | 0 | 12 |

The last two ran after the fixes. A default fault test rarely reaches the retained memory, because only every other kill leaves it.

## Kills at random moments

Clients wrote, renamed and deleted files. Each round killed one or both servers, often again during the start or just after the takeover,
and in 12 rounds during a requested checkpoint, a report storm or a large delete. Then the load paused, `admin verify` ran, and
both servers' locations of the clients' blocks were compared with the nodes' replicas, for up to 20 s.

| Cluster | SIGKILL | SIGTERM | Rounds | Blocks compared | Wrong digests, failed calls, lost locations | Extra locations |
|---|---|---|---|---|---|---|
| Aged site, 60 simulated nodes | 16 | 0 | 6 | 22,750 | 0 | 0 |
| 5 Apache DataNodes, with appends | 16 | 2 | 14 | 2,409 | 0 | 1 |
| Imported site, 60 nodes | 14 | 1 | 7 | 23,028 | 0 | 1 |
| The same after the fixes, without `setReplication`, and with a checkpoint every 5,000 edits | 36 | 4 | 16 | 71,354 | 0 | 0 |

82 kills cannot hit a window of a few instructions. The only logged reason for discarding the memory was "It lacks many block locations, which
another server has", four times. After each `cluster stop`, no keeper remained.

## Features, from the manual

These worked through a failover on Apache DataNodes: decommissioning, maintenance, `fsck`, `admin top`, the failover history, the feature level in
the status, and a client with `--standby-reads` (7,690 reads, none stale). The kill rounds covered the peer copy, and direct reads from the standby.

An image of Apache HDFS with 35 files was imported. Its listing was unchanged, and a file's content after a kill of each server. The first kill, shortly after the first
start, discarded the memory, because its restart point had no journal ID yet. That costs only time.

## A move from HDFS, from the manual

A model that wrote none of these features followed the manual's rehearsal, with an HA cluster of Apache HDFS 3.5 and 50 files of 12 MB. It killed the active
during the balancing and during the decommissioning. The five nodes ended between 18 and 27% around a mean of 23, and every byte was read back.
`admin top`, `inventory`, `/jmx`, `listOpenFiles` and `admin reload` worked on that cluster.

## `restart-soak`

The author of retained memory ran this scenario for 15 minutes at scale 0.0003: 50 kills in 17 rounds, 23 takeovers of the memory, and no
wrong answer, failed call or differing count of replicas. No round loaded an image.
