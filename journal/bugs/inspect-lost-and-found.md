# `inspect` failed at the root of an ext4 disk

- **Found by:** an independent model tester.
- **Symptom:** "lost+found: permission denied" for the servers' user.
- **Cause:** the search for checkpoints opened every subdirectory.
- **Fix:** it skips `lost+found`, as the servers do.
- **Test:** `QjfsCommandTest.inspectDoesNotOpenLostAndFound`.
- **Cost:** none.
