# A planned failover stalled clients with Hadoop's default backoff for 4 s

- **Found by** the full-size benchmark, in six of six runs.
- **Cause.** [Preconnecting](../reconnection.md#connecting-before-a-planned-handover) had the active and then the standby reject a call.
  The client slept for about 1 s, returned to the former active, and slept for about 2 s more.
- **Fix.** `namespace.handover-preconnect` is off by default, so a call is rejected once, and Hadoop's first failover has no sleep.
- **Test.** `ClientFailoverTest.plannedFailoverRejectsNoCallWhileTheServerIsActive`.
- **Cost.** All clients connect at the instant of the handover. The gain of preconnecting was within the spread of its measurements.
  The full-size benchmark was not repeated.
