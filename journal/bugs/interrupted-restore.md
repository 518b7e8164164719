# An interrupted restore could not be repeated

- **Found by:** a model, by reading.
- **Symptom:** "the directory is not empty", although it held only `VERSION` and an unfinished checkpoint.
- **Cause:** `format` and `restore` took any file for data.
- **Fix:** they accept a directory of the same server whose other files are all temporary or empty.
- **Test:** `DataDirectoryTest.formatsAgainOnlyUntilAFileIsComplete`.
- **Cost:** none.
