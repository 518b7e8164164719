# After a server restart, one absent DataNode blocked a file with finalized replicas

- **Found by:** an independent model tester, in the fix of [shortened finalized replicas](shortened-finalized-replica.md).
- **Symptom:** a reopened file that had not been written to stayed open and unreadable, although two holders never restarted.
- **Cause:** only a server's memory told which DataNode process held a replica when its block was opened.
- **Fix:** `ProcessRecords` journals each target's process once, with the last block ID and stamp, so it precedes every higher one.
  An `append` keeps both, so it journals the processes that are newer than its block. Earlier releases replay these generic records and ignore them.
- **Test:** `OpenBlockScenarioTest`. `RecoveryModelTest` again requires a prompt recovery after a server's restart; without the fix, seed 61 fails.
- **Failed attempt:** a first version loaded the records at a takeover, which missed the reports that the standby had already
  processed. They are now read from the store at each use.
- **Cost:** one record lookup per target in `addBlock`, outside the sequencer; not measured.
