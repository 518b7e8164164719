# A DataNode with a new disk was listed as live and as dead

- **Found by:** an independent model tester.
- **Symptom:** status warned of a dead node until the servers restarted.
- **Cause:** the registry listed every UUID.
- **Fix:** it omits one whose host name, address and port a new node has taken. A known node that has moved there hides nothing.
- **Test:** `NodeAddressScenarioTest`.
- **Cost:** none.
- **Open:** restarted servers do not list a dead node, like HDFS without an include file. Their restart is also the only way to
  remove a retired node from the list.
