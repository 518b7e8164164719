# A DataNode that moved to a holder's address counted as its replacement

- **Found by:** an independent model tester.
- **Symptom:** two DataNodes exchanged addresses after a power failure. While the holder was absent, its open file read as empty,
  and the recovery kept 1,000 of 51,000 synced bytes.
- **Cause:** readers were sent to an absent holder's address in order to fail there, and any other UUID at that address meant a new disk.
- **Fix:** an open block has no location unless a live node can have its bytes. While a file is open, every node's address is journaled,
  and a node whose address has changed replaces no other.
- **Test:** `NodeAddressScenarioTest`.
- **Cost:** one edit per 100 joining nodes.
- **Open:** a node that the cluster does not know registers exactly as the holder with a new disk would, and still counts as that.
