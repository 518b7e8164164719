# A finalized replica was assumed to be durable

- **Found by:** an independent model tester.
- **Symptom:** 8,192 of 102,400 flushed bytes remained after a power failure.
- **Cause:** a DataNode does not sync a replica that it finalizes.
- **Fix:** a recovery ends without an absent holder only with a result from a process that has run since the block was
  opened. The RPC client ID identifies the process.
- **Test:** `OpenBlockScenarioTest.distrustsFinalizedReplicaAfterRestart`. The first case now keeps every byte. With this
  fault added, `RecoveryModelTest` failed 6 of 150 seeds, for two reasons. Seed 47
  was real, although the test's reader was suspected first: a standby that lagged took two targets that had lost their replicas
  for writers of a new block, and offered only them. Omitting a holder now needs a target that has reported an open replica.
  The others were a fault of the oracle: a closed file listed a
  replica that a power failure had shortened on a node that had not started again, which no server can know.
- **Cost:** more files stay open until an absent node returns.
