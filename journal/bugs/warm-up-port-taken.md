# The warm-up failed with "Address already in use"

- **Found by** `WarmUpTest`, once, in a full CI run.
- **Cause.** The warm-up chose five ephemeral ports and released them before its scratch servers bound them. Any outgoing
  connection of the machine could take one meanwhile.
- **Fix.** `PortReservations` keeps each port bound until the warm-up ends. A retry, the first idea, would only have made it rarer.
- **Test.** `StandbyWarmUpTest`.
- **Cost.** Five descriptors during the warm-up.
