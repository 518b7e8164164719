# A standby tailed a journal disk of another format

- **Found by:** simulation seed 84607.
- **Cause:** the standby was isolated during the first claim, and its connections stayed open. It combined two old answers, "no ID",
  with the ID of a foreign disk, which was then the only one.
- **Fix:** "no ID" counts only in answer to a probe that was sent after the ID was heard. The checkpoint loader asks twice.
- **Wrong guess:** that an open connection keeps an answer current.
- **Test:** `IdentityScenarioTest.answersFromBeforeTheFirstClaimDoNotLetADiskOfAnEarlierFormatDecide`.
- **Cost:** one round trip before a namespace server adopts an ID that only a minority has.
