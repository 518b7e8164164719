# A trash directory with 64 other entries was never emptied

- **Found by:** an independent model tester.
- **Symptom:** removed files stayed once 64 names sorted before the timestamps.
- **Cause:** each scan examined only the first 64 entries.
- **Fix:** a change that reaches the limit queues its continuation. Counting only removed entries would be shorter, but would
  let one large trash directory stall the sequencer.
- **Test:** `TrashEmptierTest.emptiesTrashWithManyOtherEntries`.
- **Cost:** each scan lists the whole trash directory, 64 entries per change.
