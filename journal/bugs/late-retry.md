# A retry was executed again although memory was free

**Found by** a model that compared the documented limits with the requirements.

**Cause.** A client's record, which turns a retry without an outcome into "Outcome unknown", was removed an hour after its last eviction.

**Fix.** The active removes none while all records fit 1/256 of the memory limit. Batches carry the cutoff, so earlier releases replay
the same state. After the hour, only a declared retry is refused: other calls more likely have a wrapped call ID or a colliding client ID.

**Test.** `RetryMatcherTest.lateRetryIsRefusedWhileTheClientRecordsFit`; mutation `retry-clients-forgotten-early`.

**Cost.** That memory. A client that reuses retained IDs can get "Outcome unknown" for longer than an hour.

**Open.** Bounded memory [must forget clients](reused-call-ids.md#what-no-server-can-decide) eventually.
