# A recursive delete failed during `mkdirs` elsewhere

- **Found by** an independent model tester: with 1,000 unrelated calls in flight, the permission check "did not finish".
- **Cause.** Log entries outside the subtree were charged to the sequencer's work limit, and to the limit of 16 traversals.
- **Fix.** They are charged to neither. A cache per slice bounds their cost by the number of distinct directories.
- **Test.** `SubtreeAccessTest.changesOutsideTheSubtreeDoNotFailDelete`.
