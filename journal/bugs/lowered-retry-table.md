# Lowering `retry-table-outcomes` ended both servers

**Found by** an independent model tester: the first change after the restart ended each active with `OutOfMemoryError`.

**Cause.** One batch evicted the whole excess, and each eviction retains about 140 bytes until the commit.

**Fix.** A batch evicts at most what its own bytes can displace, plus 64 outcomes.
The hash index of a loaded table is sized for its contents, since the excess now stays for a while.

**Test.** `BatchWriterTest`; mutation `retry-unbounded-eviction`.
