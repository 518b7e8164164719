# A journal server that stored nothing was reported as `up`

- **Found by:** two independent model testers.
- **Symptom:** with hung syncs, or without a connection from the active, a journal server stayed `up` with a sync latency of
  5 ms. `admin status --wait` succeeded, and the runbook's next step stopped the service.
- **Cause:** the state was only the server's voter flag, and the latency changed only when a sync completed.
- **Fix:** each journal server compares its synced position with the others' commit position (`JournalProgress`), so the
  command, `/ready` and the metrics agree. The latency includes a pending write, which is a disk error after 5 s.
- **Test:** `JournalHealthTest`, `BadDiskScenarioTest.syncLatencyIncludesAHungSync`,
  `CheckpointDiskFaultTest.idleJournalServerReportsAHungDisk`.
- **Cost:** each journal server polls the others once per second, and an idle one writes its state file every 5 s.
