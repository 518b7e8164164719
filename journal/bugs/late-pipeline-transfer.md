# A late pipeline transfer truncated synced bytes

- **Found by:** an independent model tester.
- **Symptom:** a recovery kept 4,096 of 106,496 synced bytes, and reads of the open file ended there.
- **Cause:** a transfer that the writer had given up left an open replica with the old length and the new stamp. Open
  replicas were truncated to the shortest.
- **Fix:** a replica on a node that is no journaled target is not offered to readers, and takes part in a recovery only once
  no target can have more.
- **Wrong guess:** the first draft distrusted only finalized replicas, because a replacement node is open before
  `updatePipeline`. No byte is synced in that interval, so the targets suffice.
- **Test:** `OpenBlockScenarioTest.ignoresOpenReplicaOfLatePipelineTransfer`.
- **Cost:** a replacement that the journal does not name yet cannot end a recovery while a target is absent.
