# A restore made cancelled delegation tokens valid again

- **Found by:** a model, by reading the runbook.
- **Symptom:** a token that was cancelled after the backup authenticated again, and could be renewed up to its maximum lifetime.
- **Cause:** only the lost edits knew of the cancellation. A forced claim can lose it too.
- **Fix:** the edit that raises the counters of a new incarnation revokes every token (`TokenRevocation`). It writes one record, because
  removing each token could exceed the size of an edit. A revoked token can still be cancelled, and its record expires as usual.
- **Tests:** `IdFloorsTest`, `DelegationTokensTest`.
- **Cost:** jobs that run through a forced claim lose their tokens. So do those that run when a DataNode of a forgotten restore
  returns, because that starts an incarnation too.
- **Limit:** as after a cancellation, a connection that authenticated before that edit stays open for up to 10 s.
