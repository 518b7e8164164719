# A DataNode with an empty disk held all reads

- **Found by:** an independent model tester.
- **Symptom:** reads waited for 9 to 60 s.
- **Cause:** the missing replicas restarted the active's startup wait.
- **Fix:** that wait ends for good once the active has had the locations.
- **Test:** `ReplicaRepairTest.nodeWithEmptyDiskDoesNotHoldReadsOnRunningActive`.
- **Cost:** none.
