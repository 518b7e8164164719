# Two kinds of checkpoint from before a rollback were not kept

- **Found by:** a model tester, by reading.
- **Symptom:** a download at the same txid overwrote such a checkpoint, and one written by 0.2.0 was deleted. Either can be
  the only copy of the changes that a forced claim discarded.
- **Cause:** only a lower or higher txid was archived, and a file without an epoch was taken for a restored backup.
- **Fix:** both are renamed to `before-rollback-*`.
- **Test:** `CheckpointTransferTest.downloadKeepsABackupFromBeforeARollbackAtTheSameTxid` and
  `rollbackKeepsACheckpointThatRecordsNoEpoch`.
