# Uncommitted changes: overlay, undo log or versions

## Problem

A change must be validated against earlier changes that have not committed yet, or throughput is one
change per sync. Readers must not see those changes (P3), a step-down must drop them without a
restart, and a checkpoint needs a fixed version while edits continue. At ten times the site's load
one writer thread has 3.8 µs per journaled call.

## Options

None of the rejected options was built, so their costs are estimates.

| Option | For | Against |
|---|---|---|
| Overlay of changes in flight, `apply` at commit | Readers see committed tables; step-down drops the overlay | Every operation has its effect written twice, once for the overlay and once for the tables. Directory renames, recursive deletes and quotas are hard to overlay. Each path is resolved twice. Readers need sequence locks, and checkpoints need a third mechanism. |
| Apply at once with an undo log, hold replies | One code path, warm cache lines | A read that touches an uncommitted inode waits for a sync, whose p99 on a virtual disk is 1-5 ms against a read target of 1 ms. Checkpoints still need copy-on-write: with 4 KiB pages, about 1 GB/s of copies at site load. |
| One copy-on-write B+tree for everything | A root pointer is a snapshot | Five or six levels per path component, and as many node copies per edit. |
| Versions per directory (chosen) | One mechanism gives lock-free snapshot reads, rollback and checkpoints | One node copy per changed directory and batch; deferred reclamation. |

## Consequences

- A journal batch is one sealed version, so the journal never splits a batch.
- An edit is a list of store primitives. A client method is a pure function from a view to
  primitives and an outcome, so ACLs, quotas and tokens needed no replay, digest or checkpoint code.
- The active applies an edit before it journals it. An edit that the store rejects therefore never
  reaches the standby: the active rolls its batch back and fails that one call.
- Every batch carries the digest after it (8 bytes), so a checkpoint at any batch can be verified.
