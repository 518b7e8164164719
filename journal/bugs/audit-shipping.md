# Shipping audit files lost entries, and a lost buffer left no mark

**Found by** an independent model tester who followed the advice to ship the files. The missing mark was a documented limit.

**Cause.** The server kept writing to its open file after that was deleted, and at its old offset after a truncation. It took the next
number from the directory's listing, so an emptied directory restarted at 1, and the next shipment overwrote the first. Nothing on
disk showed whether the previous process had emptied its buffer.

**Fix.** The file's identity and size are checked before each write and before records are released; after a mismatch, the unreleased
records go to a new file. `audit-state` in the data directory has the highest number, and whether the server stopped with everything
synced. If it did not and the buffer is new, the log gets a `bufferLost` line.

**Tests.** `AuditLogTest`: `continuesAfterTheOpenFileIsDeletedOrTruncated`, `neverRepeatsTheNameOfAFileThatWasMovedAway` and
`marksTheLossOfItsBuffer`; mutation `audit-buffer-loss-unmarked`.

**A mistake of the first fix**, which a model tester found by reading: a buffer without records counted as new, so killing an idle
standby wrote a false mark (`killWithoutEntriesLeavesNoMark`).

**Limits.** A tool that copies the newest file and then deletes it removes the lines that were synced in between. The entries of a
cleared tmpfs are marked but still lost: keeping them needs a sync before each reply, and the log must never delay a call.
