# An append used replicas whose deletion was pending

- **Found by:** reading.
- **Symptom:** with model DataNodes, a late deletion removed replicas of an append's pipeline. While the remaining holder was dead, the
  pipeline had only such replicas.
- **Cause:** `append` took every readable replica. The Go client keeps the stamp, so the earlier command still matches.
- **Fix:** the pipeline omits each replica with a journaled deletion. A truncation may use them, because it changes the stamp.
- **Test:** `DeletionScenarioTest`.
- **Cost:** if no other replica is live, `append` fails until the block has been copied or a holder has returned.
