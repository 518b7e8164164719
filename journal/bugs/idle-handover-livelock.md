# Handovers kept a retrying client from the active

- **Found by** an independent model tester: on an idle cluster, one `mkdir` failed after 159 s and 12 handovers.
- **Cause.** Any retry at a standby counted as evidence against the active. That standby took over while the client slept, and
  the client then tried the former active. Calls at a standby also reset the backoff, and readiness was ignored.
- **Fix.** The evidence is now that of forwarding: a rejected call has returned within one epoch. That call is forwarded, so its
  client stays with the successor. Only calls at an active reset the backoff, and a standby that reports itself unready is skipped.
- **Tests.** `ForwardingTest.onlyAReturningCallIsEvidenceAgainstTheActive`,
  `ReadinessScenarioTest.activeThatNoClientReachesKeepsItsRoleIfNoStandbyIsReady`.
- **Cost.** The handover needs two of a client's timeouts instead of one.
