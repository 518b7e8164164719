# Merging the journal

Both lines of development had changed the journal. The result starts from the files of 0.3.0.

| Competing designs | Choice |
|---|---|
| Lineages and admissions | Those of 0.3.0, which also has the upgrade nonce. |
| A lease of 400 ms, or of 1 s with 150 ms for a machine that acknowledges no TCP segment | 400 ms. With the early timeout, a packet loss of 180 ms had caused 2 failovers in 5 trials. Its histograms went with it. |
| A catch-up that never ended because each read scanned the segment again | The cursor of `SegmentReader`. Sharing one fetch between streams is dropped. |
| Three new `JournalEvent`s | Dropped. Their names are JSON keys, and 0.3.0 rejects a status with an unknown one. |

Three mutations were not caught. Two patches without context had drifted to another line with the same text. For the third, stored
admissions already rejected the scenario's claim, also in 0.3.0, so the confirm round of a claim has its own scenario now.

Seed 10133 of 0.3.0 needed more than 900 MiB. It restarts all servers 386 times, and each dead server stayed reachable through
the peers of its simulated connections. With those references cleared it keeps 90 MiB.

## Negotiating version 5

A server of version 4 closes a connection whose first message names a higher version, and a client fails on an unknown message type.

| Option | Assessment |
|---|---|
| Try 5, and try 4 after a connection closes unanswered | A restarting server also closes it, so about half of the connections between upgraded servers would stay at 4. Not built. |
| Carry the flag in the report's opaque values | No negotiation, but none for later versions either. Not built. |
| The server offers its version as a `Rejected` with a negative epoch | Chosen. A client of version 4 ignores every message before the first status. |

Standby rounds use only probes, so they work against journal servers of 0.3.0.

## A forced claim that a reconnection interrupts

Until a majority votes, an admission needs every member of the claim on the connection that carried its promise. After one
reconnection the writer copied the whole log and gave up 10 s later, and the operator's override had expired.

| Option | Assessment |
|---|---|
| Accept the new connection as the member | It may lead to another disk. |
| Keep the override for some time | It could apply to a later failure, with its old exclusions. |
| Give up at once, and repeat the claim while a majority holds its promise and the best log exists | Chosen. No other claim can have succeeded, and the repetition loses nothing more. |

`ForcedClaimScenarioTest` restarts a member at four points of the claim. Each of the rule's four parts has a mutation.

## Simulation run

Seeds 0 to 11,999 passed at commit fa1d293, which has the last change of the journal protocol. The target of 120,000 was **missed**:
a seed costs about 0.2 s of CPU time, and the shared machine gave the run 6,000 seeds in 13 to 19 minutes. Later batches, on the tree with the new
placement, ran out of heap before they printed a result. Tasks in the common pool had retained finished clusters, which is fixed since.
