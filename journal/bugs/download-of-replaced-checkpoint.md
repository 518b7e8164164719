# A download failed when its source wrote the next checkpoint

- **Found by:** a model's review of the documented limits.
- **Symptom:** copies failed with a missing file. By reading, a download that outlasts the checkpoint interval would never
  end.
- **Cause:** each range request opened the file again, and the source keeps only its newest checkpoint.
- **Fix:** a replaced file keeps another name until no peer has read it for 10 s (`ServedFiles`). A request for a checkpoint
  that is already replaced copies its successor.
- **Test:** `CheckpointTransferTest.downloadContinuesAfterItsSourceIsReplaced` and `copiesTheSuccessorOfAReplacedCheckpoint`.
- **Cost:** the source keeps the replaced file during the download.
