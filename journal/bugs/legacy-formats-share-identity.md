# Two formats by release 0.1.0 or 0.2.0 have the same identity

- **Found by:** a model, by reading.
- **Symptom:** if such a release formatted one `cluster-id` twice, a journal disk of the first format was accepted by the second, also after
  an upgrade. Its log could replace acknowledged changes.
- **Cause:** those releases stored nothing random, so both formats have the nonce 0.
- **Fix:** the [upgrade nonce](../../docs/internals/journal-protocol.md#identity). A disk of the first format looks like a disk of the second
  that missed the upgrade, so both set their log aside and fetch the current one.
- **Rejected on paper:** a new journal ID, which standbys of an earlier release would be refused for. A new incarnation, which invalidates every
  checkpoint. Storing the nonce when a stream opens: a majority could then have it before it has the adopted log.
- **Tests:** `IdentityScenarioTest.diskOfAnEarlierFormatWithoutANonceIsRefused` and `diskFromBeforeTheUpgrade*`;
  `ReleasedDataTest.journalDiskFromBeforeTheUpgradeRejoins`.
- **Wrong guess:** the first draft set aside only the log, and left the disk's checkpoint to be copied to the other servers.
- **Cost:** until a server that missed the upgrade has met an active, it forms no majority with a server that did not (expected
  failure `serverThatMissedTheUpgradeFormsAMajority`). Its mark is no proof, because the marks of both formats have the nonce 0. A model tester
  found that the first fix also ignored it if another disk was old, although all servers ran; a lost disk's nonce no longer counts then.
- **Open:** a disk that returns before the upgrade has nothing that distinguishes it (expected failure
  `diskOfAnEarlierFormatThatReturnsBeforeTheUpgradeIsRefused`). Nor has a DataNode, whose identifiers cannot change. Checkpoint headers could
  carry the nonce; that was not tried.
