# The Go client's second `Close` journaled bytes that were never sent

- **Found by:** reading.
- **Symptom:** with model DataNodes, an open file was longer than its replica. A recovery waits for the operator in that case.
- **Cause:** [an earlier fix](repeated-close.md) took the length in `updateBlockForPipeline` and `complete` as synced. After a failed
  `Close`, that client's next one skips the flush and states every byte that it has buffered.
- **Fix:** the length in `updateBlockForPipeline` is journaled apart, in the block's `excessBytes`. Only a `complete` without a block uses it, and needs a
  replica of that length.
- **Failed attempt:** the first draft did so for every unsuccessful `complete`. HDFS and the fault tests' model record that length, so
  it still counts as synced unless it only repeats the stated one.
- **Test:** `WriterScenarioTest.recoveryIgnoresUnsentBytesOfRepeatedClose`.
- **Cost:** the encoding is unchanged, but an earlier release takes the field for a truncation's. If it becomes active during an upgrade,
  it counts those bytes in that open file's status, and answers `truncate` as during a truncation.
