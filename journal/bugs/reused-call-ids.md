# A change was acknowledged with another request's outcome

**Found by** independent model testers. With short-lived Go clients, 2 of 76,960 acknowledged directories did not exist: the
library has only 2^31 client IDs. A Java client lost 19 of 19 `mkdirs` after its call counter had jumped by more than 2^30 and
then wrapped. By reading, forked `libhdfs3` processes share their IDs, and a retry got a recorded `SafeModeException` for ever.

**Cause.** User, client ID and call ID were treated as a unique identity, for as long as the outcome was retained.

**Fix.** Each outcome ends with a 14-byte `RequestStamp`: a 40-bit hash of method and request, the service minute and the retry
count. `RetryMatcher` applies the [rules](../../docs/manual/promises.md#limits-of-exactly-once). A second request with the same IDs is recorded under
a key derived from its hash. After a counter jump, the active journals a placeholder outcome halfway, so the 64-bit sequence
moves forward. An earlier release replays all of this to the same digest, because it sees only outcomes and client keys.

| Rejected | Reason |
|---|---|
| A new batch and checkpoint format | An old standby could not replay it. |
| The hash in every key | One 72-byte client record per call, for an hour. |
| Several outcomes under one key and sequence | Each fork lengthens one hash chain, which the sequencer walks. |
| Execute every declared first attempt | A delayed first attempt can follow its own retry. |
| Execute an identical call without a retry count, always or from some age (the first draft) | Correct for the Go client, which resends only after a failed write or a `StandbyException`, and for `libhdfs3`, which takes a new call ID. But any other client's retry would be applied twice. |
| Recognize the Go client by its alphanumeric ID | The protocol allows any client such an ID. |

**Tests.** `RetryMatcherTest`; mutations `retry-request-hash`, `retry-uncounted-age`, `retry-counter-jump` and `retry-safe-mode`.

**Cost.** 224 MiB for a full default table, and one more hash lookup for a call that may be a retry. By reading, an earlier release
that becomes active and repeats a stamped outcome shows the stamp at the end of an error message, and takes it for an
unknown `addBlock` target, which it omits once it has run for 30 s. A second reading of the decoders of all three releases found no
other effect: the other results end before the stamp, or skip it as an unknown field.

## What no server can decide

- **Identical calls of two clients with one ID.** The server receives the same bytes as from one client that lost a reply, so either
  answer is wrong in one of the two histories, and an error would deny every retry its outcome. For two to three minutes the call gets
  the outcome; HDFS does that for ten. Later it gets "Outcome unknown", which is true in both histories. A wrong answer needs two Go
  clients of one user that draw the same of 2^31 IDs and send the same bytes with the same call ID in that time, or two forks that do.
- **A retry after its client was forgotten.** Bounded memory must forget clients. Their retries then look like the second attempt of a
  new client that first tried the standby, which half of all new clients do. Refusing both would fail those calls.
- **A retry after its outcome was evicted** gets "Outcome unknown". Any bound can be filled, and the error is no wrong result.
- **The targets of a repeated `addBlock`.** A target's address is forgotten only when it has been dead for an hour and no open file names it,
  so the block can no longer be written there. A changed address is the only one that works.
