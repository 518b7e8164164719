# Open: the writer of a recovered and renamed file gets `FileNotFoundException`

- **Found by:** the history checker.
- **Symptom:** HDFS answers `LeaseExpiredException`. The call fails in both.
- **Cause:** only open files can be found by ID, so this file looks deleted.
- **Fix:** none was built. It needs an index of all inode IDs, or a replicated record of each recovered file. Every rename and
  delete would have to maintain that record, for as long as the writer might return. A record in the active's memory would change the
  answer at a failover. `LeaseExpiredException` for every unknown ID would be wrong for deleted files.
- **Test:** `FileLifecycleTest.writerOfRecoveredAndRenamedFileLosesItsLease`, an expected failure.
