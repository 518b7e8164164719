# Design review

A model that wrote none of the code followed a create, a read and a takeover, then rebuild,
checkpoint, purge and shutdown. The first three read in one direction. All defects but one were in
process wiring, which the simulation replaces with its own.

Read: qjfs-server except most of monitoring, the journal client's roles, RPC connections, most client
methods, and the parts of the store and block index that threads share. Not read: the journal's log
and segment code, tree editing, replica repair, SASL, and the tools. Searches for duplicates, unused
members and tests without assertions covered every module.

## Defects fixed

| Defect | Fix | Test |
|---|---|---|
| `close` waited 10 s for the sequencer and then unmapped the store, while the journal still supplied edits | Close the journal first; wait without a timeout | `NamespaceServiceTest`\* |
| A running checkpoint retained the old store during a rebuild, so both had to fit in memory. A snapshot requested during `close` blocked checkpoints for 120 s. | `SnapshotSource` fails both | `NamespaceServiceTest`\* |
| After a second digest mismatch that a checkpoint found, the log said that only an operator could promote the server, but it stayed eligible | `Sequencer.handleDigestMismatch` handles both sources; an active hands over | `NamespaceServiceTest`\*, `RequestPipelineTest` |
| Each retry of `saveNamespace` queued another full checkpoint, without a bound | Waiting requests share one | `NamespaceServiceTest`\* |
| If the lease holder's new claim failed in its first step, the server kept holding calls instead of sending clients elsewhere. Two classes reported that state. | Only `QuorumJournalClient` reports it | `FailoverScenarioTest`\* |
| Block threads passed violated invariants to an uncaught exception handler that did not exist. An `Error` silently cancelled periodic checkpoints and purges. | Both terminate the process | `FatalErrorsTest` (the handler only) |
| A failure in the retry table would have rolled back and repeated one batch without end | The second rejection is fatal | `RequestPipelineTest` |
| Shutdown unlocked the data directory and exited while background tasks still had temporary files | Wait up to 5 s for them | None |

\* Seen to fail without the fix.

No test ran a rebuild after a digest mismatch on real processes; `DigestMismatchTest` now does.

Also merged: four copies of `sendEmptyReply`, two more native linkers, one more recursive deletion.
Removed: `JournalClient.suspend` and four unused accessors.

## Checks that were changed after a failure

| Check | Verdict |
|---|---|
| `Fencing` accepts an older epoch from a server that lost its promise | As strict as P2. It requires that the simulator damaged that disk and that the server does not vote, which equals a restart. The checks for one winner per epoch and for commits of a deposed writer are unchanged. |
| `ExactlyOnce` compared only the number of targets of a retried `addBlock` | Too weak: it ignored their identity, their order and the offset, and accepted any omission from a server older than three heartbeats. It now compares all three, and excuses only a node that has not registered with the answering server. Seed 1 catches reversed targets. The omission was a real limit of P4 in 0.1.0. |
| `FileModel.applyWrite` expects `FileNotFoundException` for a file that was recovered and renamed | As strict. Each state still has exactly one permitted result, and the call must fail and change nothing. Only the exception class differs from HDFS, as documented. |
| `WriterRecoveryTest` renews its live writer's lease every second | As strict. With the shipped configuration the stock client renews every 30 s, so the test's hard limit of 12 s rightly expired the lease. No assertion, fault or limit changed, and the dead writer's test still needs expiry. |

## Second review: the speed work after 0.1.0

Another model read the changes since 0.1.0 to all server modules, and most of those to the tools and tests. A create and a
takeover still read in one direction. It found no lost data and no wrong answer.

| Defect | Fix | Test |
|---|---|---|
| The JVM limits direct buffers, which hold the retry table, to `-Xmx`, and the sizing guide recommends lowering that. With `-Xmx96m`, 45,000 long error replies terminated both namespace servers. | The launcher sets the limit; both servers then survived 148,000 | `MemoryLimitTest` (the option only) |
| Each file that the caller added to a large sticky directory restarted its listing, so a subtree check never ended | A log entry names the user whom it cannot affect | `SubtreeAccessTest`\* |
| Equal calls on different event loops overwrote each other's progress in a walk | The walk with more slices stays | `SuspendedWalksTest`\* |
| A denial that the change log found named an inode ID instead of a path | The path, unless the ancestors have more than 4,096 entries | Seed 10 of `RequestFuzzTest`\*, before the change below |
| A report callback that never ran retained its request outside the byte limit | The timer clears the reference | `DelayedCallsTest` |
| A handover without a target chose the lowest ID instead of the most caught-up standby | Ordered by txid | `FailoverControlTest` |

`TakeoverPreparation` now has the warm-up and group prefetch decisions that `NamespaceServer` had. Four copies of a name's
encoding were merged.

One check changed: `RequestFuzzTest` no longer compares *which* protected inode a denied recursive delete names. With two
of them, a prepared check may find the other first (seed 11; CI runs seeds 0 to 5). It still requires the same result.

Checks that found nothing:

- Every test on `NamespaceFixture` now replays its edits through `EditCompactor` and compares the digest and the summary.
  That includes the request fuzzer, which was run with 30 seeds of 20,000 requests. It fails if a folded file
  does not raise its directory's time.
- Three namespace servers ran as an unprivileged user with CPU placement forced on, once with an empty
  `/sys/devices/system/cpu`. 560 stock clients had no failed call through three preconnecting handovers and a fourth whose
  successor was killed meanwhile. 8,000 reset, truncated or malformed connections left no descriptor open.

## Third review

A third model compared each check that had been replaced since 0.1.0 with its predecessor.

| Check | Verdict |
|---|---|
| Rank tests replace those of `CommandBarrier` | Stricter. The removed cases tested only the removed mechanism. `ReplicaSafetyTest` now fails when a node accepts a deletion of the last replica, and commands outlast their sender. Its minimum of deletions had begun to count repeated commands; it counts removed replicas again. |
| System tests run without the optimizing compiler | Weaker for races, with unchanged assertions. `FailoverTest`, which tests three promises and the preconnecting handover, has the compiler again, like the fault tests. `-Dtest.jvmOptions=` restores it for all. |
| `RequestFuzzTest` ignores the text of some denials | Too weak: it ignored the user and path of every sticky bit denial, also for a single file or a rename's destination. It now ignores only which inode *below the removed path* is named. 40 seeds pass. |
| `ExactlyOnce` excuses an omitted target after 3 s instead of 0.6 s | Stricter: the bound is the age from which a server may omit a target. |
| A fifth of the simulated deletions take up to 8 s | A harder fault with a weaker check: it ran only at the removal, when the block could have been deleted or copied. It now runs at the acceptance, and no replica with an accepted deletion counts. |
| Half of the simulated servers compare reports by checksum | As strict. No invariant depends on the option, and the other half runs the former path. |

It then read each later change as it landed. It found no defect in the parallel replay.

| Defect | Found by | Fix |
|---|---|---|
| A late incremental report with the old stamp removed the journaled locations of a recovered block | Reading; `DelayedReportTest` then failed under CPU contention | Only a full report replaces them |
| A target that never reports stayed a location for two periodic scans after its node's full report | Seed 51 of `ReplicaSafetyTest` | Two early scans |
| A new connection could wait for the whole queue of group refreshes | Reading | It starts its own lookup |
| `SuspendedWalksTest` passed without the lock that it tested | Reading | A concurrent slice fails it |

| Later change of a check | Verdict |
|---|---|
| `ExactlyOnce` compares the bytes of every reply | Stricter: no omitted target is excused any more. |
| `ReplicaSafetyTest` requires the block's lowest replication instead of one replica | Stricter |
| `StorageRequestFuzzTest` replaces byte mutations of five fixed requests | Stricter: it adds boundary values in every field. 1.2 million requests caused no exception; without the check of `curRpc`, seed 0 fails. |
| The rate search has a deadline | The limits of an attempt are unchanged. Its smaller batches change the workload. |
| A scenario's verification does not wait for reports of deletions | As strict for files. The digests of `heavy-operations` may now be compared before the whole subtree is freed. |
| Simulated nodes send a heartbeat before they register again | An easier workload, but that of a stock DataNode: a node keeps its pending reports for a new active. `DelayedReportTest` covers lost reports. |
| The stalled journal test times 200 `mkdirs` calls instead of 1,600 changes of the workload | It failed once at a load average of 68, with 47.8 s against 40 s: it also timed the test's own reads and history checks. The bound is the same, and fewer than a third of the calls may take 200 ms. At a load average near 50 they took 1.0 to 2.2 s in all; with two stalled servers, 65 s. Another model checked this change. |
| `ReleasedDataTest` derives a restored digest with the code under test | Sufficient: the server recomputes the digest from all records, and the listing is still compared with the fixture. |

## Not fixed

These come from reading release 0.2.0; none was reproduced then. [Replica exclusions](replica-exclusions.md) and the
[caveat review](caveat-review.md) have since fixed the second item, and CPU placement is now an [experiment](../experiments/cpu-placement/README.md).

- An edit, or a read of a block with an unreadable replica, can wait for a low-priority report thread that holds its row.
- As in HDFS, `reportBadBlocks` needs no permission, and `getBlockLocations` reveals whether a file exists below a directory
  without execute access.
- The harness sets affinities with `taskset`, although
  `ThreadScheduling` has the system call.
- The store and the retry table have separate hash functions, and the store and the protocol separate varint codecs. They
  belong to separate formats and are on hot paths.
- `PlacementPolicy` measures the machine, follows other processes' locks, requests pauses and assigns CPUs. No system test
  enables it on fewer than 16 cores.
- After a restore, block IDs grow with the date. From January 2028 they exceed the fast path of `ReportDecoder`, which takes
  eight bytes, so full reports of new blocks decode more slowly.

## Proposals of the review of 0.3.0

| Proposal | Outcome |
|---|---|
| Enforce the package layers | `config/package-layers.txt` has the order that the code had; no class had to move. A test for cycles alone had allowed any order. |
| Servers without the tools' jars | 45 jars instead of 148. `MonitoringTest` lists the permitted ones; its former list of forbidden ones missed three native libraries for macOS and Windows. |
| One replica classification, one majority, a reader that applies pending changes | `ReplicaClass`, `Majority`, `CurrentIndex` |
| Remove CPU placement, preconnecting, `TakeoverWarmup` and the code for programs before 0.3.0 | Done ([measurements](special-mechanisms.md)). Every reader of stored data remains. |
| One sealed state for "locations are known" | Rejected. The flags of `LocationCoverage` are not exclusive: whether locations were copied, whether most are present and whether the initial reports have ended vary independently, and its predicates also depend on the time and the epoch. |
| Each target's process ID in `BlockConstruction` | Not done. It changes a stored format, and the old records would still need their reader, so there would be three mechanisms instead of two. |
| One heartbeat sequence number | Not done. Its three users decide on deletions and recoveries, and no defect was traced to the repetition. |
| Bouncy Castle in `PemFiles` | Rejected. The parser is one regular expression; the JDK decodes the rest. Servers would load a signed jar at each start. |
| A fork-join pool for `ParallelRanges` | Rejected. Each worker owns state, runs at a low priority, and must have stopped before native memory is freed, even after a failure. A failed fork-join task does not wait for its siblings. |
| Rename `obstacle` and `mark` | Internal uses of `obstacle` are renamed. `claimObstacle`, `takeoverObstacle`, `obstacles`, `journal.mark-directory` and the `STARTED_*_MARK` events are read by operators and by 0.3.0 during an upgrade, so they stay. |
| Unique class names | No two product classes share a name. Seven names recur between test tools that never meet, and two between the storage simulator and the product, which deliberately share no model. |

A search for runs of six equal lines found 50 pairs. Nearly all are parameter lists of an interface and its implementations, or test setup.
One in `StatusMethods` was logic, and was merged. A search for unreferenced members found four methods.
