# Servers that had just given up the role counted as ready

| Symptom | Found by | Cause | Fix | Test in `ReadinessScenarioTest` |
|---|---|---|---|---|
| A server handed over because its packets were delayed by 300 ms, and was then a ready standby. | A model's run on separate machines | Readiness ignored the round trip. | It applies the handover rule, against the active. Such a standby still replaces an active that cannot serve. | `serverThatHandedOverForItsDelayedPacketsIsNotReady` |
| A server that was stuck in replay stepped down, and then reported `standby`. | An independent model tester | A step-down sets the applied txid to the committed one. | The lag is unknown while the request path is stuck. | `serverThatSteppedDownWithAStuckSequencerIsNotReady` |
