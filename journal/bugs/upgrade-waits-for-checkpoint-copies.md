# A rolling upgrade waited for copies that the old active never makes

- **Found by:** a model tester that read the fix for lost checkpoint copies, before its release.
- **Symptom:** in one run with an 18.9 MB checkpoint, `admin status --wait` exited with 3 after the second journal server's upgrade.
- **Cause:** the wait required copies on a majority of the journal servers. An earlier active keeps them on the namespace servers, and is
  upgraded last. The tests' small checkpoints go to every server.
- **Fix:** the wait ignores missing copies while the active runs an earlier release. The warning remains.
- **Test:** `JournalHealthTest.upgradeDoesNotWaitForCopiesThatAnEarlierActiveNeverMakes`.
