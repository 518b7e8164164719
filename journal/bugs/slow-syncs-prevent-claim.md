# Syncs above 2 s prevented every takeover

- **Found by:** an independent model tester.
- **Symptom:** with syncs of 2.2 s on two of three journal servers, the active still committed. After its kill, the standby claimed 14
  epochs in 30 s and won none.
- **Cause:** a whole claim had the 2 s of a confirm round, which touches no disk.
- **Fix:** the promise and the recovery each get the commit timeout.
- **Test:** `SlowSyncScenarioTest`.
- **Cost:** a candidate that needs a hung disk for its majority holds the lease for up to 10 s.
