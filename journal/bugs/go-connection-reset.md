# Open: the Go client fails a call whose connection is reset

- **Found by** a model, when it built the [watchdog](../pause-detection.md#the-go-client).
- **Cause.** Release 2.3.0 repeats a call only after a failed write or a `StandbyException`. It returns every read error to its caller.
- **No change.** A killed or paused server cannot send that exception, and the watchdog has neither the call ID nor the SASL keys.
  Without the reset, this client has no timeout and waits for the whole pause, which may never end.
- **Test.** `GoClientTest.repeatsCallAfterClosedConnection`, an expected failure. `repeatsCallAfterStandbyException` is its control.
