# Cluster identity and journal members

## Problem

Release 0.2.0 identified a cluster only by the configured `cluster-id`.

- After a second format, DataNodes of the first one registered, and block IDs repeated. Of 20 new files, 5 returned
  old bytes, and 15 old replicas were deleted.
- Two namespace servers with different `journal-servers` formed disjoint majorities, and an acknowledged directory was lost.

No test found either: every test cluster had a random `cluster-id`, was formatted once, and had one configuration file.

`qjfs format` runs once per server, on machines that share nothing, so the servers must agree at their first start.

## Options

All but the last were rejected on paper.

| Option | Objection |
|---|---|
| The operator passes a random ID to each `format` | It changes the documented procedure, and an ID in a script is reused by the next format. |
| Skip block IDs at each format | An accidental format then deletes all file data. |
| Each format draws a nonce, and the ID is the set of all nonces | Two candidates that see different disks compute different IDs, and nothing fences either. |
| The first active journals a record with the ID | Journal servers never parse edits, and a checkpoint would have to be loaded to be recognized. The record also changes the digest of released data, and a restore must keep the storage identifiers but not the journal's. |
| **The first writer draws a nonce, stored when a stream opens and in checkpoint headers** | Chosen |

The first claim already needs every journal server, because none is a voter. It therefore sees any nonce that an earlier
winner stored, and its promises fence that winner. No round is added. The same fact identifies a late format: a server without
a promise has lost one if anybody knows a nonce.

There are two identities because a restore must keep one and replace the other. DataNodes must accept the restored cluster, but
a journal disk from before the restore, or from an earlier restore of the same file, must be refused.

## What an Apache DataNode 3.5.0 does

| The server has | Observed |
|---|---|
| Another `clusterID` | It logs "Incompatible clusterIDs" and stops serving. Its files stay. |
| The same `clusterID` and another block pool | It creates a second pool directory and serves. The old replicas stay, unnoticed. |

So the nonce is part of the `clusterID`. A refused DataNode still reports `isDatanodeFullyStarted`, because it has no pool left,
and the local launcher showed it as `up`.

## Wrong guesses

- **A namespace server need not store the ID apart from its checkpoints.** The first checkpoint has no nonce. When the only journal
  disk was emptied before a second checkpoint, a forced claim drew a new nonce and the DataNode was refused; `RollbackTest` timed out.
  The file `journal-id` now holds it.
- **A server can adopt the first ID that it hears.** One old disk that answers first would then decide. It waits for a majority
  instead, so two tests that tailed a single journal server now start with a known ID.
- **The only ID among a majority of answers is the right one.** In 2 of 20,000 seeds, a standby tailed a disk of another format,
  because the other answer had no ID. The only ID now counts once every server has answered, and "no ID" only on an open connection.
- **An open connection keeps "no ID" current.** In seed 84607, a standby was isolated during the first claim and never saw its
  connections close. It combined two old "no ID" answers with a foreign disk's ID. "No ID" now counts only once the server has answered
  a probe that was sent after the ID was heard, and a server tells every remaining client when it gets an ID. The checkpoint loader asks twice.
- **A stalled first writer is harmless.** In seed 101882 it reconnected and stored its superseded nonce on two formatted disks, which
  were then refused. A writer without a final ID now gives up its epoch when a connection closes.
- **One state file suffices.** If the newer copy is damaged, the older one would present a full log without an ID. Both are written.

## Checks

Simulation seeds 0 to 7,999 passed with 11,922 formatted disks and 3,689 disks of another format. Restores are scripted scenarios
only: a random restore loses acknowledged changes, which every invariant forbids. The nine `identity-*` mutations are caught.

## Remaining limits

- Two formats by releases 0.1.0 or 0.2.0 have the same identity.
- If the first start is interrupted and the only disks with its ID are then replaced, the next writer draws another. A returning old
  disk is refused like that of another format, until it is emptied (2 of 60,000 seeds). The simulation now does that.
