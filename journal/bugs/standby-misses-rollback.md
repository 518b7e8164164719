# A standby kept edits that a forced claim had dropped

- **Found by:** a model, by reading, after simulation seed 16450.
- **Symptom:** a standby that stood exactly at the end of the adopted log continued from its wrong state. Only its digest revealed that.
- **Cause:** a tail request named a txid and an incarnation, but the adopted log can hold other edits of that incarnation at that txid.
- **Fix:** the request names the state's epoch, and the journal server compares it with its committed history (`Rollback`).
- **Test:** `ForcedClaimScenarioTest.returningStandbyNoticesThatTheAdoptedLogReplacesItsEpoch`.
- **Cost:** two new message types.
