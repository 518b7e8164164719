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
