# Listing a file with 1.5 million replicas made the active step down

- **Found by** an independent model tester, once: 3,000 blocks at replication 512, with no answer after 3 minutes.
- **Cause, by reading.** The reply had no bound. Encoding it blocked the event loop, the server then closed the connection for
  exceeding its buffers, and the client repeated the call.
- **Fix.** The call fails with an `IOException` once a file's locations exceed 32 MiB. Readers request ten blocks at a time.
- **Test.** `LocationLimitTest`.
- **Cost.** HDFS answers such a call up to its client's limit of 128 MiB.
