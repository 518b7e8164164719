# Loading a checkpoint needed heap for every inode

**Found by** an independent model tester: 20 million inodes did not load with `-Xmx128m`. By calculation, 400 million needed 3.2 GB.

**Cause.** The loader kept each chunk's `TableBuilder` until the end, with its encoding buffers and 32 bytes of undo log per change of owner.

**Fix.** Only the chunk's counters, partial runs and open files are kept (`TableBuilder.Result`).

**Test.** `LoadCostTest.loadRetainsNoHeapPerChangeOfOwner`.
