# A purge deleted a segment that a rollback had just written

- **Found by:** simulation seed 102228, as a missing `before-rollback-*` copy.
- **Cause:** a deposed active requested a purge while the server prepared its rollback. The deletions ran afterwards, when a segment of
  the new log had the same name.
- **Fix:** a server purges nothing between promising a later incarnation and entering it. The same search found three related defects:
  - A purged segment whose deletion had failed joined the new log. A rollback now deletes it.
  - A returning server kept a purge point that only a dropped checkpoint covered, and passed it on to replaced disks. It now lowers the
    purge point to the writer's and repairs the gap. Emptying it instead could remove one of two copies of a commit.
  - A forced claim never ended if the only log had a damaged segment. It now continues from the claimant's checkpoint.
- **Tests:** in `ForcedClaimScenarioTest`, `purgeDuringARollbackDeletesNoSegmentOfTheNewLog`, `purgedSegmentsWhoseDeletionFailedDoNotJoinTheNewLog`
  and `returningServerDropsAPurgePointThatALostCheckpointPermitted`; `HealingScenarioTest.overrideContinuesFromTheCheckpointIfTheOnlyLogIsDamaged`.
- **Cost:** one more field in `OpenStream`.
