# `format` and `restore` ignored a running server that was loading

- **Found by:** a model, by reading.
- **Cause:** they compared journal IDs from the servers' status, which has none during a load or while a log cannot be opened.
- **Fix:** they check such a server's checkpoints.
- **Rejected:** refusing whenever a server is loading. Every new cluster's first servers load while the others are formatted.
- **Test:** `QjfsCommandTest.doesNotFormatWhileALoadingServerHasACheckpointOfTheCluster`.
- **Limit:** a server that loads the checkpoint of its own format or restore still passes. It refuses the new data once it connects.
