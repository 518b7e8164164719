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
| `ExactlyOnce` compared only the number of targets of a retried `addBlock` | Too weak: it ignored their identity, their order and the offset, and accepted any omission from a server older than three heartbeats. It now compares all three, and excuses only a node that has not registered with the answering server. Seed 1 catches reversed targets. The omission is a real limit of P4, now in docs/promises.md. |
| `FileModel.applyWrite` expects `FileNotFoundException` for a file that was recovered and renamed | As strict. Each state still has exactly one permitted result, and the call must fail and change nothing. Only the exception class differs from HDFS, as documented. |
| `WriterRecoveryTest` renews its live writer's lease every second | As strict. With the shipped configuration the stock client renews every 30 s, so the test's hard limit of 12 s rightly expired the lease. No assertion, fault or limit changed, and the dead writer's test still needs expiry. |

## Not fixed

These come from reading the code; none was reproduced.

- The audit queue is bounded by count (2^18), not by bytes, and an entry retains its request. With a
  stalled audit disk, large `setXAttr` or `concat` requests could exhaust the heap.
- `updatePipeline` or `updateBlockForPipeline` with an unknown block scans every open file on an event
  loop, and any client may send it. Since fixed: [replica-waits.md](replica-waits.md).
- A violated invariant in a small incremental report, which runs on an event loop, only closes the
  connection. A block row could stay locked; the progress timeout would then cause a failover.
- The warm-up's scratch cluster accepts simple authentication on loopback even with Kerberos. It holds
  no real data, but a violated invariant in it terminates the real standby.
- `getContentSummary` checks permissions on only 1,000 entries, so totals can include unreadable
  directories. Since fixed: [subtree-permissions.md](subtree-permissions.md).
  As in HDFS, `reportBadBlocks` needs no permission, and `getBlockLocations` reveals
  whether a file exists below a directory without execute access.
- `NamespaceServer` has several jobs: supervision, administration handlers and periodic work.
- Three fake `RpcCall` classes remain; sharing them needs a test artifact. The store and the retry
  table have separate hash functions, and the store and the protocol separate varint codecs. They
  belong to separate formats and are on hot paths.
