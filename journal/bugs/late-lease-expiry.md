# Leases expired late while a subtree was freed

**Found by** an independent model tester: with a journal round trip of 50 ms, a soft limit of 10 s had not passed after 30 s.

**Cause.** `BackgroundChanges` discarded the period of every run that waited for a commit, so the lease clock advanced 5 ms per commit.

**Fix.** The skipped periods are added to the next collection. That also corrects the hard limit, trash scans and idle timeouts.

**Test.** `BackgroundChangesTest`; mutation `lease-clock-skips-commits`.
