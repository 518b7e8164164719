# A subtree check never ended below depth 4,092

- **Found by** an independent model tester: none of 32 summaries of a chain of 4,500 directories was answered in 60 s.
- **Cause.** Visiting the ancestors used up each slice, and a listing ended only if work remained.
- **Fix.** The listing reports its own end. Ancestors are visited once per slice, and one chain costs at most a quarter of it.
  Depth no longer counts toward the limit at which a check restarts.
- **Test.** `SubtreeAccessTest.checkFinishesInAChainThatIsDeeperThanOneSlice`.
