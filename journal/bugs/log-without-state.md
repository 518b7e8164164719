# A journal server without state files read its whole log into the heap

- **Found by:** a model tester, by reading.
- **Cause:** only the state files say which segments are final, and a start reads all others. A log that was never purged could
  therefore exhaust the heap at every start.
- **Fix:** above a quarter of the heap, the server renames the segments and starts empty. A smaller log stays usable for a forced claim.
- **Test:** `LogFilesTest.logWithoutStateIsKeptButNotReadIfItExceedsTheHeap`.
- **Cost:** the renamed files occupy the disk until the operator deletes them.
