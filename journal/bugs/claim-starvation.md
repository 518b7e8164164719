# One rejection ended a claim that only waited for syncs

- **Found by:** a model, by reading.
- **Symptom:** with syncs above the lease timeout, a candidate that a majority had accepted gave up if another server rejected it. Two
  candidates could repeat that without end.
- **Cause:** a rejection was taken for a split vote, and left 400 ms for the remaining promises.
- **Fix:** the candidate keeps waiting if the statuses of a claim quorum show its epoch.
- **Test:** `SlowSyncScenarioTest.rejectionByAMinorityDoesNotEndAClaimThatWaitsForSyncs`.
- **Cost:** if one of those disks hangs, the claim takes the 10 s that it takes without a rejection.
