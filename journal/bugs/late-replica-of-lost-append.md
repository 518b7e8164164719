# After a restore, a late replica returned the bytes of a lost append

- **Found by:** a model tester's reading; reproduced in a model only.
- **Symptom:** one holder misses an append by the Go client, a restore loses that append, and the Go client appends again while the other
  holder is absent. When that holder returns, readers get its lost bytes.
- **Cause:** the first holder's replica was valid, so the block got no repair, and neither append changed the stamp. The late replica was
  valid if it had the new length. If it was longer and the only one, the repair cut it to that length.
- **Fix:** `append` first gives a block from before the rollback a new stamp, with a block recovery, and waits for it. Clients named
  `DFSClient_*` skip that, because they request a stamp themselves.
- **Rejected:** a new stamp in the reply, because a DataNode appends only to a replica with the named stamp. A recovery after the append
  comes too late for a block that the append has filled.
- **Tests:** `RollbackScenarioTest.offersNoLateReplicaOfLostAppendWithoutStamp`. `RollbackModelTest` now requires more backups to stay readable.
- **Cost:** that append waits about one heartbeat, once per block and rollback. After 10 s it gets `RecoveryInProgressException`.
