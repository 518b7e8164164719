# An unready standby claimed before one that had just become ready

- **Found by:** `ReadinessScenarioTest`, after an unrelated change had shifted its random sequence.
- **Symptom:** a standby that missed a storage node took over, although the other standby was ready.
- **Cause:** a server received its peers' reports only in the answer to its own, every 150 ms.
- **Fix:** journal servers push the reports when a preference changes.
- **Test:** `FailoverScenarioTest.standbyDefersToAPeerThatHasJustBecomeReady`.
- **Cost:** one message per namespace server and change.
