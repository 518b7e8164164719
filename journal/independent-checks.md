# Independent checks of the fixes since 0.2.0

Five models that had written none of the code followed the defects' steps on real processes and read the changes, in three rounds.

## Found and fixed

| Finding | Found by |
|---|---|
| A shortened finalized replica won a recovery against longer ones; a block without a journaled length was removed while an absent holder had it | Scenarios with model DataNodes ([block-recovery.md](block-recovery.md)) |
| A queued change kept up to 57 times its request on the heap | A heap measurement ([memory-admission.md](memory-admission.md)) |
| `qjfs data-node` exited when its registration was refused. The fix has no test. | A DataNode with a new UUID |
| A standby tailed a disk of another format; a stalled first writer stored a superseded ID | 20,000 simulation seeds ([cluster-identity.md](cluster-identity.md)) |

## Not fixed at commit 988b1ed

[Bug status](bugs/status.md) has the later verdicts.

1. **A forgotten incarnation.** Force a claim with some servers excluded, then force another on servers that never saw the first.
   Return the first group without renaming its directories. If its random incarnation is the higher one, it outranks the current
   log. In 1 of 9 trials the active continued in it, and a returning standby stayed behind while status said that the digests agree.
   No data was lost in that trial; by reading, the stale log can win a later claim and discard acknowledged edits. A candidate
   remedy, not built: record each incarnation's predecessor, and refuse a log that is not an ancestor of the writer's.
2. **A finalized replica that a power failure shortened** is trusted if no longer one was reported and no other holder answers.
   Bytes that only `hflush` confirmed are then lost. A candidate remedy, not built: distrust it only if its node has restarted
   since the block was opened.
3. **A deletion that is never acknowledged.** A DataNode lost the file of an open replica. After the recovery, the server
   repeated a deletion every 10 s, which the node answered with "ReplicaInfo not found", and never copied the block there. On three
   nodes it still had two replicas after 90 s.
4. The heap bounds hold one at a time, but their sum exceeds the heap.
5. Of seeds 80,000 to 119,999 at commit b891292, two fail, and neither is analyzed. In 84607 a standby again receives a batch of
   a foreign disk, 346 ms after the format. In 102228 a journal server keeps no copy of edits that a forced claim replaces.
6. On 2 cores, `GrayFailureTest.serverWithoutStorageNodesIsNotReadyAndHandsOverWhenTheOtherIsBack` failed in its only run. The
   active's lease expired without an injected fault, so the server without storage nodes took over early. The silence is unexplained.
7. On 2 cores, `LongFailureTest.standby800000EditsBehindTakesOverWhile4000NodesReport` failed in its only run: a standby was still
   `catching-up` after 120 s. The test now generates the aged site, and readiness is stricter; neither cause is isolated.

## Changed tests

The checker judged these weaker than before, and they were [replaced](test-replacements.md):

| Test | What it no longer checks |
|---|---|
| `DifferentialTest` | Any case in which qjfs denies execute access and HDFS reports a missing path, and denied overwrites |
| `RequestFuzzTest` | `commitBlockSynchronization`, which has three fixed cases instead |
| `MemoryLimitTest` | That the first create after the failover is refused; it allows 32 |
| `RateSearchTest` | Its time bound doubled. |

## Second and third rounds

They used the installed package, Apache DataNodes, stock clients and an MIT KDC, and included a rolling upgrade with Kerberos.

| Finding | Origin |
|---|---|
| Two disks voted as one journal server after a replacement at another address, and an acknowledged change was lost. | Only member IDs were compared. |
| `force-claim` advised continuing from a forgotten incarnation, which lost current changes. | The first fix ordered only logs, not namespace states. |
| Reads of an open file ended early without an error: with shortened replicas, and between a holder's registration and its report. | We had called the window unavoidable; most of it was not. |
| A server with an empty disk was ready before it had a checkpoint. Replacing the second disk then lost the whole namespace. | Introduced by the peer copy |
| Renames nested directories 300,000 deep, and one listing then exhausted the heap of both servers. | Paths were built without a bound. |
| A local account escaped a group's denial after a restart during a name service outage. | A documented caveat |
| The under-replicated count was 0 during deletions; a corrupt replica was offered again after a failover; idle connections blocked `/ready`. | |
| A failing seed was answered by weakening an assertion. Restoring it showed a real defect. | Review of the changed tests |

Limits that remain, each in the docs: a power loss takes the last audit entries, and a reader that already has its locations can
get a short length from a DataNode that lost bytes in a power failure.
