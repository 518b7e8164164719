# Lowering the lease timeout caused repeated takeovers

- **Found by:** a model tester, by reading.
- **Symptom:** journal servers that were restarted with less than an eighth of the previous `journal.lease-timeout` ended every lease.
- **Cause:** a namespace server derives its heartbeat period from its own setting.
- **Fix:** it sends that setting in its first message, and the journal server applies the longer one.
- **Test:** `FailoverScenarioTest.activeWithALongerLeaseTimeoutThanTheJournalServersKeepsItsLease`.
- **Cost:** a lower value takes effect only after both kinds of server have restarted.
