# A pipeline recovery without a spare DataNode hung for minutes

- **Found by** an independent model tester: with two DataNodes and replication 3, an append was still in `getAdditionalDatanode` after 60 s.
- **Cause.** The call [waits for registrations](pipeline-replacement.md) for 10 s per attempt. Every shipped client timeout is
  shorter, so each retry restarted the wait, for as long as the server awaited reports: up to `storage.dead-timeout`.
- **Fix.** The attempts share one timeout, which starts once the initial reports have ended. The other waits of writers end with those reports.
- **Test.** `FileLifecycleTest.attemptsOfAPipelineReplacementShareOneTimeout`.
