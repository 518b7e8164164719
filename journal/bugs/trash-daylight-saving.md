# The trash was emptied an hour early when daylight saving time ended

- **Found by:** an independent model tester.
- **Symptom:** with an interval of 2 minutes, a file was deleted 14 s after `-rm`.
- **Cause:** a timestamp in the repeated hour was parsed as its first occurrence. Names also omit the milliseconds, which
  could advance any deletion by a second.
- **Fix:** a timestamp expires once the latest instant with its name has expired. The test for a recent timestamp still uses
  the earliest instant; otherwise `Current` would be renamed at every scan for an hour.
- **Test:** `TrashEmptierTest.timestampNeverExpiresBeforeItsRename`.
- **Cost:** once a year, some trash stays an hour longer.
