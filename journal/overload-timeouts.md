# Timeouts in an overload

## Problem

[Earlier changes](overload-feedback.md) left clients that time out continually. With one CPU and 10,000 connections,
`overload-unpipelined` served 34% of the saturation rate with 400,000 retries/s, light users waited 9.7 s, and the recovery took 35 s.
A timeout costs the active an accept, a handshake and a close, and the standby the same plus the rejection of every pending call.

## Causes and changes

| Cause | Change |
|---|---|
| **Turns fed on themselves.** After 100 ms in which sockets took more time than calls, a turn was as long as the gap before it. But each call causes a write and a read in the next gap, which cost more than the call. Turns and gaps therefore grew to 100 ms, and a light call needs two or three of them. | A gap counts only beyond 250 µs for each call that it has delivered. |
| **A round of all connections took longer than the timeout.** | An overloaded loop sends the two leading zero bytes of the next frame's length, 300 ms apart. A client with a timeout of 400 ms then waits for 950 ms. |
| A round of 100 ms counted only the calls' own time, which is a third of one CPU. | `FairQueue` measures its part of the clock's time. |
| 5,000 users had 8 calls each in memory, and a connection could wait for seven rounds of its user's other one. | A congested loop reads two calls of each connection. |
| Beside long calls, 4 accepts per poll were 400 per second. | A paced loop accepts at least 2,000 per second. |

## Keep-alive options

Hadoop's client accepts no frame that does not complete a call.

| Option | Assessment |
|---|---|
| `RetriableException` for a waiting call | Unlimited, but Hadoop's defaults allow ten, with a backoff of seconds. |
| A padded header, as for `saveNamespace` | Needs the reply's length and status in advance. |
| Execute at once, and deliver the reply slowly | Unlimited, but needs a controller for the delay. Not built. |
| **Leading zero bytes** | Chosen. A frame that cannot follow them becomes a `RetriableException`, once per connection. So only a client that has retried gets the second byte, and none whose call has turned out to be long. |

The bytes are not free: each connection needs a write every 300 ms, and a write takes 10 to 20 µs here.

## Measurements on a busy machine

One CPU for the active, two for everything else, and 29 others busy with other jobs. **The speed varied by a factor of three within a minute.**
2,500 clients keep 8 reads each outstanding, at 12,000 to 20,000 calls/s. One cluster switched between the variants; each figure covers 2 s.

| Variant | Calls that timed out | Light users' p99, ms |
|---|---|---|
| All changes | 0; 0; 1,464; 0 | 16; 15; 24; 21 |
| Turns as long as their gaps | 184; 1,218; 3 | 66; 176; 41 |
| No keep-alive | 208; 5,488; 9,609 | 10; 20; 18 |
| Rounds in the calls' own time | 16; 0; 0 | 17; 18; 14 |
| 8 calls per user | 16; 0; 16 | 17; 15; 20 |
| The last three together, and 4 accepts per poll | 9,792; 47,545; 38,520 | 24; 82; 40 |

With changes in the mix, calls are a smaller part of the time. Before the first change, light users then had a **median** of 200 ms.

## Wrong guesses

- **Keep-alive comes first.** It was built first and changed nothing, because a loop with iterations of 100 ms sends it too late.
- **A client that returns after a timeout has too much credit.** It has only the share that it missed. Withdrawing that
  also put light users who had timed out once behind the heavy ones. Removed.
- **Accept faster while the accepted clients stay.** One accept per 150 µs of a poll's interval costs more than that on a slow CPU, so polls
  grew until they had 64. Removed.
- **The benchmark's light users were light.** On one CPU, their minimum of 500 operations/s was 90% of an equal share among 5,000 users.

## Measurements on 32 quiet cores

**One run each**, with clients that time out after 400 ms. No finished scenario had a wrong answer, a failed call or a false failover.
The first two tables are from three clusters that ran side by side, each with one CPU for its active.

### One CPU, 256 pipelining users

Each keeps 200 operations outstanding, beside 500 light operations/s. Each figure covers 2 s.

| Variant | Calls/s, in thousands | Calls that timed out | Light reads, p99 in ms |
|---|---|---|---|
| All changes | 27; 21; 20 | 0; 0; 0 | 12; 15; 10 |
| No keep-alive | 34; 34; 22 | 0; 0; 0 | 7; 16; 14 |
| Rounds in the calls' own time | 25; 24; 22 | 0; 0; 0 | 15; 15; 12 |
| Neither, measured first | 33; 30; 28 | 0; 0; 1,200 | 183; 9; 24 |

The rate fell during the whole series, so it does not compare the variants. Light changes had a p99 of 12 to 25 ms.

### One CPU, 10,000 connections: not solved

| `overload-unpipelined` | Before | After |
|---|---|---|
| Served fraction | 0.49 | 0.46 |
| Retries, in millions | 4.1 | 1.4 |
| Slowest renewal, ms | 6,554 | 369 |
| Light users' p99, ms | 5,898 | 4,850, at a median of 10 |
| Recovery, ms | 3,487 | **8,131** |
| Served fraction of the resent backlog | 1.09 | **0.56** |

**What stands in the way.** This CPU serves 10,000 to 15,000 unpipelined calls/s. Keeping 10,000 clients from timing out takes 33,000
writes/s, a third to two thirds of it, and the rest then needs more than 950 ms for a round. So some clients must stay outside. A light
client is not recognizable before its connection is accepted: one that times out in the first second waits for seconds like any other.

Every choice then trades throughput against that wait. With 8 operations outstanding on each connection, each figure covering 2 s:

| Variant | Calls/s, in thousands | Light reads, p50 in ms |
|---|---|---|
| All changes | 7.4; 6.9; 6.8 | 7; 9; 9 |
| One keep-alive byte | 4.8; 6.9; 7.1 | 10; 8; 8 |
| No keep-alive | 6.8; 8.4; 8.0 | 8; 8; 6 |
| Rounds in the calls' own time | 4.9; 5.4; 5.6 | 11; 10; 10 |
| 8 calls per user | 4.8; 4.6; 5.0 | 11; 11; 11 |
| Turns as long as their gaps, so few polls and accepts | 11.5; 12.3; 15.4 | 182; 223; 166 |
| After a kill: 12 accepts per poll | 4.9; 3.9; 5.8 | 709; 61; 30 |
| After a kill: 1 accept per poll | 7.3; 7.9; 8.5 | 13; 11; 8 |

We kept the short turns, which serve renewals and connected users at once. Next to try: one accept per poll and no keep-alive while
the accept queues are short. After the kill in this series, the successor served almost nothing for 3 s; the cause was not isolated.

### Full size

| Scenario | Saturation, operations/s | Served fraction | Light users' p99, ms | Recovery, ms | Slowest renewal, ms |
|---|---|---|---|---|---|
| `overload-unpipelined` | 274,000 | 0.68 | 174; 9.9 at a quarter of saturation | 1,169 | 72 |
| `overload-freeze`, ended before its result | 320,000 | 180,000 to 314,000 calls/s for 9 s, then 97,000 | 12 to 54 for 8 s, then 279 and 459 | | |

The first had 569,000 timed-out calls and 337 heartbeats above 100 ms, and served its resent backlog at a fifth of saturation. The second had no
timeout for 8 s, and then a million. A round of all connections takes 40 ms at this rate, so those timeouts have another cause, which was not
isolated. **The driver is a suspect:** it shares the 32 cores, offers over a million operations/s, and holds two million in a heap of 6 GiB,
together with the light users. The next run should put it on other machines.

## The recovery had not regressed

With counters in the server, the one-CPU scenario again reported a recovery of 7.5 s, although that phase lasted 3.2 s and the server had closed every heavy connection after 0.7 s. The figure included light users' calls
that had been due *during* the overload, with their whole latency. `recoveryMs` now counts those from the end of the load. Two later runs on a busy machine, with the throttle of the next section, gave 639 ms, and 1,216 ms through a freeze.

## Fewer accepts

The same counters show where the CPU goes. In each second, the active accepted and lost 2,000 connections, wrote 5,000 keep-alive bytes, read 6,200 calls and answered 2,200. Each accepted client makes another time out.

One cluster switched between accept rates while its queues were short, twice each for 5.5 s, on a busy machine whose speed drifted. Other work shared the active's CPU during the first series. Saturation was 5,000 to 9,500 calls/s.

| Accepts per second | Calls/s with keep-alive, in thousands | Without it |
|---|---|---|
| At least 2,000, as shipped | 1.9; 4.8 | 3.8; 7.6 |
| 1,000 | 3.4; 8.2 | 5.6; 10.2 |
| 500 | 8.7; 11.9 | 7.2; 6.5 |
| 250 | | 7.7; 7.6 |

With 500, the whole scenario served 50% instead of 25%, and 50% through a freeze; the first two seconds, before the queues are short, serve almost nothing either way.

**It was [not shipped](../experiments/accept-throttle/README.md).** About 7,000 clients are outside, so their mean wait rises from 3.5 to 14 s, also for lease renewals. A client with Hadoop's defaults sends few
connection requests and makes 15 attempts; by calculation, a third of its calls would then fail, instead of 2%. So on one CPU the served fraction conflicts with the promise that an overload only delays calls.

## One CPU through a kill: not solved

`overload-unpipelined-kill --scale 0.0002 --load 0.01 --connections 2000 --active-cores 1` ran once, on five cores of a host that stole a third of the machine's CPU time. The active got 0.37 cores, and saturated at 1,712 operations/s.

| Served fraction | Light users' p99; their stall | Slowest renewal | Recovery | Wrong answers; failed calls |
|---|---|---|---|---|
| 8% | 8.0 s; 1.7 s | 0.8 s | 40 s | 0; 0 |

The role changed in 46 ms. Afterwards the heavy clients made 227,000 retries, 116,000 of them after a timeout, for about 100 operations/s. That is the case above: 2,000 clients exceed what this CPU can keep from timing out.
The driver itself was up to 7.8 s late, so the run bounds neither the served fraction nor the recovery. The run with a freeze did not finish.
