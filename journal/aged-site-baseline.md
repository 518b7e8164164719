# The aged site at full size, before tuning

> **Superseded in part** by [full-size-tuning.md](full-size-tuning.md). These runs preceded all tuning for the aged site.

**Problem.** The [aged site](aged-site.md) had never run at full size, and CPU placement had not been compared with its absence there.

## Method

Six runs of commit 29b04cc, which has neither the watchdog nor forwarding by standbys. One virtual machine ran everything: 32 AMD EPYC
cores on a shared host, 128 GiB, Linux 6.18, transparent huge pages on `madvise`, ext4. Odd runs used the defaults (placement *on*);
even runs added `--set resources.cpu-placement=false` (*off*).

```sh
bin/qjfs bench steady handover failover-freeze failover-kill report-storm --scale 1 \
  --scenario-seconds failover-freeze=10 --json
```

The six runs had 54 minutes together, and a script ended each at its time limit. So:

- The freeze lasted 10 s instead of 40, and preceded the kill.
- `failover-kill` finished in runs 1 to 3. Run 4 ended during the restart, without verification, and runs 5 and 6 before the kill.
- **`report-storm` and `lagging-standby` were not measured.**

The driver and the simulator shared all cores with the servers: `--active-cores` separates only the active, and resizes its thread pools.

## Results

None of the 21 finished scenarios had a wrong answer, a failed call, a false failover or a dropped audit entry. Latencies are in ms.
*Clients* are the stalls of stock clients with the shipped configuration / the failover provider / Hadoop's default timeouts.
*Takeover* is the sum of detection, claim, recovery and replay.

| Run, placement | 1, on | 2, off | 3, on | 4, off | 5, on | 6, off |
|---|---|---|---|---|---|---|
| Generation, s | 34 | 29 | 24 | 38 | 37 | 36 |
| Checkpoint load, slower server, s | 75 | 74 | 77 | 74 | 56 | 53 |
| From the start until the cluster serves, s | 239 | 220 | 238 | 239 | 192 | 164 |
| **`steady`** | | | | | | |
| Stolen cores | 10.6 | 0.93 | 0.03 | 0.02 | 2.9 | 0.01 |
| Operations/s | 66,265 | 69,421 | 69,618 | 69,565 | 68,848 | 69,609 |
| Read / change p50 | 61 / 94 | 1.79 / 2.80 | 1.25 / 2.13 | 1.49 / 2.35 | 2.61 / 4.67 | 1.44 / 2.27 |
| Read / change p99 | 261 / 375 | 11.6 / 14.3 | 6.9 / 15.2 | 4.4 / 6.2 | 44 / 61 | 4.0 / 5.7 |
| Driver delay p99 | 108 | 2.7 | 1.75 | 1.1 | 11.6 | 1.0 |
| Slowest call | 931 | 79 | 87 | 23 | 241 | 21 |
| Clients | 931 / 1,363 / 2,068 | 68 / 58 / 56 | 41 / 76 / 69 | 18 / 13 / 11 | 208 / 197 / 186 | 12 / 14 / 12 |
| Cores: active / standby / idle | 7.8 / 2.3 / 6.5 | 9.4 / 2.7 / 8.6 | 9.5 / 2.6 / 8.9 | 9.5 / 2.7 / 8.2 | 9.2 / 2.6 / 9.0 | 9.5 / 2.6 / 8.5 |
| Peak resident memory, GiB | 45.9 | 45.9 | 45.8 | 45.9 | 46.0 | 45.8 |
| **`handover`** | | | | | | |
| Stolen cores | 12.5 | 1.84 | 0.01 | 0.01 | 3.77 | 0.01 |
| Stall | 4,270 | 264 | 124 | 103 | 606 | 142 |
| Clients | 4,270 / 5,120 / 5,569 | 222 / 202 / 4,024 | 93 / 99 / 4,278 | 66 / 85 / 4,200 | 606 / 656 / 4,398 | 110 / 119 / 3,970 |
| Takeover | 23.6 | 10.8 | 9.7 | 9.8 | 12.6 | 7.0 |
| Read / change p99 | 770 / 844 | 84 / 74 | 28 / 32 | 16 / 13 | 150 / 161 | 54 / 29 |
| **`failover-freeze`, 10 s** | | | | | | |
| Stolen cores | 2.53 | 0.73 | 0.01 | 0.01 | 3.39 | 0.01 |
| Stall before / after SIGCONT | 1,561 / 344 | 1,171 / 95 | 1,174 / 239 | 1,126 / 134 | 1,202 / 553 | 1,217 / 218 |
| Clients | 1,294 / 758 / 10,322 | 1,141 / 457 / 10,132 | 1,076 / 458 / 10,198 | 1,114 / 434 / 10,175 | 1,119 / 455 / 10,567 | 1,217 / 457 / 10,165 |
| Takeover | 431 | 412 | 406 | 406 | 412 | 396 |
| Read / change p99 | 1,106 / 1,028 | 1,020 / 864 | 1,016 / 856 | 1,016 / 823 | 1,020 / 811 | 1,020 / 840 |
| **`failover-kill`** | | | | | | |
| Stolen cores | 0.5 | 0.24 | 0.01 | | | |
| Writing edits until the checkpoint is 10 million old, s | 102 | 90 | 79 | 83 | | |
| Stall before / after the restart | 150 / 972 | 98 / 431 | 100 / 663 | 70 / unknown | | |
| Slowest call was due, s after the kill | 106 | 102 | 116 | | | |
| Clients | 972 / 768 / 938 | 404 / 423 / 320 | 663 / 611 / 761 | | | |
| Takeover | 14.5 | 7.1 | 4.5 | | | |
| Read / change p99 | 92 / 125 | 54 / 71 | 60 / 78 | | | |
| Checkpoint load of the restart, s | 88 | 92 | 100 | 83 | | |
| From the restart until a warm standby, s | 234 | 239 | 290 | More than 195 | | |
| Cores: restarted server / new active / idle | 8.6 / 8.1 / 5.8 | 10.7 / 7.2 / 5.5 | 9.7 / 7.9 / 5.0 | | | |
| Peak resident memory, GiB | 46.5 | 46.5 | 46.6 | | | |

The machine always had at least 22 GiB of available memory, and a cluster took up to 34 GiB of disk.

- **A killed server is warm again after 4 to 5 minutes**; release 0.2.0 took about 70 s on the fresh site. The checkpoint load is
  34 to 39% of that. Replay, reports and warm-up take the rest, and were not timed separately.
- The worst stall of a kill comes 5 to 13 s after the restarted server has loaded its checkpoint. The start of its first reports is a guess.
- **A handover stalls clients with default timeouts for 4 s or more in every run**, also when the others stall for 0.1 s. The cause was not isolated.
- A server needs 46 GiB, against a target of 40. The tables alone extrapolate to 39.4 GiB from scale 0.1.

## CPU placement

**These runs establish neither a gain nor a loss.** The host took 2.9 and 10.6 cores during `steady` in two of the three runs with placement, and
at most 0.93 without, and read latency follows the stolen time. So the ranges with placement (read p99 6.9 to 261 ms) are wider than the difference
of the medians (44 against 4.4 ms). Six runs cannot show whether placement provokes steal or met it by chance.

Only run 3 is comparable with runs 4 and 6:

| On a quiet host | On | Off |
|---|---|---|
| `steady` read p50 | 1.25 | 1.49; 1.44 |
| `steady` change p50 | 2.13 | 2.35; 2.27 |
| `steady` read p99 | 6.9 | 4.4; 4.0 |
| `steady` change p99 | 15.2 | 6.2; 5.7 |
| The active's cores | 9.5 | 9.5; 9.5 |
| Stall of a handover | 124 | 103; 142 |
| Stall of a freeze | 1,174 | 1,126; 1,217 |

That single run has a median about 0.2 ms lower and a p99 1.6 to 2.7 times higher. Stalls and CPU use are within the spread.
How long placement was paused, or had reserved no CPU, was not recorded. The default is unchanged.

## Rehearsal, and a wrong estimate

One run on 8 AMD EPYC cores with 32 GiB used `--scale 0.1 --load 0.2`, which was too much load for that machine: `steady` had a p99 of 178 ms,
with 1.1 stolen cores. The cluster served after 86 s, with 2.54 GiB of store and 1.40 GiB of block index, and peaked at 6.5 GiB per server.
A handover stalled calls for 822 ms (4,104 with default timeouts) and a kill for 524 ms. A second, tiny cluster that tested the script
disturbed the rest: 120 s until a warm standby, with a stall of 4.9 s, and a stall of 8.0 s in a freeze. The run was stopped in `report-storm`.

We had planned 7 minutes for each full-size run. The first four scenarios need 10.5 to 11.5, with the start.
