# An unready standby claimed before one that had just become ready

- **Found by:** `ReadinessScenarioTest`, after an unrelated change had shifted its random sequence.
- **Symptom:** a standby that missed a storage node took over, although the other standby was ready.
- **Cause:** a server received its peers' reports only in the answer to its own, every 150 ms.
- **Fix:** journal servers push the reports when a preference changes.
- **Test:** `FailoverScenarioTest.standbyDefersToAPeerThatHasJustBecomeReady`.
- **Cost:** one message per namespace server and change.
- **Wrong test:** `ReadinessScenarioTest` failed again at the next shift: the second standby had lost a storage node too, as its
  workload pauses and restarts them at random. It now stops those faults before it kills the active, with unchanged assertions.
