# Tests that fixes made less strict

Model testers who did not write the changes found these by reading. All are open.

| Test | What it no longer checks |
|---|---|
| `RecoveryModelTest` | The duration of a recovery whose replicas were finalized before their node restarted. They may be shortened, so it waits for the other holders. |
| `HealingScenarioTest` | That a standby which reaches one journal server follows a rollback. It needs a majority for that, because one server may hold an abandoned incarnation. |
| `ExternalClientsTest` | That NNThroughputBenchmark's `blockReport` works. It is an [expected failure](throughput-benchmark-refused.md). |
| `RateSearchTest` | The total time of a search. Its bound excludes up to three refinements. |
| `ReleaseFixture` | `getBlockLocations` of an open file, which now fails without its holders. It compares `getLocatedFileInfo` instead. |
| The reproduction `data-concurrent-hsync-prevents-abandon-block` | Up to half of its writers may fail with "All datanodes are bad", a [race in the client](delayed-fsync.md). |
