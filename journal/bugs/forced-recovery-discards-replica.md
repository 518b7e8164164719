# `force-recovery` gave up a running DataNode

- **Found by:** an independent model tester.
- **Symptom:** the file closed with a missing block, while a DataNode that had not reported yet had all 51,000 synced bytes.
- **Cause:** a forced attempt omitted holders without a report, with a heartbeat 2 s late, or with a command older than 10 s.
- **Fix:** it gives up only a stale or unknown node, and one that leaves a command unanswered for the maximum timeout.
- **Test:** `RecoveryScenarioTest.forcedRecoveryWaitsFor*`.
- **Cost:** a forced recovery waits up to 30 s for a node that has just stopped, and minutes for one that does not answer.
