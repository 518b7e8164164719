# A short overload became a long outage

- **Found by** a model tester on release 0.2.0: 2,000 clients listed a directory of large files once. Unrelated clients stalled for
  48 and 93 s, with up to 10 false failovers.
- **Cause.** All reads of a confirm round ran in one task. Meanwhile the event loop sent no reply, passed no lease probe and saw no
  closed connection, so it executed every attempt of clients that timed out. A client that had timed out twice was also
  forwarded, and the active never learned that it had left the standby.
- **Fix.** `ReadScheduler` yields after 10 ms, skips closed connections, and serves a backlog round-robin by user. The active closes
  a forwarded attempt when a later attempt of that call arrives by either route. That also keeps an abandoned attempt from taking
  the result of a suspended walk.
- **Also, by reading.** An active whose only client waited for a long call counted as unreached, and could hand over. Each slice
  of that call now counts as contact.
- **Tests.** `OverloadTest`, `ForwardingTest.activeSkipsAForwardedAttemptOnceALaterOneArrives`,
  `RequestPipelineTest.everySliceOfALongCallCountsAsClientContact`.
- **Rejected.** A cancellation message from the standby: a released active would close the channel on it.
- **Cost.** One clock read per read call.
