# A new active deleted a repaired replica

- **Found by:** an independent model tester.
- **Symptom:** a standby kept an old corruption report, and acted on it after a takeover.
- **Cause:** unjournaled marks outlived their replica.
- **Fix:** a deletion report clears the mark, and a takeover verifies the remaining ones again.
- **Test:** `ReplicaRepairTest.newActiveKeepsReplicaThatWasRepairedWhileItWasStandby`.
- **Cost:** one verification per mark.
