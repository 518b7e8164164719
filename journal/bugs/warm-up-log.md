# The warm-up wrote false lines to the server's log

- **Found by** a model's audit of release 0.2.0: "Stepped down" and "The lease has expired" appeared on a healthy standby.
- **Cause.** The scratch servers and their journal server use the same static loggers as the real server.
- **Fix.** A server's log drops lines below `ERROR` from the warm-up's threads, except the warm-up's own.
- **Test.** `WarmUpTest`.
