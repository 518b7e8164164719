# A failed append by the Go client made a closed file unreadable

- **Found by:** an independent model tester.
- **Symptom:** after one DataNode was lost and the others had restarted, 9 of 30 files were unreadable.
- **Cause:** the pipeline setup reopened the replicas before the lost node. The client keeps the stamp and closes the file anyway, so
  the earlier reports still matched. A DataNode copies no open replica, and serves none after its restart.
- **Fix:** `FailedAppends` notes each reopened replica. If its block is complete with the same stamp and length, a truncation to that
  length finalizes the replicas. So it does if full reports show only such replicas.
- **Test:** `WriterScenarioTest.finalizesReplicasOfFailedAppend`.
- **Rejected:** requesting a full report. It would invalidate the open replicas, which could then be deleted in favor of the lost node's.
- **Failed attempt:** the first draft also reopened a file whose replicas were all lost, which then stayed open (`RecoveryModelTest`, seed 104).
- **Cost:** a background scan of the namespace, and the file is open again for a few seconds.
