# Suspended walks were lost, and delayed other users

Independent model testers found the first two; the third was found by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With the provider, a long summary never finished. | A walk was discarded after 5 s, and the client slept for up to 22.5 s. | It is kept for 2 minutes. After 1 s without a call, it blocks no other walk. | `walkSurvivesTheLongestBackoffOfItsClient` |
| A delete of 500 directories waited 7 s for 40 summaries. | All sizes shared 32 walks. | A walk waits only for those of up to 8 times its size. | `smallWalkDoesNotWaitForLargeOnes` |
| An abandoned attempt could take the result of its retry. | A finished check was removed. | That of a read is kept, and updated from the log. | `retryReusesTheCheckThatAnAbandonedAttemptHasFinished` |

**Failed attempt.** A retained check first kept the work limit of its subtree's earlier size, so a summary failed after the subtree had
grown 16 times. The reproduction of the first row showed it. Test: `summarySucceedsAfterItsSubtreeHasGrownManyTimes`.

**Open.** Each keep-alive still uses one of a provider client's retries, so a check that outlasts them fails. The
[default files](default-client-timeout.md) allow 600, which last at least 10 minutes. A repeated call continues the check.
