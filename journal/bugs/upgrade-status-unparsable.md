# Release 0.2.0 could not parse the status of an upgraded server

- **Found by:** an independent model tester.
- **Symptom:** during a rolling upgrade, the old `admin status --wait` failed with "Invalid reply", and the old active
  refused a failover.
- **Cause:** the status had four new `JournalEvent` names as map keys, and released versions reject unknown enum keys.
- **Fix:** the JSON status has only the events of 0.1.0 (`EventCountsSerializer`). The metrics have all.
- **Test:** `JournalHealthTest.statusHasOnlyTheEventsThatEveryReleaseParses`.
