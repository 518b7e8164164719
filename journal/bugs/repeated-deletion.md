# Open: a repeated deletion removes a newer copy

- **Found by:** a model, by reading.
- **Symptom:** a DataNode executes the first of two deletions after a minute, gets a new copy because the replication was raised,
  and then executes the second. The copy is made again.
- **Cause:** a deletion names only the block's ID and stamp, which the copy shares, and a DataNode acknowledges no command.
- **Fix:** none was built. Never using that node again would leave a cluster without a spare node under-replicated.
- **Test:** `DeletionScenarioTest.repeatedDeletionKeepsNewerCopy`, an expected failure.
