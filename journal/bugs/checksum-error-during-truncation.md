# A read after `truncate` failed its checksum

- **Found by:** an independent model tester.
- **Symptom:** 28 of 9,973 reads between `truncate` and the file's close got `ChecksumException`. HDFS 3.5 does the same.
- **Cause:** a DataNode truncates the data and rewrites the last checksum while it serves the replica. That is inferred: in a traced run,
  all 15 errors were in the last chunk, and all readers had the locations of a running truncation.
- **Fix:** `getBlockLocations` waits for a running truncation, unless it is overdue or a new active has resumed it.
- **Failed attempt:** that rule alone left 9 errors in 49,377 reads, because a series of truncations
  [counted as one overdue recovery](recovery-inherits-finished-attempt.md). With that fixed, none of 2,304 reads in 393 truncations failed.
- **Tests:** `OpenBlockScenarioTest.defersReadDuringTruncationUntilItIsOverdue`. `keepsReplicaWhoseTruncationFailedAChecksum` shows
  that the reader's `reportBadBlocks` costs no replica: it names the stamp that the truncation has replaced.
- **Cost:** such a read waits about one heartbeat.
- **Open:** a reader that already has its locations can still get the error (`truncationChangesNoReplicaUnderRunningRead`). The server
  does not know its readers and cannot revoke locations. A new block ID per truncation would avoid the error, but copies the block, and
  fails the same readers when the old one is deleted. Refusing reads during an overdue truncation would make the file unreadable
  for as long as the truncation is blocked.
