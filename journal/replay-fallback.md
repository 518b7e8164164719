# When replay compacts

[Compaction](parallel-replay.md) was the only replay path, so one defect in it would have stopped every standby and
every restart. Now `CompactionPolicy` selects it only for groups of 1,024 edits or more.

| Defect in the compactor | Result |
|---|---|
| Wrong digest | The server rebuilds, and compacts nothing until it restarts. |
| Exception in the sequencer's replay | The server terminates. A marker file makes the next process replay plainly. |
| JVM crash, endless loop, or a wrong block event that fails on another thread | Not detected. An operator can create the marker file. |

Rejected: a marker during every compacted replay, which would also cover crashes, but slow the start after any kill during a catch-up.

The plain path delivers block events after each edit. Otherwise those of a large delete would accumulate on the heap.
The simulation selects the path by the parity of a group's size, so both run within one history.

## Measurements

An 8-core virtual machine; variants alternated. `ReplayBenchmark` replayed the journal of the first run below, five times
in each of three processes. Figures are ns per edit.

| Path | First round (cold JVM) | Median of rounds 3 to 5 |
|---|---|---|
| Plain | 3,532; 3,659; 3,669 | 2,703; 1,499; 2,238 |
| Compacted | 3,734; 3,425; 4,011 | 953; 989; 760 |

Compiled, compaction is 2.4 times as fast, so it stays. In a cold JVM it gains nothing on a journal of this size.

`qjfs bench edit-replay --seconds 40 --site fresh --scale 0.001 --load 0.1` replays 360,000 edits. The servers had
cores 0 to 4, and the load 5 to 7.

| Standby | Edits/s |
|---|---|
| Always compacts (before) | 259,000; 368,000; 317,000 |
| Compacts only while it lags | 219,000; 243,000; 263,000 |

That is 0.3 s more, probably because the compactor was no longer compiled when the lag began. So the scratch servers of the
[warm-up](standby-warm-up.md) compact every group of even size. Three later runs, not alternated, then gave 239,000,
299,000 and 440,000 edits/s. Their mean is back at the earlier level, but the spread is too large to prove it.

Not measured: `lagging-standby`, a current standby's CPU use, and a busy host.
