# Open: full journal disks need `f + 1` namespace servers for a purge

- **Found by:** a model, while it fixed the purge of full disks.
- **Symptom:** if no journal disk has space for a checkpoint and fewer than `f + 1` namespace servers run, nothing is purged until an operator
  adds space or starts another namespace server.
- **Cause:** a purge needs `f + 1` copies. The checkpoint that a nearly full disk triggers avoids this only if it is copied before the
  remaining space is used.
- **Untried:** reserve the space of the next copy on each journal disk.
- **Test:** `CheckpointReplicatorTest.fullJournalDisksArePurgedWithOneNamespaceServer`, an expected failure.
