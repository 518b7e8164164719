# A copy that was damaged after its confirmation stayed undetected

- **Found by:** a model tester, by reading.
- **Symptom:** not observed. The damage would have shown only when the copy was needed.
- **Cause:** a copy was read only by a confirmation or a load.
- **Fix:** `CheckpointScrubber` verifies each copy periodically and discards a damaged one, which the active then restores.
- **Test:** `CheckpointScrubberTest`.
- **Cost:** every server reads up to 8 MiB/s at background priority.
