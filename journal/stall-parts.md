# The parts of a takeover's stall

**Problem.** At full size a kill stalls calls for 281 ms, of which the change of roles takes 15
([profile](where-the-time-goes.md#after-the-merge)). Our guess was that the rest is the closing and accepting of 10,000 sockets.

The driver now records when each step of a call ends, and `qjfs bench` prints the
[parts](../docs/testing/benchmark-output.md#where-the-time-goes) for the clients that waited.

## Four cores of a busy machine

`qjfs bench failover-kill failover-kill failover-kill --scale 0.0001 --site fresh --load 0.04 --connections 10000 --warmup-seconds 25`,
with every process on the same four cores, which other programs used too. Only the proportions mean anything. Milliseconds, for each of the three kills:

| Client | Driver | Closing | Backoff | Connecting | Backlog |
|---|---|---|---|---|---|
| Median | 130; 67; 24 | 117; 87; 11 | 0; 0; 0 | 33; 59; 10 | 59; **178; 160** |
| 90% | 183; 249; 76 | 162; 78; 61 | 0; 0; 0 | 76; 50; 29 | **207; 249; 200** |
| Last | 8; 328; 171 | 958; 74; 21 | 7; 0; 0 | 1; 44; 17 | 108; **358; 353** |

With `--authentication token` on the aged site, the median handshake took 90 and 218 ms in two kills. In the second, the cores were
saturated, calls timed out and were resent, and the slowest took 20 s. All of that counts as closing, since it precedes the last attempt.

## What follows

- **The backlog is usually the largest part,** and the driver's own delay the second. Backoff is nothing.
- **The guess about sockets looks wrong.** In the first half second, the successor used 0.9 to 1.3 cores in user code and 0.1 to 0.2 in the
  kernel. At full size it used 4.2 more user cores than afterwards, and no more kernel time.
- In the two token runs, the JIT compilers had 42% and 45% of the successor's CPU time in that phase. So the successor probably still
  runs code that its warm-up has not compiled, or that the takeover deoptimizes.

These runs varied by more than any change would gain.

## What the compilers did

At full size the successor's compilers used 3 cores in the first half second, unless it had been the active before. `-Xlog:deoptimization=debug`
and the log of compilations show the causes on any machine, however busy. Each row is what remained after the rows above it.

| Cause | What it discarded or left cold | Change |
|---|---|---|
| Type speculation, which `PerMethodTrapLimit=0` does not cover. Every real call of a standby sees one class of role. | Each method that had inlined `RequestHandler`'s switch on the role; the journal client's; buffer writes | `-XX:-UseTypeSpeculation`. We had [removed it](jvm-options.md#each-option-alone) after comparing stalls on a small machine. |
| The JVM prunes exception handlers that have never run. | `CallExecutor.executeRead` | `-XX:-ProfileExceptionHandlers` |
| A `new` or a lambda that has never run is a trap under any option. | `RequestHandler.runCall` at the first long listing; confirm rounds at the first wait for the sequencer | The warm-up lists a large directory and delays reports. `JournalLink` has no such lambda. |
| The warm-up's 32 clients never formed a backlog. | `CallScheduler` and `FairQueue`, which every call of a takeover passes | The warm-up sends bursts. |
| The first read-only `ByteBuffer` loads a subclass. | 12 optimized methods of the request path, at the first forwarded reply | The warm-up creates one. |
| The token warm-up had a stub for the store's verifier, which holds a lock. Found by reading. | | It uses the real one. The gain was not measured. |

In three later takeovers, the successor discarded no method of the dispatch path, and at most four others that a call uses. The warm-up's CPU time
is nearly the same: 15.7 s against 14.6 on 3 cores, one run each.

Not built: resolving every constant pool entry in advance, which needs a JDK-internal interface and would not link lambdas; and repeating
a sample of the active's reads on the standby, which covers neither changes nor a server that has just started.

## Closing

With compiled code, closing was 61 of the last client's 83 ms, and 86 of 98 at full size. There are now up to 16 holders instead of 8. They start at the highest
descriptor, because storage nodes connect to a standby before its clients do.

## Results

32 cores, the aged site at scale 1, single runs. **The host was busy in the earlier run** (60703b3), so the table overstates the gain; in other runs, that code had
stalled for 152 ms after a kill and 329 after a freeze. The later run had the queue delay capped at 0.2 ms (see below). All changes were measured only together.

| Before → after | Stall, ms | The last fast client: closing | Its backlog | The compilers' cores | Target |
|---|---|---|---|---|---|
| Kill; the successor had been the active | 169 → **68** | 86 → 31 | 12 → 25 | Under 0.25 → 0.2 | 100 |
| Freeze; the same, but only afterwards | 474 → 222 | 165 → 152 | 268 → 35 | 2.9 → 0.1 | 200 |
| First handover | 259 → 134 | 1 → 0 | 258 → 134 | 3.1 → 1.0 | 50 |
| A later handover | 62 | 0 | 62 | 0.5 | 50 |

In the earlier freeze, the successor was a restarted server, and recomputed its digest on 7 cores. Scans now pause for 0.5 s at a change of the role; no later run had that case.
Nor was a kill with a successor that had never been the active measured in the later run.

What stands in the way:

- **Freeze.** The lease ends after 71 ms, and the last connection is reset 80 ms later. The monitor resets storage and client connections in no order.
- **Handover.** 90% of the waiting clients are served within 69 and 36 ms. The slowest call never failed over: it was sent once and waited on the server. It is probably a
  `complete` that waits for a report; we did not confirm that.
- **Tokens** were not measured.

## A wrong guess about the latency without a fault

Read p50 is 2 ms with 12 idle cores. We blamed `EventLoopPool`, which with seven workers lets a turn wait for 0.7 ms, at each of a read's four turns.
A cap on that delay changes little, so there is none. One cluster at scale 1, 5 s each, in this order:

| Cap, µs | Read p50, ms | Read / change p99, ms | CPU per operation, µs |
|---|---|---|---|
| None | 2.1 | 6.3 / 10 | 120 |
| 300 | 2.1 | 6.1 / 11 | 126 |
| 100 | 1.7 | 4.8 / 8.0 | 127 |
| None | 2.1 | 5.2 / 9.0 | 119 |
