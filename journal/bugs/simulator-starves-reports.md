# Simulated nodes sent no report to a slow server

- **Found by:** CI, as a timeout of `StorageSimulatorTest` on a loaded machine. The cause was found by reading, and that run was not repeated.
- **Cause:** a due heartbeat preceded every report, and one is always due if replies take longer than the interval.
- **Fix:** a due report follows each heartbeat, as in a DataNode.
- **Test:** `StorageSimulatorTest.reportsAlthoughEachHeartbeatOutlastsItsInterval`.
- **Cost:** none.
