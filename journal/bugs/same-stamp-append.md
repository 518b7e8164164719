# A stamp was assumed to determine a length

- **Found by:** an independent model tester.
- **Symptom:** after a Go client's append, recoveries kept 4,096 of 51,712 bytes, and intact replicas counted as corrupt.
- **Cause:** that client keeps the stamp, and a copy adopts the stamp of its source.
- **Fix:** a replica outside the journaled pipeline counts only once no holder can have more. A length mismatch is no longer
  stored as corruption, and is deleted only after the node has sent its pending reports.
- **Test:** `OpenBlockScenarioTest`. Both first cases of the loss now keep every byte.
- **Cost:** an append waits up to 500 ms for late reports.
