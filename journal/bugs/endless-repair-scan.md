# The repair after a restore scanned the namespace forever

- **Found by:** a model tester's reading; reproduced in a model only.
- **Symptom:** after a restore had lost a truncation at a block boundary and an append, every pass over the block index started
  another scan of the namespace.
- **Cause:** the extended block is not its file's last, so no scan repaired it, and the index does not know a block's position.
- **Fix:** each scan tells the block manager which such blocks to ignore. A truncation that makes one the last block starts its repair.
  Until then it has no location, because the Go client would read the lost bytes.
- **Test:** `RollbackScenarioTest.stopsScanningForExtendedBlockUntilItIsTheLastOne`.
- **Cost:** a scan looks up every block from before the rollback in the index, and keeps the IDs of the ignored ones on the heap.
