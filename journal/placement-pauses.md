# CPU placement and bursts

> **Superseded in part** by [request-path.md](request-path.md). CPU placement was removed.

[CPU placement](tail-latency.md#at-full-size) doubled the stall of a kill and of a handover. By our reading of the
code, the new active and the driver competed for 24 reservations, the losers shared 8 CPUs with the compilers, and
other processes noticed a change up to 250 ms later. Any process can now [pause](../experiments/cpu-placement/README.md)
placement for the whole machine.

Unless noted, figures are in ms, from `bin/qjfs bench` at scale 0.01 and site load on one 32-core virtual machine,
with scenarios of 0.5 to 8 s. The two variants of each step ran alternately. The steps ran on different hosts, and
none ran against the code before step 1, or at scale 1. Kill figures exclude the return of the killed server, which
delayed calls by 52 to 109 ms. A dash is a run that reached our time limit. So did the kill scenarios of the first
two runs of step 4, after the takeover but before their verification.

| Step | Variant | Kill | Handover | `steady` read p99 | Change p99 | Stolen cores in `steady` |
|---|---|---|---|---|---|---|
| 1 | A pause gives every thread every CPU | 108; 109; 90 | 82; 32; 75 | 7.9; 5.5; 4.9 | 12; 8.1; 6.5 | 3.3; 0.8; 0.1 |
| | A group's loops divide the CPUs (kept) | 111; 100; 94 | 77; 66; 31 | 5.5; 5.0; 4.9 | 9.3; 7.9; 8.4 | 1.2; 0.3; 0.1 |
| 2 | Locks are read every 4 ms; the driver keeps 9,000 second connections | -; 106; 99 | 78; 46; 40 | 5.6; 7.0; 3.9 | 9.4; 11; 6.4 | 1.2; 3.4; 0.2 |
| | Also one Linux session (kept) | -; 71; 80 | 98; 76; 39 | 9.6; 3.5; 4.1 | 15; 5.8; 6.9 | 6.6; 0.3; 1.2 |
| 3 | Backlog judged by poll rate; 4,000 storage nodes | | 341; 63; 65 | 7.8; 8.6; 3.9 | 12; 12; 5.9 | 3.8; 3.6; 0.1 |
| | Also no uncommon traps in driver and simulator (kept) | | 117; 58; 70 | 15; 3.7; 3.2 | 22; 5.5; 4.7 | 5.2; 0.3; 0.03 |
| 4 | Load must last 0.75 s; 40 storage nodes on 8 simulator loops | 82; 72; 61 | 50; 47; 76 | 5.2; 3.4; 1.5 | 11; 5.7; 3.3 | 2.0; 1.6; 0.02 |
| | Storage loops spill to unreserved CPUs (shipped) | 69; 87; 70 | 88; 66; 44 | 8.7; 1.5; 0.75 | 12; 6.1; 2.4 | 3.7; 2.7; 0.03 |

The others' change p99 in `flood` was 9.0, 7.8 and 7.3 in the kept variant of step 1 (12, 11 and 8.7 in the other),
and 17 (6.8 stolen cores), 7.2 and 7.9 in that of step 2. It was not measured again.

## What went wrong on the way

- **Steps 1 and 2 were paused most of the time.** "No empty poll for 12 ms" is no backlog: a loop that batches can
  stay busy with short iterations. The simulator also had only two loops for 40 nodes, which used 1.8 cores.
- **Step 3 paused at the same times in every quiet run**, such as 12.6 s after the load started. The storage loops of
  the simulator and the active had a backlog together. On 8 cores, their CPU time and the standby's rose together by a
  third, for 0.25 s at a time. We infer very long files: the following files get 64 blocks each, and the seed fixes
  when. This is our best explanation of the high change p99 in the first `steady` at scale 1; it is not confirmed.
- **Write-back of the generated checkpoint is probably not the cause.** At scale 0.15 on 8 cores, 13 MB were dirty after
  the first `steady`, and five in a row had a change p99 of 9.4, 9.2, 22, 18 and 9.2.
- **Uncommon traps in the driver** were our guess for slow calls of up to 77 ms in the preconnect phase. Those remain,
  unexplained, and the option gained nothing above the noise. **A handover still misses 50 ms in half of the runs.**

## On 8 cores

| Question | Runs |
|---|---|
| Can a `SCHED_IDLE` spinning thread on each CPU replace reservations, by keeping virtual CPUs awake? No. | Read p99 at load 0.15, alternating in one cluster: 3.9; 4.8; 4.5 without, 15; 13; 25 with |
| Does one session let low priorities work between processes? Slightly. | `report-storm` read p99 at scale 0.02, load 0.2: 157; 66; 137 with separate sessions, 50; 63; 73 with one |
| Should 4 cores get two client threads? Yes. | `saturation --mix reads --active-cores 4`, thousands/s: 191; 143 with one, 294; 355 with two |

With placement forced on and the earlier policy, pipelined load at 25 to 45% of saturation had a p99 3 to 30 times as
high with reservations as without. Hence the pause while loops that never poll are busy, and the idle share that the
first reservation needs. Neither rule was measured under that load.

## Clients with Hadoop's default backoff

Preconnecting cost each of them about a second. `ClientRedirection` now stops after 4% of a loop's clients have not
returned in time. With the shipped settings a handover still made 30,000 retries, three per connection, so the limit
did not interfere. The slow case has a unit test only.

## At full size

With pauses, the takeover after a kill stalled calls for 79 to 153 ms and a handover for 59 to 76 ms, against 177 to 253 and
129 to 251 [before](earlier-figures.md). Those were not alternating runs. Read p99 stayed below 1 ms.

The held rate did not improve. On hosts that took 2 to 10 cores, qjfs held no rate in six of nine searches, and the host took
more from it than from HDFS. Running those with polling and placement off is the next experiment.
