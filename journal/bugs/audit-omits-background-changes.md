# The audit log omitted the server's own changes

- **Found by:** an independent model tester.
- **Symptom:** an expired trash checkpoint was deleted without an audit entry. The rename of `Current` and lease recoveries after the
  hard limit had none either.
- **Cause:** only `CallExecutor` notified the audit log, and a background change has no call.
- **Fix:** a background change lists its effects when it is planned. Its batch carries them to the commit, or is discarded with them.
- **Tests:** `BackgroundChangesTest.trashDeletionIsObserved` and `leaseExpiryIsObserved`.
- **Limits:** a lease expiry names no full path, which would need a scan of every ancestor on the sequencer. As for an unanswered call,
  there is no entry if the active dies before it learns of the commit.
