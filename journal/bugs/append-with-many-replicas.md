# `append` was refused for a block with hundreds of replicas

- **Found by:** an independent model tester, by reading.
- **Symptom:** from about 330 replicas, the call failed without effect.
- **Cause:** the outcome was the whole reply, with every replica's address, and exceeded the 32 KiB of a retry outcome.
- **Fix:** above 16 KiB, `AppendOutcome` records node keys, as `addBlock` does. Smaller outcomes keep the form that earlier releases can repeat.
- **Test:** `LargePipelineTest`.
- **Cost:** an earlier release that takes over cannot answer the retry of such a call.
