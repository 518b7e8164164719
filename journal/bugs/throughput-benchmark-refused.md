# NNThroughputBenchmark failed at its first call

- **Found by** `ExternalClientsTest`, once CI ran it.
- **Cause.** The tool asks the client port for the block pool ID with `NamenodeProtocol.versionRequest`. Since the ports were
  separated, only the storage port served that protocol.
- **Fix.** Both ports serve that one method.
- **Open.** `blockReport` registers storage nodes on the client port. Allowing that would bypass the storage port's authentication.
- **Tests.** `throughputBenchmarkRunsEveryClientOperation`, and the expected failure `throughputBenchmarkRunsBlockReports`.
