# How clients leave a frozen server

> **Superseded in part** by [pause-detection.md](pause-detection.md). A watchdog now resets the connections of a paused server.

## The stock client's timeout

The obvious setting is `ipc.client.rpc-timeout.ms=1000` with a ping every 500 ms. Hadoop reuses that
key as the deadline of `close()` and as twice the lease renewal period, and applies it to YARN. With
it, `ClientRetryTest.closeOutlastsTheShippedTimeout` fails with "Unable to close file".

In the 3.3.6 and 3.5.0 jars, those uses call `Client.getRpcTimeout`, while the HDFS proxy calls
`Client.getTimeout`, which falls back to the ping interval when the timeout is 0 and pings are off.
`--fast-failover` writes that combination: the same one-second timeout without the side effects.

The cost is that these clients do not ping, so a server that holds their calls cannot tell when their
timeout is near. It uses a timer instead: every 600 ms, on a connection with a retried call, it answers
one held call with `RetriableException`, which restarts the client's timeout.

## Why that timeout is not the default

Release 0.2.0 shipped it to everyone. It failed `saveNamespace` and every call to another HDFS cluster that paused
for 2 s, and it left DataNodes and YARN clients with neither pings nor a timeout.

| Option | Finding, from Hadoop's source |
|---|---|
| A timeout per nameservice | None exists. `NameNodeProxiesClient` passes `Client.getTimeout` of the whole configuration, and the stock providers override only the connection retries. |
| A global timeout of 10 or 30 s | Still shorter than a NameNode's pauses, and too slow to be useful here. |
| Hadoop's timeouts with 1,200 attempts | A client would retry an unreachable cluster for hours, longer than the retry table keeps its record. |
| Hadoop's timeouts with nine more attempts (chosen) | With a base of 1 ms, attempts 10 to 24 have Hadoop's default sleeps, so no cluster loses time to recover. 24 timeouts of 2 minutes stay below the hour. |

A killed server is left at once with any of these. For a silent one, users choose `--fast-failover` or the provider.

## From 1 s to 400 ms

A stock client leaves a lost machine only by its timeout, and at full size 10,000 of them needed 130 to 220 ms more. A stall of 600 ms
therefore needs 400. The servers' keep-alive intervals shrank to match. Local clusters keep 1 s, because `dfsadmin` does not retry and
their cold servers share few cores. The provider's own timeout fell from 2 s to 1 s, because forwarding starts after two timeouts.

A DataNode's timeout fell from 60 s to 15 s. TCP doubles its retransmission interval during a partition, so nodes returned late.
After `gray-failure-storage --seconds 35` with 400 simulated nodes, the server was ready again in 21.0, 20.9 and 21.2 s with the old
value, and in 1.1, 1.1 and 5.5 s with the new one.

## Long calls

| What a server could send to a waiting client | Finding |
|---|---|
| A reply with an unknown call ID, or an empty frame | The client closes the connection. |
| `RetriableException` | `dfsadmin` calls each server through a proxy that does not retry. |
| The leading zero bytes of the frame length | Extends the wait only three times. |
| A header that repeats one field, sent byte by byte (chosen) | Works, also inside SASL. |

The lengths of the frame and of its header come first, and the client rejects an error reply that has a body. So a
reply that has begun cannot become an error: the server logs the failure and closes the connection. Other calls of
that connection wait. Both costs are acceptable only for `saveNamespace`, the one method that uses this.

## The provider

| Question | Options | Choice |
|---|---|---|
| How to abort a blocked call | Run calls on worker threads; interrupt the caller; close the socket | Close the socket, through a private socket factory. Workers add a hand-off to every call and must copy Hadoop's thread-local call ID. Our interrupts could not be told from the application's. |
| How to recognize the new active | `getServiceStatus` with an epoch; `msync` | `msync`. `HAServiceProtocol` accepts no delegation tokens, so YARN tasks could not call it. `msync` succeeds only after a confirm round, is held during the takeover, and opens the connection that the resent calls need. |

The rejected options were not built.

## Measurements

`experiments/client-stall/ClientStall.java`: longest create and close, in ms, of one thread per kind
of client, on an otherwise idle local cluster with default settings on 8 cores.

| Client | Freeze, stock | Freeze, provider | Kill, stock | Kill, provider |
|---|---|---|---|---|
| 3.5.0, simple | 1020, 1022, 1016 | 506, 492, 482 | 51, 67, 47 | 51, 61, 48 |
| 3.5.0, Kerberos with privacy | 1028, 1039, 1029 | 506, 501, 514 | 69, 68, 50 | 92, 77, 61 |
| 3.5.0, token with privacy | 1028, 1034, 1019 | 506, 509, 537 | 66, 76, 64 | 75, 81, 59 |
| 3.3.6 on Java 17, simple | 1016 | 498 | 42 | 42 |

Thousands of simultaneous Kerberos handshakes have not been measured. Hadoop's client sleeps for up
to five seconds if a server fails in the middle of a Kerberos handshake.

## Threads that share a connection

Hadoop opens a connection under its lock. After a failure, each thread that waited for the lock opens another to the same server. With Kerberos, 22 threads
of a stock client therefore needed 5 to 9 s to leave a frozen container, whose kernel still accepts. No setting changes that. The provider now refuses
a server for 200 ms after it has left it. Before, the 24 threads of `SilentHandshakeTest` opened 22 connections, and the test took 4.4 s instead of 1.7.
