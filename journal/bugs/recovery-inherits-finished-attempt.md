# A block recovery continued the finished one before it

- **Found by:** reading, after a trace of a model tester's [checksum errors](checksum-error-during-truncation.md).
- **Symptom:** in a series of truncations of one block, reads stopped waiting: 5,402 of them got the locations of a running truncation.
  In a model, a lease recovery right after a forced one gave up an absent holder without the operator.
- **Cause:** a finished attempt stays in `PendingRecoveries` for up to a quarter heartbeat. A new recovery in that time counted as its
  retry, and inherited its start time, its timeout, and the marks "forced" and "resumed".
- **Fix:** an attempt has a predecessor only if its block was still under recovery.
- **Tests:** `OpenBlockScenarioTest.defersReadDuringTruncationThatFollowsAnotherAtOnce` and `recoveryThatFollowsForcedOneAtOnceIsNotForced`.
- **Cost:** none.
