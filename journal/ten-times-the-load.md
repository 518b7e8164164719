# The promises at ten times the load

**Problem.** Four limits were counts that fit 26,000 edits/s. The figures for 260,000 edits/s are calculated.

| Limit | At the site's load | At ten times, before | Now |
|---|---|---|---|
| Retry outcomes | 10 minutes | 65 s, less than a client retries | 3 to 4 minutes |
| Checkpoint interval, for 25 GB | 13 minutes | 77 s; the active would write its own after 231 s | 6.5 minutes; the active after 20 |
| Retained edits | 5 minutes | 30 s, less than a peer copy takes | 5 minutes |
| An audit disk that is slower than the load | Drops entries | The same, and 73 MB/s are needed | Delays changes |

The rules have module tests, but no cluster has run at that rate: [one machine holds 116,000 operations/s](calls-at-site-load.md).
No stored format changed: evictions are already part of each batch, so a standby of any release follows them.

## Retry table

| Option | Assessment |
|---|---|
| Ten minutes at any rate | 10 GB, in every checkpoint too, and the log's 32-bit links would need a new layout. |
| Refuse changes while the table is too young | It would turn a rare "Outcome unknown" into certain errors for everybody. |
| Drop an outcome once its client has sent later calls | Hadoop's protocol has no acknowledgement, and a JVM's threads share one connection. |
| **2^24 outcomes, and more while they are younger than 3 minutes** | Chosen. Outages do not count, and the shipped clients give up after about two minutes. |

Each outcome already has the minute of its execution, so the rule needs no state, and holds after a load or a takeover. A whole minute's outcomes
expire at once; a batch evicts at most two for each of its edits. The growth ends at 3.75 GiB, or a sixteenth of the machine, which the default memory
limit now reserves. At the site's load nothing grows. The index keeps its size, so a lookup of an out-of-order call walks up to four times as many entries.

## Checkpoints

The duty cycle of 20% already kept a standby from writing continuously. But only that standby knew it: at 60 s for a checkpoint it waits 300 s, and
the active, which counts edits, would have started its own at the peak. The size of the last checkpoint is known to all, so the edit count now applies
only after a second for each 64 MB. A restart from the checkpoint then replays up to 100 million edits, about 70 s; the other kinds of restart do not read it.

## Retained edits

Each server samples the commit txid. For five minutes after its start it does not know the edits' age, and purges none. A journal then holds up to 23 GB,
so the rule ends 8 GiB before the disks count as low.

## Audit log

A stalled disk must not stop the file system, but a slow one should not lose entries either. The writer tells them apart: if a sync of the last second has left
the buffer more than half full, changes wait. The wait ends after 250 ms, below every shipped client timeout. Otherwise a flood of denied reads, which share the buffer,
could stop all changes. Clients with 16,384 outstanding changes are thus limited to 65,000 per second.
