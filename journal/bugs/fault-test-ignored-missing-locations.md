# `qjfs fault-test` passed although blocks had no location

- **Found by:** a model, by reading.
- **Symptom:** the command printed the number of closed files' blocks that a read had returned without a location, and `PASSED`.
- **Cause:** only the named tests checked that count.
- **Fix:** it is part of `WorkloadReport.hasPassed`.
- **Test:** `WorkloadReportTest`, which fails without the fix.
- **Cost:** a false alarm if an operator's own faults keep storage nodes away for longer than a server waits for them.
