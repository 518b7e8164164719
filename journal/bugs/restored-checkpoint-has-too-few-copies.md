# A restored namespace had no checkpoint copy on a journal server

- **Found by:** an independent model tester.
- **Symptom:** after the restore of a backup above 16 MiB, the only namespace server lost its disk, and no server had a checkpoint.
- **Cause:** a large checkpoint was copied only for a purge, although a log that starts at the backup's txid depends on it at once.
- **Fix:** `CheckpointReplicator` makes the missing copies whether or not a purge is due.
- **Test:** `CheckpointReplicatorTest.copiesALargeCheckpointAlthoughNothingCanBePurged`.
