# Where the slowest calls wait

> **Superseded in part** by [request-path.md](request-path.md). CPU placement and polling were removed.

At site load, read p50 was 0.27 ms but p99 4-7.5 ms, against a target of 1 ms. Unless noted, figures come from
32-core virtual machines on shared hosts that ran everything, with `bin/qjfs bench steady --storage-nodes 4000` at
scale 0.002 to 0.02, for 4 to 15 s. They are single runs, and steal time changes them tenfold. The tools are in
`experiments/tail-latency`.

## Cause

- **The machine was oversubscribed.** Without polling, site load takes 18 cores: client loops 4.4, driver 4.1,
  simulator 3.6, storage loops of both servers 2.7, journal 2.1. More than half is the kernel's TCP code. With
  27 polling loops on top, threads waited in run queues for 8 cores' worth of time (`thread_delays.py`).
- **They waited behind the thread that had woken them** (`run_queue_waits.py`, one second): client loops 854 of
  1,583 ms behind the driver, storage loops 1,183 of 1,739 ms behind the simulator. The test kernels pack woken
  threads onto few virtual CPUs (`sched_vcpu_pack`), which probably makes this worse than elsewhere.
- **`Thread.yield` gave away whole time slices.** Next to a busy thread on its CPU, a spinning thread lost this
  share of its time, in pieces of up to one 4 ms tick or more:

| Busy thread | Without yield | With yield |
|---|---|---|
| Normal priority | 50% | 99% |
| Nice 10 | 12% | 92% |
| `SCHED_IDLE` | 3% | 26% |
| Any of these, in another session | 51-53% | 60% |

The last row is the autogroup scheduler: priorities have no effect between processes that `setsid` started.
Background threads get nice 10 and not `SCHED_IDLE`, because a safepoint waits for them.

ZGC caused three safepoints per second in the active. They lasted 0.4 to 5 ms, of which 0.1 ms was their work.

## Placement

| Variant | Read p50 / p99, ms | Change p50 / p99, ms | Steal, cores |
|---|---|---|---|
| Polling for 300 µs with yield, 8 client and 8 driver loops (before) | 0.26 / 6.4 | 1.07 / 16 | 0.1 |
| The same with 100 µs time slices | 0.33 / 16 | 1.8 / 22 | 0.6 |
| No polling | 1.5 / 8.8 | 2.6 / 12 | 0.8 |
| No polling, each loop of a group on its own set of CPUs | 0.97 / 3.3 | 1.8 / 4.5 | 0.07 |
| Pinned, with yield; other threads anywhere | 0.25 / 4.1 | 1.3 / 14 | 0.3 |
| Reserved CPUs without yield; storage and simulator loops sleep | 0.22 / 0.60-0.81 | 1.0 / 7.4-14 | 0.05-0.25 |
| Those poll too: 8 client, 6 driver, 4 simulator and 2 x 2 storage loops, 27 CPUs | 0.24 / 0.67-1.6 | 1.0 / 2.2-3.5 | 0.03-0.17 |
| The same with 6 client and 5 driver loops, 24 CPUs | 0.29 / 0.76-0.86 | 0.78 / 1.5-1.7 | 0.005 |

Rows 1 to 3 and 5 are too high: a script read `/proc` during the measurement and itself took a loop's CPU. We lost
a series of 24 measurements that way, among them those of generational Shenandoah and of a pretouched 6 GiB heap,
which showed no gain above that noise. From row 4 on, except in row 5, a report wakes a waiting `complete`, which had
polled every 200 µs, and the audit log syncs every 128 KiB. Neither was measured by itself. The last row also
allowed 16 uncommitted partial batches instead of 4.

The last row meets both targets, but its thread counts are too small for high loads. The shipped design keeps
more loops and lets two share a reserved CPU, where they yield only to each other. With 30 µs tasks on 8 cores, a
pair's queueing delay at p99 was 75, 159 and 274 µs at loads of 0.3, 0.55 and 0.7; at 1.2 it took a second CPU. A
sleeping pair without load had 720 µs.

That design (af9d054) against its parent, alternately, at scale 0.02 for 10 s:

| Before: steal, read p99, change p99 | After: steal, read p99, change p99 |
|---|---|
| 0.6 cores, 6.3 ms, 11.6 ms | 1.1 cores, 0.98 ms, 3.9 ms |
| 0.2 cores, 3.9 ms, 7.2 ms | 7.1 cores, 44 ms, 98 ms |
| 5.0 cores, 24 ms, 34 ms | 5.9 cores, 106 ms, 108 ms |

So **placement was two to four times worse on a saturated host**. Reservations now end above 12% steal time.
One later run at 4 cores of steal had 16 and 19 ms.

Reservations also seemed to starve bulk work: a report storm got only 4 cores, and 3.4 cores stayed idle during a
rebuild, too many to count as saturation. They now end while low-priority threads use 9% of the machine. That rule
was not measured by itself.

On 8 cores at load 0.15, neither short time slices nor disjoint CPU sets differed from noise (read p99 5.7-10,
4.4-5.8 and 3.7-9.2 ms without, with slices, and with both). Placement is therefore off below 16 cores.

## Long iterations

A watchdog thread sampled the stack of every loop whose iteration had lasted 4 ms. During `flood`, a client loop
stayed in one iteration for 106 ms, and simulator loops for 132 ms, nearly always inside `send`. Netty 4.2 runs
tasks for up to a second before it polls sockets, and a pipelining client's tasks keep creating further tasks.
Tasks now end after 0.5 ms. In the one run after that, the longest sampled iterations of those loops were 14 and
20 ms, but it proves little: the watchdog sees only polling loops, and 4 to 7 cores of steal time ended most
reservations. The other clients' read p99 during `flood` was 684 ms, of which the driver was 598 ms late; before, at
2.6 cores of steal, it was 40 ms. We suspect the host and did not exclude the change. **`flood` has not been seen
to meet its target**: the best run had 3.9 ms for reads and 31 ms for changes, with `complete` the slowest call.

## Syncs

Three writers on one virtual disk, on 8 cores, beside a zero fill of 20 MB/s (`sync_latency.c`), p50 / p99 in µs:

| Fill step | Buffered | `O_DIRECT` | Also `O_DSYNC` |
|---|---|---|---|
| None | 435 / 2,285 | 292 / 995 | 336 / 1,122 |
| 64 KiB | 385 / 1,197 | 346 / 1,092 | 315 / 806 |
| 256 KiB | 311 / 697 | 307 / 939 | 311 / 877 |
| 1 MiB | 317 / 1,194 | 372 / 1,514 | 366 / 1,722 |

The first row suggested direct writes; the others showed that it was noise. The last row is why the audit log no
longer syncs 1 MiB at a time. A change waits for the sync in progress and then for its own, so on such a disk a
change p99 of 2 ms is close to the limit.

## CPU per read

At saturation (8 cores, scale 0.01, profiler attached) a pipelined read took 9 µs and allocated 1,260 bytes. Path
resolution took about half of that time, block locations 14% and `send` 5%. The journal thread used 2% as much as
the client loops, so confirm rounds need no shortcut. Reducing allocation was not tried: its largest parts are the
copy of the request (19%), the copy of the path (18%) and path hints (15%).

## At full size

Alternating runs at scale 1 showed a cost that the prototypes had not: with placement, a handover stalled calls for
129 to 251 ms instead of 62 to 73 (204 on a busy host), a kill for 177 and 253 ms instead of 100 and 167, and `flood`
was about three times worse for changes. Read p99 fell from 3.7 ms or more to 0.6 to 2.1. Placement stays on, because it
helps every call and the kill still meets its target. [Pauses](placement-pauses.md) later addressed this cost.
