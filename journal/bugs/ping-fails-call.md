# A ping failed the waiting call of a client that does not retry

- **Found by** an independent model tester: with a `host:port` URI, `close()` threw `RetriableException` while a report was late.
- **Cause.** The server answered each ping by failing a waiting call, to restart the client's timeout. Only a failover proxy retries that.
- **Fix.** It does so only on a connection with a waiting retry, as the keep-alive timer already did.
- **Test.** `RequestPipelineTest.pingFailsNoCallOfAClientThatIsNotKnownToRetry`.
- **Cost.** The first attempt of a call that waits for longer than its client's timeout now times out once.
