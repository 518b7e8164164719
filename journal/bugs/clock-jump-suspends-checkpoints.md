# A corrected clock jump suspended periodic checkpoints

- **Found by:** an independent model tester.
- **Symptom:** a checkpoint written while the clock was a day ahead had an age of -86,351 s, and none followed it.
- **Cause:** the age came from the writer's wall clock alone.
- **Fix:** a checkpoint is at least as old as the monotonic time since the server first saw it. Status and metrics use the
  same time.
- **Test:** `ObservedCheckpointTest`.
- **Rejected:** treating a negative age as due. With a constant skew between two servers, each copy would trigger another
  checkpoint.
