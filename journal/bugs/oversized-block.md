# A recovery cut a block at the block size

- **Found by:** an independent model tester.
- **Symptom:** 1,048,576 of 1,572,864 bytes that HBase's log writer had synced remained.
- **Cause:** the preferred block size was treated as a maximum.
- **Fix:** lengths are bounded only by the maximum block size, and an open block consumes the larger of its length and the
  block size.
- **Test:** `OpenBlockScenarioTest.keepsBytesBeyondBlockSize`. The first case now keeps every byte.
- **Cost:** such a block can exceed a quota. Earlier releases compute another space usage for it while it is open.
