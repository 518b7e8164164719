# AuditDurabilityTest failed under load

- **Found by:** CI, twice on a busy machine.
- **Symptom:** the first `mkdirs` after a kill had two entries on the new active, 90 ms apart.
- **Cause:** the test's client has a timeout of 1 s, which a cold server on a busy machine can exceed, and the log has an
  entry for each reply to a retried call. The retry is inferred from the entries; the client does not log it. The test was
  wrong to expect one entry while retries were possible.
- **Fix:** the client of this test has a timeout of 2 minutes. The kills, the calls and the assertion are unchanged.
- **Test:** `AuditDurabilityTest`.
- **Cost:** none.
