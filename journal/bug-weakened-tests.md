# Tests that fixes made less strict

Model testers who did not write the changes found these by reading. All are open.

| Test | What it no longer checks |
|---|---|
| `OperationExecutor.readBlocks` | That a read of an open block is refused only if it has no readable replica. |
| `RecoveryModelTest` | The duration of a recovery whose replicas were finalized before a node or server restarted. That hides a known issue. |
| `HealingScenarioTest` | That a standby which reaches one journal server follows a rollback. It needs a majority for that, because one server may hold an abandoned incarnation. |
