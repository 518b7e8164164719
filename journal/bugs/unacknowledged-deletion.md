# A deletion was repeated without end

- **Found by:** an independent model tester.
- **Symptom:** a block stayed under-replicated after a node had lost the replica to delete.
- **Cause:** a DataNode does not answer a command that it cannot execute.
- **Fix:** an overdue command requests a full report, at growing intervals.
- **Test:** `OverdueCommandTest`.
- **Cost:** further full reports from nodes with slow disks.
