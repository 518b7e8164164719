# Merging the block layer

**Problem.** Release 0.3.0 and the branch with the peer copy had each rewritten block recovery. The release's rules came later and had
passed more model tests, so they stayed. The branch's features then had to follow rules that they had never met.

| Meeting point | Options | Choice |
|---|---|---|
| A copied node has no process, so an open block has no location | Request its report at the first read: two or three heartbeats after each rolling restart, and a report storm if many files are open. Or copy the process. | Both. Reads use the copied process, and ask for a report only if that gives no location. Recoveries always ask. |
| The node may have restarted unknown to the source | Trust the copy, or compare the RPC client ID of the node's first call | The comparison. The simulator had used one ID per server, unlike a DataNode. |
| Replicas that a failed append has left open look finalized | Wait up to 75 minutes for the report, or copy the observations | Copied: 28 bytes each |
| An import starts an incarnation, so its blocks predate a rollback | Exempt them, or keep the rule | Kept. Going back to HDFS and importing again loses appends as a restore does. A file's first append waits for a new stamp. Only the newer stamps of blocks that were open in the image are exempt. |
| Maintenance counted any valid replica of an open block | | An append without a new stamp leaves valid replicas outside its pipeline. Only a target counts. |
| A dead node disappears from the list when its address is taken | Any new occupant, or only a new UUID | The release's: only a new UUID. |

**What a clean merge hid.** The release had moved appends to `getSourceNodeKeys`, which bypassed the branch's filter for drained nodes.
Pending transfers ended as soon as their source was not readable, which repeated each copy of a replica that a lost append had extended.
