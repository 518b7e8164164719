# How clients leave a frozen server

## The stock client's timeout

The obvious setting is `ipc.client.rpc-timeout.ms=1000` with a ping every 500 ms. Hadoop reuses that
key as the deadline of `close()` and as twice the lease renewal period, and applies it to YARN. With
it, `ClientRetryTest.closeOutlastsTheShippedTimeout` fails with "Unable to close file".

In the 3.3.6 and 3.5.0 jars, those uses call `Client.getRpcTimeout`, while the HDFS proxy calls
`Client.getTimeout`, which falls back to the ping interval when the timeout is 0 and pings are off.
We ship that combination: the same one-second timeout without the side effects.

The cost is that these clients do not ping, so a server that holds their calls cannot tell when their
timeout is near. It uses a timer instead: every 600 ms, on a connection with a retried call, it answers
one held call with `RetriableException`, which restarts the client's timeout.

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
