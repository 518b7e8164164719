# Open: an unverified checksum report can be forgotten

- **Found by** reading.
- **Symptom.** After a failover, or beyond 64 waiting reports of one user, a corrupt replica stays offered until it is reported again.
  A reader that verifies checksums detects the damage, reads another replica and repeats the report.
- **Cause.** Any user can name any replica, and the active [verifies](../replica-exclusions.md) at most ten per second, so the queue needs a limit.
- **Test.** `ReplicaVerifierTest.verifiesEveryReportOfOneUser`, an expected failure. No test shows the failover case.

| Considered, not built | Reason |
|---|---|
| Trust the report, as HDFS does | Any user could exclude the replicas of any file. |
| A higher or shared limit | It moves the limit, and does not survive a failover. |
| Reply after the verification, so that the client repeats the report | The client reports inside `read()`. It would wait for every queued verification although it has an intact replica. |
| Journal the queue | It needs a new record type with its own expiry and memory accounting, and still a limit. |
