# When a restarted journal server may vote

**Problem.** A journal server that returns with an empty disk or an old copy has forgotten promises and edits, and cannot tell:
an old disk is internally consistent. If it votes at once, a bounded model loses an acknowledged edit in 6 steps. The model, its
bounds and all traces are in [experiments/journal-model](../experiments/journal-model/README.md).

## Rejected: proof from peers

The first draft let a restarted server ask its peers, adopt their highest promise and best log, and start a new incarnation, as
Viewstamped Replication's recovery does. It needs no writer, which looked simpler. The model refuted it repeatedly:

| Defect | Steps to a lost edit |
|---|---|
| Adopting the peers' best log discards the server's own copy, which may be the only one | 10 |
| An acknowledgement is counted, and the server then loses it and rejoins from peers that lack it | 10 |
| The server does not adopt its peers' incarnation vectors | 15 |
| With five servers, a rejoining server counts a peer that has itself restarted since | 19 |
| The mark omits the incarnation vector | 12 |

With all five corrections it passed, but every reply then carries a vector of incarnations, and writers must retract
acknowledgements that they have counted.

## Chosen: admission by the writer, or a mark on tmpfs

The writer knows the last txid that any server can have acknowledged to it, and a confirm round tells it that no higher epoch was
won. That is all a forgetful server needs. The search found no violation in up to 22 million states per configuration; one
five-server configuration was cut off at 25 million.

Admission needs a majority of voters, so by itself two process restarts of three would wait for all servers. The mark covers
process restarts. Each simplification that we considered loses data:

| Variant | Steps to a lost edit | Patch in `mutations/` |
|---|---|---|
| A recovering server writes the mark too | 7 | `rejoin-mark-while-recovering` |
| Admission at the commit txid | 12 | `rejoin-admit-at-commit` |
| All servers but one form a claim quorum | 12 | `rejoin-all-but-one` |
| No confirm round before admission | 16 | `rejoin-admission-confirm` |
| No confirm round after a claim's last promise | 16 | `claim-confirm` |
| The mark compares only the txid | 22 | `rejoin-mark-txid-only` |

We guessed that admission at the commit txid would be harmless in the implementation, whose writer, unlike the model's, forgets
an acknowledgement when its connection closes. The simulation refuted that within 34 seeds.

**Cost.** After a majority has rebooted, service resumes only when every journal server runs, if need be as an empty replacement.

## Two machines with one ID

A journal server was replaced at another address while the old machine kept running, and one namespace server kept the old address.
The new disk and a second server acknowledged an edit; the old disk and the third server then won a claim without it.

| Option | Result |
|---|---|
| A random ID per disk | A copied directory has the same one, and random IDs have no order. |
| Store the admission's log position, and distrust a server behind it | The old disk passes it by catching up, and then both vote. |
| Number every admission, and store the number on a majority first (chosen) | Two syncs of the state file per admission, on every server. |

The round that stores the number also confirms the epoch, so it replaced the admission's confirm round. Members of a claim quorum
need it too: otherwise the new disk and one other server commit while the third has never heard of the new disk. The bounded model
has no second machine; the simulation has (`SWITCHED_MACHINE`).
