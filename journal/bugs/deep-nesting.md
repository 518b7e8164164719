# Deeply nested directories and deep paths could exhaust the heap

**Found by** an independent model tester, by reading.

**Cause.** As in HDFS, renames could nest directories without limit, and each change at the bottom puts 68 bytes per ancestor into the
undo log. A queued change also kept two integers per name of its path: 6.4 times the size of its request, by which it is bounded.

**Fix.** The active refuses a rename that moves a directory deeper if its subtree could then exceed 16,384 levels. Replay refuses
nothing. `DirectoryHeights` keeps an upper bound per directory, outside the digest and the checkpoint. A path of more than 64 names
keeps every 16th offset, and a lookup keeps 32 directory numbers and follows parent links for the rest.

| Rejected | Reason |
|---|---|
| Exact heights | A removal would have to scan the siblings. |
| Walk the source's subtree | Moving a warehouse to the trash would list millions of entries on the sequencer. |
| Refuse deep writes | The close at lease expiry changes every ancestor, and must not be refused. |

**Tests.** `NestingLimitTest`, `QueuedChangeMemoryTest`, `NamespaceStoreTest.loadComputesHeights`; mutation `rename-unbounded-depth`.

**Open.** The undo memory of a change is bounded, but still proportional to its depth (`ReplayHeapTest`, an expected failure).

**Cost.** Up to 4 bytes per directory, which the memory limit does not count.

## Removed levels made legal renames fail

**Found by** reading. Until the next load, the bound of a tree with more than 16,000 directories includes levels that it no longer has.

**Fix.** Before it refuses, `NestingCheck` lists the directories whose bounds exceed the limit. It lowers no bound, because a rollback can
undo the removal. Test: `NestingLimitTest.levelsThatALargeTreeNoLongerHasDoNotCount`.

**Open.** The listing runs on the sequencer, so it ends after 65,536 entries, and the bound then decides
(`levelsThatWideDirectoriesNoLongerHaveDoNotCount`, an expected failure).
