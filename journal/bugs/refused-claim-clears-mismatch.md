# A refused `force-claim` let a diverged server become active

- **Found by:** a model, by reading.
- **Cause:** the handler accepted the server's digest first, and only then checked the plan.
- **Fix:** it accepts the digest after the checks.
- **Test:** `NamespaceServiceTest.refusedForcedClaimKeepsTheDigestMismatch`.
- **Cost:** none.
- **Limit:** the claim's checkpoint needs the accepted digest, so the acceptance remains if storing that checkpoint fails.
