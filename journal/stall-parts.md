# The parts of a takeover's stall

**Problem.** At full size a kill stalls calls for 281 ms, of which the change of roles takes 15
([profile](where-the-time-goes.md#after-the-merge)). Our guess was that the rest is the closing and accepting of 10,000 sockets.

The driver now records when each step of a call ends, and `qjfs bench` prints the
[parts](../docs/testing/benchmarks.md#where-the-time-goes) for the clients that waited.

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

Nothing was changed, because these runs vary by more than any change would gain. The next step is `stallPartsMs` and the takeover phase's
`threadCores` at full size, then `experiments/failover-trace` for the methods that are compiled.
