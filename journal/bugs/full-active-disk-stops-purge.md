# A full or hung disk on the active stopped all purging

- **Found by:** an independent model tester.
- **Symptom:** the standby's checkpoints succeeded, but the journal grew without limit.
- **Cause:** the purge used only the active's own checkpoint, with the active as the source, on the thread that writes
  checkpoints.
- **Fix:** the purge uses the newest checkpoint of any server, on a thread that does no disk I/O.
- **Test:** `CheckpointDiskFaultTest.journalIsPurgedWhileTheDiskOfTheActiveHangs`,
  `CheckpointReplicatorTest.purgesAlthoughTheDiskOfTheActiveIsFull`.
