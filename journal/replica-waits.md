# Calls that wait for a replica report

`complete` waits for a report of the last block, because a false result makes the client sleep for 400 ms. `append` and
`truncate` wait for the holders of a block that they reopen.

## The timeout restarted with each attempt

The wait ended 10 s after the call arrived, but the shipped client sends the call again after 1 s. If all holders had died,
the client used up its 1,200 attempts and never saw `false`.

| Option | Result |
|---|---|
| Wait 500 ms at most | Needs no state, but `close()` would fail when reports are 15 s late. |
| Derive the time from the retry count | A failover inflates the count. |
| Keep the start time by block ID | Chosen. Only waits above 50 ms are recorded, so the usual one takes no lock. The time does not start before the initial reports have arrived. |

## Simulation seeds 107149 and 721997

In both, `append` failed with "no live replica", although the traces show that a holder had reported to that server 0.7 s and
0.27 s *before* the reply. The fast clock is therefore only the trigger. While it ran, no holder had reported, and an attempt
that the client had already abandoned was waiting. A refusal is journaled as the call's outcome, so the later attempt got it
from the retry table.

The refusal was needless: the last block was full, so the append would never have touched it. `append` now asks for holders
only if it reopens the block. With that change alone both seeds pass. For a partial block, a refusal after 10 s remains, and
it must remain journaled: otherwise a delayed duplicate could succeed after the client has seen the error.

## Closing without a report

Where storage nodes batch incremental reports, each `close()` waits up to one interval.
`namespace.close-waits-for-report: false` removes that wait; readers get the pipeline's nodes until the reports arrive. It is
not the default, because a client that names a wrong length then closes a file whose replicas all count as invalid.

## Finding the file of a block

`updatePipeline`, `updateBlockForPipeline` and `commitBlockSynchronization` name only a block, and used to scan all open
files. The store now indexes the incomplete blocks. A plain hash map took 3.3% of the sequencer's batch time in a profile of
`throughput --mix changes`, so a direct-mapped table precedes it. With 4,096 slots that took 5.5% at saturation, where more
blocks than that are open and are evicted to the map. It now has 32,768 slots; that size was not profiled.
