# A backup with a relative path was written to /tmp

- **Found by:** an independent model tester.
- **Symptom:** `qjfs backup --output DIR`, run from a working directory that the user may not read, reported success and
  left the file under `/tmp/hsperfdata_USER`.
- **Cause:** HotSpot changes its working directory to create the performance counter file, and cannot return to a directory
  that it cannot open. The launcher disabled that file only for some commands.
- **Fix:** the launcher disables the file for every command.
- **Test:** `LauncherTest`.
- **Cost:** `jps` and `jstat` do not see the tools, as was already true of the servers.
