# The heap bounds did not fit together

**Found by** reading, and recorded as unsolved in [memory admission](../memory-admission.md).

**Cause.** Open files may take a quarter of the heap. A checkpoint kept those that were closed while it ran, and so did a replayed
version. With the request budgets and the dictionaries, that was more than the heap.

**Fix.** The two copies are gone. A pool thread encodes a snapshot's open files outside the heap as soon as it is pinned
(`OpenFileChunks`), which no slow disk delays. Closed files count towards the [cost of a replay](replayed-delete-heap.md).
By calculation, the open files, the dictionaries, the four request budgets and the audit queue now take 69% of the default heap and 77% of 2 GiB.

**Failed attempt.** One table of 22 shares failed its own test of their sum. It also needed a default heap of 9 GiB for fewer open files.

**Tests.** `OpenFileChunksTest`, `ReplayHeapTest.replayDoesNotRetainTheFilesThatItCloses`.

**Cost.** The encoded open files stay in native memory while a checkpoint is written. The memory limit already counts them beside the heap.

**Open.** The bounds per event loop, for parsed requests and delayed calls, do not shrink with the heap, and one reply has no bound.
