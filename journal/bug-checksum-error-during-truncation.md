# A read after `truncate` failed its checksum

- **Found by:** an independent model tester.
- **Symptom:** 28 of 9,973 reads between `truncate` and the file's close got `ChecksumException`. HDFS 3.5 does the same.
- **Cause:** inferred, not traced: a DataNode truncates the data and rewrites the last checksum while it serves the replica.
- **Fix:** `getBlockLocations` waits for a running truncation, unless it is overdue or a new active has resumed it.
- **Test:** `OpenBlockScenarioTest.defersReadDuringTruncationUntilItIsOverdue`.
- **Cost:** such a read waits about one heartbeat.
