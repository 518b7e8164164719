# The history model ignored the length of a complete that returns false

- **Found by:** CI, in `GrayFailureTest`.
- **Symptom:** after `complete` had returned false and its writer had given up, reads showed the block's full length, and
  the checker expected 0.
- **Cause:** the fix for the Go client's repeated `Close` journals the length that such a call states, as HDFS does when it
  commits the block. The model still gave the call no effect.
- **Fix:** the model requires the stated length after a false result, and allows it after a call without a reply.
- **Review:** another model found that the checker accepted a false result without the lease, which also let it order the call
  where it has no effect, and that the search treated such a call as a read. Both are fixed
  (`LinearizabilityCheckerTest.rejectsADeferredCompleteWithoutTheLease`; the second has no failing history).
- **Test:** `GrayFailureTest`, when a writer gives up while no storage node reports.
- **Cost:** none.
