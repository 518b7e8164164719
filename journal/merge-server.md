# Merging two designs of the server process

Release 0.3.0 and the branch with the peer copy had solved some problems twice. Nothing here was measured; the released rule won unless stated.

| Problem | Kept | Dropped, and why |
|---|---|---|
| Checkpoint copies and the purge | `CheckpointReplicator`, which keeps a copy on a majority of the journal servers and on every namespace server | `JournalServerCopies`, and a local checkpoint after each missed purge: both restore a subset of those copies. |
| A checkpoint of an abandoned incarnation | The archiving on a rollback | Archiving after 60 periodic runs, which depended on a timeout |
| A slow standby | Comparison with the lease holder for 1 s, the rule of the handover | Comparison with any peer for 0.5 s |
| The failover history | `failovers.json`, which has causes and is shared among the servers | `takeovers.json`. It is still read, and so is the list in the status of 0.3.0. |
| The HTTP port | One thread per connection, which evicts at its limit | The JDK's server with a request timeout, which refuses new connections at its limit |
| Clients of a paused server | A reset | `CallRedirector`: the Go client's changes failed with it too. |

## Defects of the combination

Neither side had these, and the textual merge showed none.

- A standby read the active's call rate from the fifth value of its report. An active of 0.3.0 sends four, so the standby would have terminated.
  Such an active now counts as busy.
- The replay beside a peer copy did not publish between batches, and so lacked the bound on the undo log that 0.3.0 had added.
- A copied server waited for a local checkpoint, and so never became ready on a full disk, where a server of 0.3.0 does. It now waits for one attempt.
- Only a checkpoint load archives the checkpoints that a rollback has dropped, so a rebuild after a rollback does not copy a peer.
