# Reads of open files ended early or returned discarded bytes

- **Found by:** an independent model tester.
- **Symptom:** a reopened file read as 4,096 of 100,000 bytes.
- **Cause:** a client takes the length from the first location that has a replica.
- **Fix:** `OpenBlockLocator` omits replicas that may lack synced bytes, lists absent holders, and offers no location during
  a recovery.
- **Test:** `OpenBlockScenarioTest`. The first case now reads all bytes in 60 of 60 reads.
- **Cost:** reads wait or fail during a recovery.
- **Failed attempt:** the first draft still lost bytes that a reader had received in 1 of 36 files. It took the state from the index,
  which was ahead of the reply's view.
- **Limit:** a reader that got its locations just before the recovery began can still ask a holder for its length during it.
