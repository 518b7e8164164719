# `inspect` exited with 0 for a zeroed metadata file

- **Found by:** an independent model tester.
- **Symptom:** no warning for a zeroed `state-0`, `state-1`, `VERSION` or `journal-id`. With that `VERSION`, a server reported an
  unknown format.
- **Cause:** the command verified only segments and checkpoints, and read the state as a server does, from either copy.
- **Fix:** it verifies each of the four, and a server calls a `VERSION` without properties damaged.
- **Tests:** `QjfsCommandTest.inspectReportsZeroedMetadataFiles`, `DataDirectoryTest.reportsAZeroedVersionFileAsDamage`.
- **Cost:** none.
