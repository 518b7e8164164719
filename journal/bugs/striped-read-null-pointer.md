# A read of an erasure-coded file ended in the client's NullPointerException

- **Found by:** the file content test, in one of 4,205 reads, while a DataNode was down.
- **Suspicion:** a group with too few locations, or a reply that the client cannot parse.
- **Cause:** the client's, HDFS-17893. After a failed connection, `DFSStripedInputStream` fetches the locations again. Any `IOException` of that call
  makes `StripeReader` close the stream, which releases its decoder, and the stream's own retry then uses the decoder.
- **Evidence:** the reader logged its failed connection at 55.462, the audit log has a `deleteSnapshot` at 55.480, and the reader stopped at 55.559.
  It did not log the lost node, which follows every successful fetch. So the fetch failed, and `FileNotFoundException` is the right reply.
  The audit log has no reads, so that reply itself was not seen.
- **Fix:** none in the server. Hadoop's development branch no longer closes the stream.
