# Replacements of weakened tests, and reviews of changed ones

[Independent checks](independent-checks.md#changed-tests) found tests that had become less strict. No replacement showed a bug in
the product.

| Test | What it checks now |
|---|---|
| `DifferentialTest` | HDFS decides both documented differences, instead of qjfs's own answer. A denied traversal is required exactly if HDFS's `getFileInfo` denies it. An overwrite may be denied by the sticky bit, and must not succeed, exactly if the owners and modes in HDFS protect the entry. |
| `StorageRequestFuzzTest` | `commitBlockSynchronization`, which moved to the block manager, during running recoveries. A call must succeed. |
| `RequestFuzzTest`, denied deletes | The inode that the error names must really be protected. Requiring the same inode in both runs was wrong: a subtree can have several. |
| `RequestFuzzTest`, `concat` | Random requests alone must make every method succeed. `concat` succeeded once in seven seeds, so the original check depended on luck. With two more seeds of mostly writes, it succeeded 17 times. |
| `MemoryLimitTest` | The first create after the failover is refused. The files that still fit are created before the kill. |
| `RateSearchTest` | The original bounds of time and result hold for the search before its refinements, of which there are at most three. |
| `FailoverTest` | Every case has the default configuration, also a handover with 500 connections. The preconnecting one has its own cluster. |

A model that did not write these changes reviewed them by reading:

| Change | Verdict |
|---|---|
| `NodeIdentityTest` (5943d6f) | As strict. It sends the real call, and the foreign host goes first, while a command awaits the result. |
| The simulation ignores flipped bits in rollback copies | Ignoring the damaged copy is right, because it has no redundancy. Ignoring the server's other copies too was weaker. |
| `ReplicaSafetyTest` waits an hour (seed 430) | Accepted. It waits only after a corruption that left an excess replica, which the documented rule keeps for that hour. The final assertions are unchanged. |
| `RollbackTest` expects later deletions (ba2b246) | Accepted. The deletion is still required, with the same timeout. Before a higher block ID exists, the replica may belong to an edit that the server has yet to see. |
| `ReadinessScenarioTest` stops storage faults (0e89de5) | As strict. Its two affected tests need one ready standby, which those faults could prevent. Assertions and timing are unchanged, and the other tests keep the faults. |
| `StorageRequestFuzzTest` (669a5c8) | As strict, together with the random decisions of `RequestFuzzTest`. In one instrumented run, 290 results reached a running recovery. |
| `RollbackScenarioTest` (6f63f25, 3e11743) | The first restores the original expectation. The second replaces a length that also matched without any location; it does not check the replicas' lengths. |

## Tests for earlier fixes

| Fix | Test |
|---|---|
| A failure in the block manager reaches the fatal error handler | `BlockFailureTest` |
| `qjfs data-node` repeats a refused registration | `RefusedRegistrationTest` |
| A stopping server waits for its background tasks | `ShutdownTest` |
| The benchmark counts no false failovers on a running cluster | `BenchCommandTest` |

A first `ShutdownTest` stopped a real server during its warm-up, and passed without the fix.
The limit of direct buffers is still tested only through the JVM's effective option.

## Seed 4227 of `ReplicaSafetyTest`

The cause of its single failure stays unknown, and [its mechanism is gone](replica-deletion.md). Seeds 4220 to 4235 pass. We looked
for a source of nondeterminism in today's code: three maps are keyed by a node's identity hash, but no result depends on their order.

## Changed tests of 0.4.0

A model that wrote none of the changes compared the tests with those of 0.3.0. Of 1,101 test methods, 51 have no successor of the same name, and one
has fewer assertions. All 219 mutation patches still exist. The changes that a line below names were read as diffs; the others, which alter only
a setup or a wording, were judged by their descriptions.

| Change | Verdict |
|---|---|
| `BlockLocatorTest.ordersHostOfClientFirst` was dropped with the old read order | **Weaker:** no test covered the new order. `ordersLocationsByHostRackAndZoneOfTheClient` now covers host, rack and zone, for rows and records. |
| `HeapCommitTest` | **A weaker claim**, but the old test was an expected failure that checked only two flags. The README keeps the known issue. |
| `MonitorServerTest.clientThatNeverReadsIsDisconnected` | The timeout is gone: such a client now stays until the port is full. The test still shows that it excludes nobody. |
| `FailoverScenarioTest` waits 600 ms instead of 200 for a handover | Accepted. The product now waits one lease timeout on purpose, and a new test requires that wait. |
| CPU placement (27 tests), client redirection (4), the private RPC server (2), handover preconnecting, protocol version 2, upgrades from 0.2.0 | The mechanisms are gone. |
| `DifferentialTest` | Stricter. Its assertions moved to a helper, and HDFS's state alone decides the expected denial. |
| `FailoverTest`, `ReleasedDataTest`, `FatalErrorsTest`, `FaultScenariosTest`, `RpcLimitsTest`, `PathHintTest` | As strict: the same assertions, or more. |
| `RestrictedHostTest` | As strict. It counts all open sockets, within the same time. |
| `ReplicaPlacementTest` expects a stale node as the last target | The intended change. A stale node is still not chosen while a responsive one suffices. |
| The simulation accepts a log end in a formerly purged range, and waits once per 2,000 copied edits | Accepted. The first needs a durable promise and epoch, and applies only after a rollback. The second still fails without progress. |
| Seven system tests use a lease of 5 s | Accepted, because none examines failure detection. They no longer notice a pause between 0.4 and 5 s. |
| `RetryTableTest.snapshotReleasesItsPagesOnceWhenWritten` | As strict. A second pin shows that writing releases exactly the snapshot's own, and that closing releases no other. |
| `killNode` and `terminateNode` discard the retained memory | As strict, because the older tests still reach the copy and the checkpoint. But the default restart is then covered only by `RetainedMemoryTest`, `failover-kill` and every other kill of `qjfs fault-test`. |

## A second reading of later changes

By a model that wrote none of them.

| Test | Verdict |
|---|---|
| `ReplicaSafetyTest` | Stricter: it has new runs. The spread check now skips blocks of an erased node, but no earlier run combined that check with an erasure. |
| `OverloadTest`, `RollbackReportTest`, `HeapCommitTest`, `WatchdogTest` | Stricter: cases were added, and no assertion changed. |
| `ReleasedDataTest` | As strict. All checks still run for each release, and for its backup in `ReleasedBackupTest`. The old disk now returns to a cluster that has been read from, not to a fresh one. |
| `LongFailureTest` | It no longer notices a *bounded* wait for a slow journal server outside the protocol classes; inside them, the simulation bounds it at 2 ms. An unbounded wait now always fails. Accepted, because the old limits measured the machine. |
| `LoadCostTest` | Narrower: it finds the quadratic probing that it was written for, but no other slow step. Accepted for the same reason. |
| `RpcServerTest`, `ClientRedirectionTest` | Five tests went with the code that they tested, which is now in `experiments/`. |
| `AuditDurabilityTest` on one journal server | **Weaker**, and restored to three: with one, a takeover never chooses between logs of different lengths. |
| The other classes on one journal server | As strict for their subjects. None names or faults a journal server. |

## Changes for snapshots, erasure coding and the release

By a model that wrote none of them, from the diffs. No test was run for these verdicts.

| Test | Verdict |
|---|---|
| `DifferentialTest` | **Weaker in one point, and restored:** it compared only whether a block has a location, so a repeated location passed. The seeds and operations are unchanged, and a deferred difference still fails its seed. The ignored `getQuotaUsage` of trees was never compared before. |
| `FileContentFaultTest` now always takes snapshots | The same assertions on a mixed workload. Only files newer than the last snapshot still free their blocks or are truncated in place. Accepted, because a second run would take minutes. |
| `ContentRecorder` | Stricter: a missing file and any failed final read are violations, and files whose write failed stay checked. Weaker only in that it excuses, and counts, an unchecked exception of a read that overlaps a removal, also for replicated files. |
| `FaultTestCommandTest`, `ReloadTest`, `ClientLimitsTest`, `RestartPointModelTest` | Stricter: cases were added, and every earlier assertion and limit remains. |
| `TakeoverHistoryTest`, `StandbyWarmUpTest` | Unchanged since their deletion in the merge. `FailoverHistoryTest` and `ScratchClusterTest` succeed them. |
| The simulation counts one more client in flight | Right: the striped writer is that client. At feature level 0, where it does not run, the bound is one change too lenient. |
| `ReplyChecker` subtracts what snapshots keep | As strict without snapshots. With them it checks the live totals, but not the subtracted fields. |
| `ReplayChecker`, `ImageLayoutTest`, `DocumentationTest`, `JournalMembersTest`, `PipelineFixture` | As strict. |
| `SnapshotMethodsTest.readAddsNoImage` | The behavior changed on purpose. Its assertions remain for the case without memory, and both cases now check the snapshot's time. |
| `SnapshotModelTest` | As strict: 8% of the steps became reads, and 150 more steps keep the number of random calls. |
| `RetainedMemoryTest.memoryThatMayBeWrongIsDiscarded` | Stricter: the first answer must be right. A rebuild after a digest mismatch remains in `DigestMismatchTest`, but no longer starts from retained memory. |
| `LongFailureTest`, 4,000 reports | As strict: every node must report, and repeated reports now fail. Only the minimum rate is gone. |
| `Workload.waitForChanges`, `GrayFailureTest`, `SelfHealingTest`, `HdfsRegressionTest` | The same conditions, with a timeout from the last progress. A purge or checkpoint that never comes still fails, after 20,000 changes. A cluster that serves very slowly now passes; the benchmarks measure that. |
| `ReleasedDataTest`, `ReleasedBackupTest`, `ReleasedDataNodesTest` | As strict for the earlier releases. A backup of 0.4.0 must have no token; its retry outcomes are not compared. |
| Four regenerated mutation patches | Each still breaks the rule that it names. |
| `ReadinessScenarioTest`, omitted nodes | The same two states are required, but the test now marks the nodes itself. **Narrower:** `IndexCopyTest` covers the marking, and this test no longer leads from a copy to the readiness. |
| `ForwardingTest`, retries with five servers | As strict. The renewal after a minute went with that behavior, and a retry late in an epoch must now be rejected. |
| `ReplicaRepairTest.copiesAgainAtOnceIfTargetHasRestarted` | Stricter: the restart now has a new client ID, as a real one has, and a new test covers a registration without a restart. |
| The history checker unwraps the exceptions of Apache's Router | The inner class must still be the expected one. Slightly weaker without a Router, where a wrongly wrapped exception would now pass. `DifferentialTest` compares the outer class. |
| Audit scenario `client-paths` | Stricter: the active must answer no read, instead of the standby more than 200. It now polls `getFileInfo`, not block locations. |
| Audit scenario `balancing` | The balancer is ended after 120 s, so its own termination is not checked. A move is still required. |

| Benchmark definition | Verdict |
|---|---|
| `recoveryMs` counts earlier calls from the end of the load | Right: their wait during the overload is no recovery time. But the figure is the longest wait, not the time until normal service. Calls that took 1.5 s throughout the phase would give 1,500 ms, so it shows "normal within 2 s" only approximately. |
| `establishedNormalServiceMs` | **Narrower than the target**, which covers every client. It omits only calls that were due before their client's first reply, as described. It must stand beside `normalServiceMs`, never in its place. |
| Simulated nodes throttle their attempts to reach a dead server | A lighter load on the benchmark's machine than real DataNodes cause. A returning server gets its first attempt up to 10 ms later, and then all of them. |

### Dependence on the machine's speed

One system test asserts on elapsed time: `ClientRetryTest` allows a minute for a timeout of about a second, to tell it from Hadoop's two minutes.
In one CI run on a host that lost 40% of its CPU time, seven tests took 34% to 62% of their `@Timeout`; `RunbookTest` took 370 of 600 s.
They now have `@ProgressTimeout` with the same number, which runs from the last finished command or wait. The other tests stayed below a third.
The durations of single waits were not measured.

A second model read the checker's own edits. `@ProgressTimeout` no longer bounds a test's total time, but every wait keeps its own timeout, and no assertion changed.
The list of permitted jars in `MonitoringTest` and the count of repeated locations in `ResultFormatter` are stricter than before.
