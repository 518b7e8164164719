# `force-claim` waited for the server that it excluded

- **Found by:** an independent model tester.
- **Symptom:** "Waiting until a majority of journal servers names one journal", with one server empty and one excluded.
- **Cause:** the search for newer checkpoints took the journal ID from the local checkpoint. That of `format` or `restore` has none, so
  it asked the journal servers.
- **Fix:** the search uses the ID that the running server knows.
- **Test:** `ForcedClaimTest.needsNoExcludedServerBeforeTheSecondCheckpoint`.
- **Cost:** none.
- **Limit:** a namespace server with an empty disk still waits, because a single journal disk may be of another format. Starting the
  missing journal server with an empty directory ends that wait.
