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
