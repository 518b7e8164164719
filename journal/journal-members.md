# Changing the journal's members

## Problem

The sorted IDs of the journal servers were part of the [cluster's identity](cluster-identity.md), so going from three servers to five
needed a backup and a restore. A change must also be safe with old and empty disks, which the published algorithms do not assume.

## Options

| Option | Result |
|---|---|
| The list is an edit, as in Raft | Rejected. A journal server does not parse edits, and a candidate must know the list before it has replayed the log. Purges and truncation would also have to track it. |
| Joint consensus | Rejected. It doubles every quorum computation, and one server at a time is enough. |
| One list per epoch, changed by a new claim | Rejected. Every change would stall the clients like a handover. |
| **A versioned list in the state file** | Chosen. It travels with the admissions, which promises already collect and writers already store. The rules resemble MongoDB's logless reconfiguration. |
| Addresses in the list | Rejected. Certificates' roles and checkpoint transfers come from the configuration anyway, and it can now be [reloaded](reloading.md). |

[The protocol](../docs/internals/journal-protocol.md#changing-the-members) has the rules.

## What the disks add

| Case | Rule |
|---|---|
| An idle cluster changes twice, and a server restarts with a disk from before. Its promise and log equal its mark, so it voted for the first list. | The mark holds the list's version. |
| A wiped server is admitted without the list, and forms an old majority with a lagging one. | The admission stores the list. |
| Two removed servers are wiped, and form the "all servers" quorum of the first list with a lagging one. | That quorum needs an intact majority, as before. |
| Two removed servers get *old* disks. | No rule helps. The limit of `f` holds for every list, and the runbook has their directories deleted. |
| A paused standby purges with copies that it counted two changes earlier. One change is harmless: a majority of one list is `f + 1` of the next. | Purges name their list. |

## Checks

The bounded model came first (`experiments/journal-model/README.md` has the runs). It finds a violation for each of ten broken rules. Two of them
were beyond 8 million states and are replayed traces. An eleventh, counting a recovering server toward a list's commit, showed none in 8 million
states or 600,000 walks. The code keeps that rule for replaced machines, which the model lacks.

| Check | Result |
|---|---|
| 1,000 simulation seeds with a random operator and all faults | No failure in 22,349 completed commands and 22,703 changes, of lists with 2 to 5 members |
| 2,000 other seeds, of which three quarters journal their list | No failure |
| A power loss of the active, a journal server or all machines at each of 52 messages of four changes | No acknowledged edit is lost, and the changes finish |
| 17 mutations | Each fails `MemberScenarioTest` |

## Wrong guesses

- **Renewing the list only before a change, or when a newer one is seen,** looked cheapest. But an active that issues a list, stores it nowhere and
  steps down keeps it in memory, and could complete the change days later by a claim. Every writer now renews the list. It does so one lease
  timeout after its takeover, because the two writes of the state files would otherwise be part of the stall.
- **The writer's own view of its streams** seemed enough to know that the remaining majority runs. A scenario that removed a server just after
  another had died passed that check, and stopped the cluster. A change now waits for a confirm round that started after it was otherwise ready.
- **Two of the first 400 seeds never finished an addition.** The new server's simulated disk was slower than the load, so refusing it was
  right. The simulation now requires the addition only once the load has stopped.
- **Standby reads looked safe without a check of the answers' lists,** because a standby adopts a newer list at once. A server that is still
  recovering its own epoch does not, and serves such reads too. No mutation of that check was caught until a scenario held a server in that role.
- **The initial list cannot come from the configuration** once that may name non-members. So the active journals it as soon as the feature level
  allows, and not only at the first change.

## Open

- Forced claims that are unaware of each other do not order their lists. If the abandoned one changed the members, its servers can spread that list.
- A namespace server with an empty disk accepts a journal ID from a majority of the *configured* servers. Stopped non-members in the file count
  against it.
