# A repeated `append` got a new write token

**Found by** an independent model tester. A user who had lost access resent an old `append`, and a DataNode accepted the token in the reply.

**Cause.** Every reply of `append`, `addBlock` and `updateBlockForPipeline` was signed with a new expiry time, also a repeated one.

**Fix.** For a repeated reply, the sequencer finds the file of the outcome's block and checks its lease (`ChangeMethod.RetryPolicy`).
Without the lease, the token stays empty. A check by path would accept the lease of another file at that path.

**Tests.** `BlockTokenMethodsTest`, `RetryMatcherTest.everyRepeatedReplyUsesTheRetryPolicy`; mutation `block-token-retry`.
