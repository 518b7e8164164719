# Feature level

**Problem.** Release 0.3.0 stops at an unknown opcode and cannot load chunk version 3. During a rolling upgrade it replays a newer
active's edits, and downloads whichever checkpoint is newest. New data was therefore disguised as old: `ReplayCost` encodes a size as
repeated `freeDetached(0)`.

## Where the level is stored

| Option | Result |
|---|---|
| A field of the batch header and of the checkpoint header | Two more formats to gate, and its own rollback, digest and image code. Not built. |
| A generic record, written with the existing opcode | Built first. Checkpoints, images, digests and rollbacks need no code. But a server that is downgraded after the raise replays it without noticing. As the active, 0.3.0 would ignore the exclude rules and delete a decommissioned node's new copies as excess. |
| The same record, written with a new opcode (chosen) | 0.3.0 stops at the edit, and refuses every later checkpoint. Level 0 has no record, so digests equal those of 0.3.0. |

## When it rises

| Option | Result |
|---|---|
| An operator's command, as in HDFS and Kafka | Allows a late downgrade, but a cluster on which nobody runs it lacks features without a visible cause. |
| Levels in the journal protocol's peer reports | Needs a protocol version, and sees only connected servers. |
| Remember each server that was once seen upgraded | A server can be downgraded again, and the memory is lost at a failover. |
| One round of status requests that every configured server answers (chosen) | Stateless, and `status` computes what the level waits for from the same report. A server that is down delays the raise. |

Journal servers do not decode edits or chunks, so level 1 does not depend on them. The raise waits for them anyway: one rule serves
later levels that change the journal, and an upgrade can be abandoned until its last step.

A server that is downgraded between its reply and the commit stops at the edit, and loses nothing.

## Chunk version 2 from the new tables

The writer stores extensions inline, writes a list with stamp codes in the explicit form, and writes a name whose template has an
upper-case marker as a difference. The decoder rejects all three in version 2, as 0.3.0 does. The store's model test raises the level
halfway through each seed, and `RollingUpgradeTest` has 0.3.0 load such a checkpoint and verify its digest.
