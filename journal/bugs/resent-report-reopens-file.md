# A resent block report reopened an intact file

- **Found by:** CI. `BenchCommandTest` counted 3 wrong answers in one `report-storm`; the same commit had passed before.
- **Symptom:** closed files were briefly open again, and their last block got a new stamp. No byte changed. On an overloaded machine, such files appeared in the second of 25 consecutive storms, and up to 42 existed at a time.
- **Cause:** the [repair of failed appends](failed-append-leaves-replicas-open.md) took every RECEIVING entry for a finalized replica as proof of an append. The entry of the original write looks the same if the node resends it, or if a full report overtakes it. No release has this bug.
- **Fix:** `FailedAppends` tracks replicas instead of blocks. A RECEIVED entry of the same node cancels the record, and a record counts only after two of that node's heartbeats, between which a node sends its pending entries.
- **Test:** `WriterScenarioTest.keepsStampAfterResentReportsOfWrite`.
- **Wrong guesses:** too few targets while nodes register again; a full report that omits a new replica.
- **Cost:** the repair starts up to 6 s later. While any replica is recorded, each RECEIVED entry takes one hash lookup under a lock. The bound of 32,768 records counts replicas.
