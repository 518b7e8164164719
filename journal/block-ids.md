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
