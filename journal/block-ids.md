# Block IDs

## Problem

Reports name 3.3 billion replicas by block ID. A hash table from ID to block would cost at least
12 bytes per block before any payload (13 GB), and a cache miss per replica in no useful order.

## Options

The server assigns the IDs, so it can choose IDs that need no hash table.

1. **Derive the ID from the inode ID and the block's index.** Files need no ID list. But finding a
   block then needs an index from inode ID to file, which the store otherwise does not have, and
   `concat`, `truncate` and `abandonBlock` break the derivation.
2. **A counter, with a paged table.** Old pages become sparse and are never reused, so memory grows
   under churn.
3. **Reuse IDs and raise the generation stamp.** A storage node that was offline would hold a
   different block under the same ID.
4. **`lap << 34 | slot` (chosen).** A clock hand assigns the next free slot of a dense table. IDs
   still increase and never repeat, consecutive allocations are close (short deltas in the file
   record), and the table stays dense under churn.

The file record is self-contained, so the block table is derived state. It needs no versions, no
digest and no checkpoint format, and it can share a row with the replica locations.

## After a restore or a forced claim

"IDs never repeat" held only while the namespace never went back. With three Apache DataNodes: back up, write a
file, restore, write another of the same length. It got the same IDs, and every new block has the stamp 1001, so the
old replicas counted as valid. A true replica was deleted as excess, and three of three reads returned bytes that
differed from the file, with valid checksums. The tests had restored only clusters without storage nodes. A forced
claim that loses edits sets the counter back in the same way.

| Option | Result |
|---|---|
| Raise the counter when a node reports a higher ID | Misses nodes that are offline or have not yet reported. |
| Derive the lap from the clock in `restore` | `restore` runs once per machine, and the results must be equal. |
| Skip a fixed number of laps (chosen for a forced claim) | 4,096 in the restored header, and 32 in the first edit after a forced claim. The old replicas become replicas of deleted blocks. A restore costs one byte per block (calculated). |
| Mark the counter in `restore`, and derive the lap from the clock in the first `addBlock` (chosen for a restore) | The mark is the last slot, which is never allocated, so no format changes. It costs up to three bytes per block. |

The fixed gap came first. A second restore of one backup then gave the same IDs as the first, unless the operator counted
restores with an option, which is no safe default.

Release 0.2.0 shipped both, with one gap: only the forced server knew that it must skip. [Incarnations](rollback.md) replaced them.
