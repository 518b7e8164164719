# `hdfs haadmin -failover` required a fencer

- **Found by** an independent model tester, with Hadoop's own launcher and the generated files.
- **Cause.** Only `qjfs haadmin` set `dfs.ha.fencing.methods`, and the test used that command.
- **Fix.** The client files set the key for the qjfs nameservice only, so other clusters keep their real fencing.
- **Test.** `HadoopCommandsTest.haadminFailsOverWithTheGeneratedFiles`.
