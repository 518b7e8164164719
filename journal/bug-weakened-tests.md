# Tests that fixes made less strict

Model testers who did not write the changes found these by reading. All are open.

| Test | What it no longer checks |
|---|---|
| `RecoveryModelTest` | The duration of a recovery whose replicas were finalized before their node restarted. They may be shortened, so it waits for the other holders. |
| `HealingScenarioTest` | That a standby which reaches one journal server follows a rollback. It needs a majority for that, because one server may hold an abandoned incarnation. |
