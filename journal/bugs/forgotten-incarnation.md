# The log of an abandoned forced claim replaced acknowledged changes

- **Found by:** a model reviewer; an independent model tester reproduced the loss.
- **Symptom:** a claim (A) was forced, and then another (B) on servers that had never seen A. When A's servers returned, all 20
  directories that B had acknowledged vanished. In other trials, A's standby stayed behind while the status said that the digests agree.
- **Cause:** incarnations form a tree, but were compared as numbers, and A's random number was the higher one.
- **Fix:** each journal server stores the incarnations that its log supersedes (`Lineage`). Only a quorum of one lineage wins a claim.
  Its writer then starts an incarnation above the other, so truncation, ID floors and checkpoints can keep comparing numbers. A standby
  follows the lineage of a quorum, and pushes no checkpoint without one. `force-claim` refuses to choose between two lineages.
- **Rejected:** timestamps, which would make safety depend on clocks, and the epoch history, which forgets what is purged.
- **Wrong guesses:**
  - That guarding claims suffices. A paused active of A resumed, and its higher epoch rolled back B's servers. A server now refuses a
    writer that is unaware of its log's incarnation.
  - That the order of two writes does not matter. If a server stores B's lineage before it truncates, a power loss makes A's log B's successor.
- **Tests:** `ForgottenIncarnationScenarioTest`, `ForcedClaimPlanTest`, and the simulation's `fault.forgotten_rollback`.
- **Cost:** version 3 of the protocol and of the state file, with 8 bytes per rollback. One server of each lineage waits for the third.
- **Limit:** if A's servers alone form a majority, they hold no evidence of B.
