# A late `fsync` gave a new block the previous one's length

- **Found by:** an independent model tester.
- **Symptom:** the writer failed, and the file closed longer than was written.
- **Cause:** `fsync` names no block.
- **Fix:** a journaled length up to the previous block's does not prevent `abandonBlock` for a block for which neither the writer
  nor any node states a byte. The first draft asked only the nodes, which report no length for an open replica, so it let a
  writer abandon synced bytes.
- **Test:** `WriterScenarioTest`.
- **Second fix:** while a stream sets up its next pipeline, its threads state the full block size. A block that is really full is
  reported at once, so `FsyncChange` ignores that length if a holder's heartbeat arrives instead. The first draft also ignored it
  after a timeout; a model tester saw that this drops the real length of a silent holder.
- **Third fix, from reading:** a DataNode that batches its reports sends them after a heartbeat, so one heartbeat dropped a real length.
  It now takes two. They count from the call's first attempt, because an RPC timeout can be shorter.
- **Cost:** such a late call waits for two heartbeats of a holder. With an interval above 5 s, the timeout of 10 s can come first and
  journal the length.
- **Open:** a call with a shorter length of the previous block has nothing that tells it from a sync of the new block, and
  DataNodes report no length of an open replica. Until the block is committed or recovered, the file's length is then too high.
- **Wrong guess:** with a dead DataNode, writers with several syncing threads still fail with "All datanodes are bad". Hadoop 3.5.0's
  `setupPipelineForCreate` creates that exception before it calls `abandonBlock`, and another thread sees it. No server is involved.
- **Failed attempt:** recoveries also removed such a block if a running holder had no replica. A model tester saw that this silently
  shortens a file whose replica was lost. It is kept as missing again, which is wrong if the writer dies right after a late `fsync`.
