# Tests that fixes made less strict

Model testers who did not write the changes found these by reading. All are open.

| Test | What it no longer checks |
|---|---|
| `RecoveryModelTest` | The duration of a recovery whose replicas were finalized before a node or server restarted. That hides a known issue. |
| `FaultInjector.emptyRefusedDisks` | That an old disk with another journal ID heals by itself. One from an interrupted first start does not. |
| `RetainedCopies` | Any retained batch of a server, once a fault has flipped a bit in one of its copies. |
| `CheckpointCopies` | The loss of the last copy, so a slow restoration cannot fail a run. |
| `HealingScenarioTest` | That a standby which reaches one journal server catches up. It now needs a majority to follow a rollback, which is a cost of the fix. |
| `MessageCodecTest` | The decoding of the tail requests and `OpenStream` of protocol version 2. |
| `JournalPurgerTest` | A frozen standby; it freezes a journal server instead. |
