# A refused append kept an abandoned file open

- **Found by:** an independent model tester.
- **Symptom:** an application that retried `append` after its stream had failed was refused for as long as it retried. Neither
  lease limit took effect.
- **Cause:** `append` and `create` renewed the caller's lease in `prepare`, before any check.
- **Fix:** both renew at the end of planning an edit that opens the file for the caller.
- **Test:** `LeaseRenewalTest`.
- **Cost:** the timer lookup moved from the event loops to the sequencer. The effect on throughput was not measured.
