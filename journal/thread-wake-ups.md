# Thread wake-ups and garbage collection

> **Superseded in part** by [request-path.md](request-path.md). Event loops no longer poll.

## Problem

At site load the first version had a read p50 of 1.1-2.4 ms, although a read takes a few microseconds of
CPU time. The profile's top entries were `finish_task_switch` and the wake-up in `sendto`. A read passes
through six sleeping threads: event loop, journal thread, journal server, journal thread, event loop,
client. On virtual machines a sleeping thread's CPU halts, and waking it is slow.

## Polling

[CPU placement](tail-latency.md) has since replaced the variant chosen here.

Single runs on one shared 32-core virtual machine that also ran the driver:
`bin/qjfs bench steady --scale 0.002 --storage-nodes 40`, 2-5 s each. That machine stopped for 500-900 ms
about twice a minute, for a reason that we did not find.

| Variant | Collector | Read p50 / p99, ms | Change p50 / p99, ms |
|---|---|---|---|
| No polling, 12 client loops | G1 | 2.4 / 12 | 5.2 / 26 |
| Every loop polls and yields, 12 client loops (39 runnable threads) | G1 | 0.27 / 15 | 1.1 / 17 |
| Only journal threads and the sequencer poll | ZGC | 0.58 / 4.1 | 1.6 / 13 |
| Also 8 client loops and the driver, without yield | Shenandoah | 0.16 / 1.0 | 0.72 / 13 |
| 12 + 12 loops that poll only while `/proc/loadavg` shows idle cores | ZGC | 2.0 / 13 | 3.8 / 15 |
| 8 + 8 loops, with yield | ZGC | 0.20 / 1.5 | 0.78 / 5.9 |
| Storage loops too, without yield | ZGC | 0.23 / 1.6 | 0.94 / 3.8 |
| Storage loops too, with yield (chosen) | ZGC | 0.21 / 1.5 | 0.80 / 2.9 |

- The change p99 is `complete`, which waits for an incremental report and so for two more wake-ups.
- Polling only while cores are idle (`experiments/idle-core-polling`) seemed the considerate design and
  was the worst. Our reading: once polling stops, woken threads queue on few CPUs, the runnable count
  stays high, and polling never resumes.
- The price is CPU time at moderate load: the active uses 11 cores instead of 7 at site load. Polling is
  off below 16 cores, and an idle server sleeps after 300 µs.

## Collector

G1 with a 5 ms goal paused the active for 4-28 ms about twice a second and a restarting server for up to
68 ms, and grew the heap to 3 GiB. ZGC and Shenandoah had no such pauses and saturated at similar rates
(341,000 and 318,000 operations/s, single runs). ZGC's peak resident size was 2.1 GB against 2.7 GB, so
servers use ZGC with a soft heap limit.
