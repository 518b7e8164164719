# The load driver and a fair comparison with HDFS

All figures are single runs on shared virtual machines. They explain decisions; current figures are
in [performance](../docs/performance.md).

## Checking every answer at a million calls per second

The options were to record a history and check it afterwards, as the fault tests do, or to make every
call have exactly one right answer. A history of 60 million calls is too large, so the driver does the
second. The generated namespace is never changed and is computed from the seed. Each driver thread
owns the files that it writes, uses each in one operation at a time, and never reuses a name. Threads
still share the hot directories. The cost: two clients never race on one path here, and renames and
deletes touch only 60,000 files.

Stock clients run the same operations: their results are encoded again and pass through the same
checks. That found the driver's first bug. It left a nested message too early, which our server's
short `DatanodeInfo` hid and Hadoop's full one exposed.

A location other than a block's original targets was at first a wrong answer. After a lagging standby
took over on an overloaded machine, three blocks had one, as if they had been re-replicated before a
late report. The driver now asks the simulator whether the node stores the block.

At saturation the driver threads used 5.3 µs per call and the server's client and sequencer threads
10.4 µs (8 cores, 222,000 calls/s, profiler attached). Checks are about a third of the driver's time.
So the driver is only about twice as cheap as the server. On 32 cores with empty files it held 717,000
operations/s on 4.8 cores, with a start delay of 0.9 ms at p99.

## Long files delayed every phase

Written files first had the site's full length distribution. One file with thousands of sequential
`addBlock` calls then kept each stop of the load waiting: set-up took 29 to 42 s, and the drain after
one scenario 42 s. Files now have at most 64 blocks, and the excess moves to the next files.

## HDFS stalled for 17 s, and it was our configuration

The first comparisons gave HDFS stalls of 12 to 23 s, although a blocking client with one user had
measured 1.6 s.

| Guess | Change | Stall after a kill |
|---|---|---|
| | None (8 cores, load 0.05, 200,000 inodes) | 22.9 s |
| Recovery reads the segment of the bulk load (5.3 s in its log), and it logs rejected calls | 10 s segments, less logging (80,000 inodes) | 12.5 s |
| The machine is too small | 32 cores, load 0.15 | 16.8 s |
| The cold standby starts a shell for each user's groups | Static groups for the 5,500 users | 3.5 s |

The stall after a freeze fell from 21.4 s to 6.4 s with the last change. What remains above the
takeover time is probably the open-loop backlog: HDFS saturated at 26,000 operations/s on that machine,
and 10,600 kept arriving. A lower `LOAD` should favor HDFS. It also reaches the 10 ms limit before
it saturates, so `throughput` reports both rates.

## The driver in a reconnection storm

With 10,000 connections on 32 cores, a handover stalled the fast driver for 358 ms but the stock
clients for 61 ms, and a kill for 550 ms against 233 ms. So the driver was the bottleneck. Twelve
threads instead of eight gave 490 ms and 430 ms: no clear gain. The profile was flat, across connect,
close and Netty's channel set-up. The driver now runs those paths against a mock server before it
measures, which leaves the servers under test as cold as they were.

Warming up the driver's reconnection path before a scenario showed no measurable gain in `stallMs`.

## A cheaper driver

The eight driver threads polled between batches, so `throughput` cost eight cores whatever its rate.
Replies also arrived one socket at a time, and each caused its own write of follow-up calls.

| Change | Effect |
|---|---|
| A pipelining thread sleeps outside epoll for the rest of a 0.5 ms tick | Its CPU time becomes its work, and `driverBusyShare` means something. Up to 1 ms more latency. |
| A bucket index instead of binary searches, one row for each file, names written eight bytes at a time, no second decoding of a repeated last block | Generating, encoding and checking one read at scale 1 fell from 1.89 to 1.33 µs in a loop without sockets. |
| 128 consecutive operations share a connection | Fewer writes for follow-up calls; not measured by itself. |

We expected several times less and did not get it. Inside a cluster on 8 cores, one thread needed 7.0 µs
per operation of the site mix with blocks (profiler attached), 4.9 µs with empty files and 3.7 µs for reads
of empty files. The active needed 24, 14 and 8.2 µs in the same runs. The driver's profile is flat: 27% system
calls, about 40% model and checks, and the rest RPC client and bookkeeping, with no method above 5%. Most of
its top entries are first accesses to a table or an object, so we read the difference as cold caches.

The 64 stock and provider clients cost 0.5 cores for 640 operations/s. They now run 20,000
operations first, so that their code is not compiled during a scenario.

## The rate search

The first search bisected from zero, so a disturbed probe could halve the result, and it then
lowered the rate by 10% up to twelve times. It now steps by 15% from the saturation rate and bisects
only the last step, in about 15 s, and logs the p99 of every second of a hold.

That did not close the gap to saturation: on 8 cores, 139,000 operations/s held and 332,000 was the
saturation rate. The closed loop reaches its best rate only with 16,384 operations in flight, at a p99 of 88 ms,
and at 1,024 it served 152,000. The gap is batching that a 10 ms limit does not allow, not a search error.

On a host that took 2 to 7 of 32 cores, four of nine searches found no rate that held for 60 s. A failing
attempt ends within 2 s, so one disturbance of 15 s uses up all ten. In one such period the driver
itself started operations 1.9 s late; we did not find out whether the host or its own backlog caused that.

### A search with a deadline

Attempts now start for 1.5 hold durations, however many that is. After a failure, a probe at half the rate
tells a disturbance, which costs 1% of the rate, from a limit, which costs 8%. Late failures lower the rate
more, because p99 can be almost flat: in one run on 8 cores, five attempts from 52,000 down to 36,000
operations/s each failed after 12 to 19 of 20 s, at 10.3 to 11.3 ms. On a simulated clock, a disturbance of
15 s at any time no longer prevents a result (`RateSearchTest`).

We rejected lowering the rate during a hold and reporting its minimum. That needs only one hold, but no constant
rate would have been held.

### Why held rates are far below saturation

On 8 cores, variants alternated within one cluster, three times 1.5 s each. The figures are medians of p99 in ms.

| Load, as a share of saturation | No affinity | Disjoint CPU sets | Also reserved CPUs |
|---|---|---|---|
| Mix with empty files, 25% | 5.7 | 7.8 | 37 |
| The same, 45% | 35 | 36 | 167 |
| Reads, 25% | 3.3 | 2.9 | 9.4 |
| Reads, 45% | 9.2 | 9.7 | 122 |

- **Reservations of [CPU placement](tail-latency.md#placement)**, forced on at commit 6b04c21, were the worst variant in
  all twelve rounds. They left one core idle instead of two to five, and the driver's threads started operations late.
  Placement is normally off on 8 cores, and we did not repeat this on 32.
- **Without them**, p99 passes 10 ms while a third of the cores is idle, which points at the kernel's packing of woken threads.
- **Incremental reports.** With 1,000 storage nodes instead of 40, a 10 ms interval batches almost nothing. With 4,096
  operations in flight, the mix then reached 101,000 to 115,000 operations/s instead of 159,000.
- **The driver's batches** were our first guess. A queueing model of 10 driver and 12 server threads, at 25 µs per operation and 60%
  utilization, has a p99 of 12.5 ms with 128 consecutive operations on a connection, and 3.1 ms with 32. On 8 cores, with
  three server threads, neither size was consistently better; 32 cost the driver up to 20% more CPU time, and 8 up to 45%.
  The size is now 32 on the strength of the model alone.

## HDFS was still handicapped

The comparison then gave HDFS 4.5 s after a kill and 6.7 s after a freeze, against 1.6 s and 2.9 s with a
blocking client. Single runs on 8 cores with 400,000 inodes:

| Change | Operations/s | Kill, s | Freeze, s |
|---|---|---|---|
| No pause in fencing, health check every 10 ms | 2,400 | 1.1 | 3.5 |
| Also a 500 ms ZooKeeper session and a 50 ms fencing timeout | 2,400 | 0.87 | 1.7 |
| The same | 10,700 | 3.4 | 4.2 |

- **One second of every kill was a sleep.** The failover controller tries to fence the dead NameNode,
  ignores `graceful-fence.connection.retries=0` and retries once after `ipc.client.connect.retry.interval`.
  With 1 ms, the takeover takes 0.6 s.
- **The rest was the load.** A cold NameNode works off the calls that arrived meanwhile slowly, and a blocking
  client sends none meanwhile. The comparison now runs at 2,400 operations/s.
- **The takeover grows with the namespace**: its quota scan takes 0.7 to 1.2 s for 10 million inodes.
  HDFS now starts from a generated fsimage, which made that size practical and turned on the
  checks of IDs, owners and times for it.

No setting brought the mix near its best figure of 55,000 operations/s, which came from `getFileInfo` calls
on 20,000 files. The NameNode uses 2.2 cores and leaves three idle, and changes alone run as fast as the mix,
so we attribute the limit to hand-offs of the namespace lock. Its profile shows no avoidable work.

| Saturation, thousands/s | Mix | Reads | Changes |
|---|---|---|---|
| 12 handlers, G1 | 32.5 | 126 | 32.0 |
| 3 handlers | 27.3 | 108 | 24.7 |
| 2 handlers | 26.8 | 65 | 22.3 |
| 1 handler | 23.9 | 34 | 33.9 |
| 6 handlers, parallel collector | 27.9 | 148 | 28.6 |

The parallel collector loaded 10 million inodes at 734,000/s against G1's 471,000/s, and replayed 153,000
edits/s against 116,000, with similar pauses under load, so the profile now uses it. Its stall after
a kill was 2.3 s, and that of two G1 variants 2.3 and 1.9 s. ZGC on JDK 25,
tried together with larger tailing batches, was slower in every figure.

## Network delays

Our machines' kernels have no netem. `journal-delays` uses the fault tests' TCP proxy instead, which
adds two thread wake-ups in each direction. Its first step has no delay and shows that cost.
