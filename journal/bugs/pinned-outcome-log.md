# A hung checkpoint let the retry table grow without limit

**Found by** an independent model tester, by reading.

**Cause.** While a snapshot was open, the outcome log released no page, not even one that was written after the snapshot.

**Fix.** Only the snapshot's own pages are pinned, so the log takes at most twice its limit.

**Tests.** `RetryTableTest.unfinishedSnapshotDoesNotRetainLaterOutcomes`; mutation `retry-snapshot-unpinned`.
