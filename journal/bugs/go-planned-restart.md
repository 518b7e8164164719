# A planned restart failed one call of every Go client

- **Found by** an independent model tester: after SIGTERM to the active, 16 of 16 clients got `EOF`.
- **Cause.** The Go client resends a call only after a `StandbyException` or a failed write. A former active
  [forwards its calls](go-planned-failover.md) for 6 s, so the client was still connected when the server exited.
- **Fix.** A server that had calls without a retry count around its step-down exits no sooner than 9 s after it, which leaves 3 s of
  rejections. Any server that has had such calls closes its listeners 300 ms before its connections.
- **Test.** `UncountedClientTest`.
- **A mistake of the first fix**, which a model tester found by reading: the waiting server counted as a ready standby. It is now
  unready and claims no epoch (`NamespaceServiceTest.drainingServerIsNotReady`).
- **Cost.** With such clients, stopping the active takes 9 s longer.
