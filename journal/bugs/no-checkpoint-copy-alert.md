# No alert showed too few checkpoint copies

- **Found by:** a model, by reading.
- **Symptom:** `admin status` warned about missing copies, and no alert fired.
- **Fix:** `QjfsCheckpointCopiesLow`. Like the status, it counts only journal servers, although namespace servers export the metric too.
- **Test:** `alerts-test.yaml`.
- **Cost:** none.
