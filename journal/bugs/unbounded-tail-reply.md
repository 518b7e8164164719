# One tail request could deliver 16 of the largest batches

- **Found by:** a model tester, by reading.
- **Cause:** a request allowed 16 messages, meant as 7 MiB, but a message holds at least one batch of up to 16 MiB. The standby's
  limit on unapplied bytes acts only between requests.
- **Fix:** a large message counts as several.
- **Test:** `HealingScenarioTest.oneTailRequestDeliversBoundedBytes`.
- **Cost:** one more round trip per very large batch.
