# After a restore, an appended file stayed corrupt

- **Found by:** model testers.
- **Symptom:** a file with an append after the backup was listed as corrupt, and was lost when its disks were replaced one at a time.
  The Go client read extra bytes. If the append was still open at the restore, no client could read the file.
- **Cause:** nothing reconciled the longer replicas with the journaled length.
- **Failed attempt:** copying such replicas as they were, and truncating them at the next `append`, only prevented the loss.
- **Fix:** the active truncates them with a block recovery, and keeps the modification time (`RollbackRepair`). No table maps a block
  to its file, so it scans the namespace, at up to a million inodes and blocks per second. A read starts its file's repair at once, and
  gets no location before that. Only a last block can be recovered, so `concat` and an `append` with a new block are refused until then.
- **Gap, found by a model tester's reading:** the read got the longer replicas as soon as the repair had started. A truncation that the
  server starts, also in a lease recovery, now offers only replicas that have the new length.
- **Tests:** `RollbackScenarioTest`, and `RollbackTest` with an Apache DataNode.
- **Cost:** such a file is open for about two heartbeats, and unreadable while safe mode prevents its repair.
