# A planned failover made Go clients fail for 5 s

- **Found by** an independent model tester: 11,492 of 25,244 operations failed in four handovers.
- **Cause.** The Go client avoids a server for 5 s after a rejection, and both servers briefly rejected calls.
- **Fix.** For 6 s after a handover, the former active forwards the calls that have no retry count. Any standby holds such a call
  for 50 ms, which covers a kill that the client notices first.
- **Rejected.** Holding calls only until the successor serves: a client that the successor has rejected in the 5 s before the
  handover, such as a new one, would still have no server left.
- **Tests.** In `ForwardingTest`: `formerActiveServesAClientWithoutRetryCountsUntilItMayUseTheSuccessor`,
  `secondHandoverClosesNoConnectionOfAForwardedChange` and `callWithoutRetryCountWaitsForAnImminentTakeover`.
- **Cost.** These clients wait half a second in a handover, and 50 ms when they try a standby.
