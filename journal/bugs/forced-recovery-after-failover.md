# After a failover, `force-recovery` listed nothing and did nothing

- **Found by:** an independent model tester.
- **Symptom:** for 10 s it printed "No recovery is overdue" and exited with 0. So it did for a mistyped path.
- **Cause:** a new active restarts each recovery's timer, and paths were compared as strings.
- **Fix:** recoveries of earlier epochs are listed at once. A forced one gives up no node before it is overdue, so that nodes can
  register. The path is normalized and must exist, and the list mentions safe mode.
- **Test:** `RecoveryScenarioTest.listsAndForcesRecoveryRightAfterFailover` and the two tests after it.
- **Cost:** the list briefly has recoveries that would end by themselves.
