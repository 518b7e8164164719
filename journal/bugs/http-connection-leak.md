# The HTTP ports stopped answering after aborted requests

**Found by** an independent model tester: status, `/ready` and the metrics stayed unavailable until a restart.

**Cause.** If the JDK's `HttpExchange.close` fails to flush a response, it closes the socket without telling its server, where the
connection counts toward the limit of 512 for ever. A client that never read its responses also kept one of the 64 threads.

**Fix.** Both servers close the body streams themselves, so the exception reaches the server. The unauthenticated port interrupts a
request after 30 s. The JDK's response timeout was no option, because it would also end checkpoint transfers.

**Test.** `MonitorServerTest`.

**A wrong guess.** Vanished clients do not keep the RPC server's budget for large requests: each loses it after the stall timeout
(`RpcLimitsTest.silentClientsReleaseTheBudgetForLargeFrames`).
