# A DataNode that moved to a holder's address counted as its replacement

- **Found by:** an independent model tester.
- **Symptom:** two DataNodes exchanged addresses after a power failure. While the holder was absent, its open file read as empty,
  and the recovery kept 1,000 of 51,000 synced bytes.
- **Cause:** readers were sent to an absent holder's address in order to fail there, and any other UUID at that address meant a new disk.
- **Fix:** an open block has no location unless a live node can have its bytes. A recovery draws no conclusion from an address:
  it waits for the holder's UUID, or for `force-recovery`. A truncation no longer waits if a restarted holder has the new length.
- **Failed attempt:** journaling every node's address, so that a moved node replaced no other. A new node, or one whose address was not
  yet journaled, registers exactly as the holder with a new disk does. The reproduction still lost data in 1 of 2 runs.
- **Test:** `NodeAddressScenarioTest`. `RecoveryScenarioTest`, `RecoveryModelTest` and `BlockRecoveryTest` required the unsafe result after
  a disk replacement. They now get it through `force-recovery`.
- **Cost:** if a holder's disk is really replaced and no other holder is intact, the file stays open until `force-recovery`. That includes a
  block without journaled bytes, because a sync need not journal any.
