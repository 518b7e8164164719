# A checkpoint of another format replaced the active's, and the journal was purged

- **Found by:** an independent model tester.
- **Symptom:** a namespace server that had missed a second format wrote a checkpoint for a backup. The new active stored it,
  deleted its own and purged its journal. No server could load 400 acknowledged directories.
- **Cause:** a namespace server compared an offered checkpoint only with its local headers, and the first checkpoint has no
  nonce. The purge ignored the journal ID.
- **Fix:** a namespace server stores only checkpoints of the journal that it uses, and none while it is loading. Only
  checkpoints of that journal count as copies (`JournalCoverage`). The downloaded header is checked as well as the request.
- **Test:** `CheckpointDiskFaultTest.newNamespaceServerStoresNoCheckpointOfAnotherJournal`,
  `CheckpointReplicatorTest.ignoresACheckpointOfAnotherJournal`, `CheckpointTransferTest.foreignFileOfTheSourceIsNotStored`.
