# The retained edits filled the journal disks

- **Found by:** a model tester, by reading.
- **Symptom:** 8 million `setXAttr` edits of 12 KB need 96 GB. Smaller journal disks filled with nothing to purge, and service stopped.
- **Cause:** retention counts edits, not bytes.
- **Fix:** if no majority has space, a checkpoint is requested. If that still holds 3 s after the purge of all other edits, the retained
  ones are purged too. A purge still needs `f + 1` checkpoint copies.
- **Rejected:** purging them for one full disk, which stops no service. Refusing large edits: small ones fill a small disk too.
- **Wrong guess:** the first fix required space for two checkpoints, which disks of the documented size lack. A model tester found that.
- **Tests:** `CheckpointReplicatorTest.journalDisksThatLargeEditsHaveFilledRegainSpace` and the three tests after it.
- **Cost:** `checkpoint.retained-edits` no longer holds where it would stop service. A standby that is behind then loads a checkpoint.
