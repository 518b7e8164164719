# A recursive delete failed if its subtree or the active changed at the last moment

- **Found by** a model that compared the documents: the runbook promises that a restart fails no call.
- **Cause.** The sequencer limits its part of the permission check, and recorded the failure as the call's outcome.
- **Fix.** That failure is a `RetriableException`, which the retry table does not repeat. The retry prepares a new check.
- **Test.** `RequestPipelineTest.retryOfADeleteSucceedsAfterALargeTreeHasEnteredItsSubtree`.
- **Open.** A client without a failover proxy sees the exception. Any check also fails once concurrent changes have made it examine
  16 times the subtree, because it might otherwise never end: `SubtreeAccessTest.checkSucceedsIfChangesAddWorkWithoutEnd`.
  Succeeding needs a pinned version of the namespace for each check, which was not built.
- **Attempt, reverted.** At that limit, the check ran once more without slices, in one version. The test passed, but such a walk
  holds an event loop and all its clients, and any user can cause it. A walk of 2 million directories [took 3 to 4 s](../subtree-permissions.md).
