# A starting server found no replacement DataNode

- **Found by:** an independent model tester.
- **Symptom:** the writer failed.
- **Cause:** the nodes had not registered yet.
- **Fix:** the call waits for registrations, and keeps the existing nodes.
- **Test:** `FileLifecycleTest.pipelineReplacementAwaitsRegistrationsAndKeepsExistingNodes`.
- **Cost:** that wait.
