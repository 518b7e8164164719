# A repeated reconstruction left a group without redundancy

**Found by** `ErasureCodingTest` on Apache DataNodes, which failed once.

**Cause.** The active took any registration of a transfer's source or target for a restart, and so for the end of the transfer. But it also asks running nodes to
register again. One such node had just begun a reconstruction, which was ordered again on another node, with the same target. Both streams arrived within 50 ms.
The DataNode failed both, and kept a temporary file without an entry in its replica map. It then refused that internal block for the rest of the test, and it was the
only possible target. Copies of replicated blocks had the same flaw.

**Fix.** A transfer ends when a node's process changes, which its RPC client ID shows.

**Tests.** `ReplicaRepairTest.awaitsATransferWhoseNodesRegisterAgainWithoutARestart`; mutation `transfer-ends-at-registration`.

**Limits.** A new active does not know its predecessor's transfers, and a slow transfer is repeated after its timeout.
