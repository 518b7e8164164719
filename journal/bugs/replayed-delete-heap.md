# Replaying a large delete exhausted the heap

**Found by** an independent model tester: after a delete of 1.2 million directories with `-Xmx192m`, both servers ended at every restart.

**Cause.** Replay ended a version by the number and size of its edits. An edit of a few bytes frees 8,000 directories, and each
stays in an undo log until its version is published. The active did not count undo logs either.

**Fix.** Undo logs count as unpublished bytes. A standby applies batch by batch, and publishes beyond 1 MiB.
A compacted group cannot be divided, so its cost must be known in advance. Where edits retain more than eight times their size,
the active appends one marker per MiB (`ReplayCost`), and a group with more than 8 MiB of them is not applied in compacted form.
The marker is an existing primitive that frees nothing, so earlier releases replay it.

| Rejected | Reason |
|---|---|
| Assume the worst for each removal | Almost no group would be compacted. |
| A field in the batch header | An old standby could not replay it. |

**Tests.** `ReplayHeapTest`; mutations `replay-without-publishing` and `replay-cost-unmarked`.

**Cost.** Large deletes are replayed without compaction. In edits of earlier releases, only the freeing of large subtrees is recognized.
