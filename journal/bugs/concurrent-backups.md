# Concurrent backups deleted each other's files

- **Found by:** an independent model tester.
- **Symptom:** of two backups to one directory, one failed because its file had vanished.
- **Cause:** opening a `CheckpointRepository` deletes every unfinished file. Servers lock their directory first; `backup` did not.
- **Fix:** it locks the file `.lock` in the directory for the whole command.
- **Test:** `BackupTest.waitsForAnotherBackupAndKeepsItsUnfinishedFile`.
- **Cost:** a stopped backup process delays the next one, which says so every 5 s.
