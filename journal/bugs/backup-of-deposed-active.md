# A backup of a deposed active lacked acknowledged changes

- **Found by:** an independent model tester.
- **Symptom:** `qjfs backup` reached a deposed active, but neither its successor nor a journal majority, and succeeded.
- **Cause:** the position of any server that called itself active counted as a bound on the acknowledged changes.
- **Fix:** only a majority of voting journal servers gives that bound. The checkpoint's txid is also compared with it, because the source
  may restart after the check.
- **Test:** `BackupTest.refusesAnActiveThatNoJournalMajorityConfirms`. The second comparison has no test.
- **Cost:** the command must reach the admin ports of a journal majority.
