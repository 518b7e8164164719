# With a trash interval below one minute, `-rm` deleted permanently

- **Found by:** an independent model tester.
- **Symptom:** with `45s`, clients got the interval 0 and skipped the trash.
- **Cause:** the protocol has whole minutes, and the server rounded down.
- **Fix:** round up. Refusing such intervals would have stopped servers whose configuration was valid.
- **Test:** `TrashEmptierTest.announcesAtLeastTheConfiguredInterval`.
- **Cost:** none.
