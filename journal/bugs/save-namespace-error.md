# A late failure of `saveNamespace` closes the connection instead of reporting its error

- **Found by** a model, when it built the [keep-alive bytes](../client-failover.md#long-calls). **Open.**
- **Cause.** The first bytes of a reply fix the lengths of its frame and header. Hadoop's client requires an error's header to fill
  the frame, and a success to have a body after it, so a reply that has begun cannot become an error.
- **Considered.** Without the bytes, a client with `--fast-failover` times out on every large checkpoint. The server cannot tell
  that client from others. Ending the header early with an end-group tag fails the client's parser. The 3.5.0 client checks the
  length before it reads an error's text, also for a fatal one. `saved=false` would fit the frame, but means that no checkpoint was needed.
  The few bytes that both replies share would only postpone the limit by about a second.
- **Test.** `ClientRetryTest.longCallReportsItsError` is expected to fail. The server logs the cause.
